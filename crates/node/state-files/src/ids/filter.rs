//! A split-block Bloom filter whose blocks are cache lines. It passes about one absent key in 400.

use super::IdKey;

/// With 13.5 bits per key, the index stays below 2 bytes per id, with what the allocator adds.
const BITS_PER_KEY_PAIR: usize = 27;
const BLOCK_BYTES: usize = size_of::<Block>();

/// A key sets one bit in each word of one block.
#[derive(Clone, Copy, Default)]
#[repr(align(64))]
pub(super) struct Block([u64; 8]);

impl Block {
    fn insert_key(&mut self, key: IdKey) {
        for (word, bit) in self.0.iter_mut().zip(list_bits(key)) {
            *word |= 1 << bit;
        }
    }

    #[inline]
    pub fn may_contain(&self, key: IdKey) -> bool {
        let bits = self.0.iter().zip(list_bits(key));
        bits.fold(1, |result, (word, bit)| result & word >> bit) == 1
    }
}

#[inline]
fn list_bits(key: IdKey) -> [u32; 8] {
    let (_, bits) = key.get_filter_hashes();
    std::array::from_fn(|index| (bits >> (6 * index)) as u32 % 64)
}

pub(super) struct Filter(Box<[Block]>);

impl Filter {
    /// Returns the encoded size of the filter of `key_count` keys.
    pub fn get_byte_count(key_count: usize) -> usize {
        (key_count * BITS_PER_KEY_PAIR).div_ceil(2 * 8 * BLOCK_BYTES) * BLOCK_BYTES
    }

    pub fn from_keys(keys: impl ExactSizeIterator<Item = IdKey>) -> Self {
        let block_count = Self::get_byte_count(keys.len()) / BLOCK_BYTES;
        let mut filter = Self(vec![Block::default(); block_count].into());
        for key in keys {
            filter.0[filter.get_block_index(key)].insert_key(key);
        }
        filter
    }

    pub fn from_bytes(bytes: &[u8]) -> Self {
        let decode_block = |block: &[u8; BLOCK_BYTES]| {
            let words = block.as_chunks().0;
            Block(std::array::from_fn(|index| {
                u64::from_le_bytes(words[index])
            }))
        };
        Self(bytes.as_chunks().0.iter().map(decode_block).collect())
    }

    pub fn encode_into(&self, output: &mut Vec<u8>) {
        for word in self.0.iter().flat_map(|block| block.0) {
            output.extend_from_slice(&word.to_le_bytes());
        }
    }

    #[inline]
    fn get_block_index(&self, key: IdKey) -> usize {
        ((u64::from(key.get_filter_hashes().0) * self.0.len() as u64) >> 32) as usize
    }

    #[inline]
    pub fn get_block(&self, key: IdKey) -> &Block {
        &self.0[self.get_block_index(key)]
    }
}
