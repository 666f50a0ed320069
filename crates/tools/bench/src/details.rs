//! The details of the `payments` profile.
//!
//! They are random bytes, which a replica cannot tell from encrypted ones. So the generator's CPU time
//! does not include the banks' encryption.

use heronfield_protocol::Details;

const MIN_LENGTH: usize = 200;
const MAX_LENGTH: usize = 500;
/// With this power of a uniform fraction, the mean length is 342.
const LENGTH_EXPONENT: f64 = 1.112;
const OFFSET_COUNT: usize = 1 << 16;

/// Random bytes, of which each transfer has a slice.
pub(super) struct DetailsSource(Vec<u8>);

impl DetailsSource {
    pub(super) fn generate_random() -> Self {
        let mut bytes = vec![0; OFFSET_COUNT + MAX_LENGTH];
        rand::fill(&mut bytes[..]);
        Self(bytes)
    }

    /// Returns the details of the transfer with the random `id`, which are the same in every retry.
    pub(super) fn get_details(&self, id: u128) -> Details<'_> {
        let fraction = f64::from(id as u16) / f64::from(u16::MAX);
        let extra_length = (MAX_LENGTH - MIN_LENGTH) as f64 * fraction.powf(LENGTH_EXPONENT);
        let offset = (id >> 16) as usize % OFFSET_COUNT;
        Details::new(&self.0[offset..][..MIN_LENGTH + extra_length.round() as usize])
            .expect("the length is within the limits")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn draw_lengths_from_200_to_500_with_a_mean_of_342() {
        let source = DetailsSource::generate_random();
        let lengths =
            Vec::from_iter((0..1 << 16).map(|id| source.get_details(id).as_bytes().len()));
        assert_eq!((lengths[0], lengths[lengths.len() - 1]), (200, 500));
        assert_eq!(lengths.iter().sum::<usize>() / lengths.len(), 342);
    }
}
