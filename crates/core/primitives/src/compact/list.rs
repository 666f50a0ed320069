//! A list whose length is checked on construction, so that whatever a client builds also decodes.

use super::{Compact, FormatError, Output, decode_length};

/// A list of 1 to `MAX_LENGTH` elements.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BoundedList<T, const MAX_LENGTH: usize>(Vec<T>);

/// A list is empty or too long for a [`BoundedList`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the list has {length} elements, expected 1 to {max_length}")]
pub struct ListLengthError {
    length: usize,
    max_length: usize,
}

impl<T, const MAX_LENGTH: usize> TryFrom<Vec<T>> for BoundedList<T, MAX_LENGTH> {
    type Error = ListLengthError;

    fn try_from(elements: Vec<T>) -> Result<Self, ListLengthError> {
        match elements.len() {
            length if (1..=MAX_LENGTH).contains(&length) => Ok(Self(elements)),
            length => Err(ListLengthError {
                length,
                max_length: MAX_LENGTH,
            }),
        }
    }
}

impl<T, const MAX_LENGTH: usize> std::ops::Deref for BoundedList<T, MAX_LENGTH> {
    type Target = [T];

    fn deref(&self) -> &[T] {
        &self.0
    }
}

impl<'a, T: Compact<'a>, const MAX_LENGTH: usize> Compact<'a> for BoundedList<T, MAX_LENGTH> {
    fn encode_into(&self, output: &mut impl Output) {
        (self.len() as u64).encode_into(output);
        self.iter().for_each(|element| element.encode_into(output));
    }

    fn decode_from(input: &mut &'a [u8]) -> Result<Self, FormatError> {
        let length = decode_length(input, "list length", MAX_LENGTH)?;
        let elements: Vec<T> = (0..length)
            .map(|_| T::decode_from(input))
            .collect::<Result<_, _>>()?;
        Self::try_from(elements).or(FormatError::reject_value("list length", 0))
    }
}
