//! Variable-length integers. The first byte gives the length, so decoding does not branch on it.

use super::{Compact, FormatError, Output};

/// Values from here on take the nine-byte form.
const MIN_LONG_VALUE: u64 = 1 << 56;

impl Compact<'_> for u64 {
    #[inline(always)]
    fn encode_into(&self, output: &mut impl Output) {
        if *self >= MIN_LONG_VALUE {
            return encode_long(*self, output);
        }
        // Equal to `ilog2 / 7` up to 55, and cheaper.
        let extra_length = (self | 1).ilog2().wrapping_mul(37) >> 8;
        let word = (self << 1 | 1).wrapping_shl(extra_length);
        output.write_word(word.to_le_bytes(), extra_length as usize + 1);
    }

    #[inline(always)]
    fn decode_from(input: &mut &[u8]) -> Result<Self, FormatError> {
        let (value, length) = input
            .first_chunk()
            .and_then(|bytes| decode_short(Self::from_le_bytes(*bytes)))
            .or_else(|| decode_rare_form(input))
            .ok_or(FormatError::Integer)?;
        *input = &input[length..];
        Ok(value)
    }
}

#[inline(always)]
fn encode_long(value: u64, output: &mut impl Output) {
    output.write_bytes(&[0]);
    output.write_bytes(&value.to_le_bytes());
}

/// Returns the value and the length of the integer of at most eight bytes that starts `word`.
#[inline(always)]
fn decode_short(word: u64) -> Option<(u64, usize)> {
    let length = std::num::NonZeroU8::new(word as u8)?.trailing_zeros() + 1;
    let left_aligned = word.wrapping_shl(length.wrapping_mul(8).wrapping_neg());
    // The value would fit in fewer bytes if the last of several were below 2.
    let is_canonical = (left_aligned >> 56) + (word & 1) >= 2;
    let value = left_aligned.wrapping_shr(length.wrapping_mul(7).wrapping_neg());
    is_canonical.then_some((value, length as usize))
}

/// Decodes the nine-byte form, or an integer near the end of `input`.
#[inline(never)]
fn decode_rare_form(input: &[u8]) -> Option<(u64, usize)> {
    if let [0, rest @ ..] = input {
        let value = u64::from_le_bytes(*rest.first_chunk()?);
        return (value >= MIN_LONG_VALUE).then_some((value, 9));
    }
    let word = input
        .iter()
        .take(8)
        .rev()
        .fold(0, |word, &byte| word << 8 | u64::from(byte));
    decode_short(word).filter(|&(_, length)| length <= input.len())
}

impl Compact<'_> for i64 {
    #[inline(always)]
    fn encode_into(&self, output: &mut impl Output) {
        (self << 1 ^ self >> 63).cast_unsigned().encode_into(output);
    }

    #[inline(always)]
    fn decode_from(input: &mut &[u8]) -> Result<Self, FormatError> {
        let zigzag = u64::decode_from(input)?;
        Ok((zigzag >> 1).cast_signed() ^ -(zigzag & 1).cast_signed())
    }
}

impl Compact<'_> for i128 {
    fn encode_into(&self, output: &mut impl Output) {
        self.to_le_bytes().encode_into(output);
    }

    fn decode_from(input: &mut &[u8]) -> Result<Self, FormatError> {
        Compact::decode_from(input).map(Self::from_le_bytes)
    }
}

impl Compact<'_> for u32 {
    #[inline(always)]
    fn encode_into(&self, output: &mut impl Output) {
        u64::from(*self).encode_into(output);
    }

    #[inline(always)]
    fn decode_from(input: &mut &[u8]) -> Result<Self, FormatError> {
        let value = u64::decode_from(input)?;
        Self::try_from(value).or(FormatError::reject_value("32-bit integer", value))
    }
}

impl Compact<'_> for u16 {
    fn encode_into(&self, output: &mut impl Output) {
        u64::from(*self).encode_into(output);
    }

    fn decode_from(input: &mut &[u8]) -> Result<Self, FormatError> {
        let value = u64::decode_from(input)?;
        Self::try_from(value).or(FormatError::reject_value("16-bit integer", value))
    }
}
