//! Leaf and node hashing, one at a time and in SIMD batches.
//!
//! For a short input, `blake3::keyed_hash` uses one SIMD lane. `Platform::hash_many` hashes up to 16
//! inputs of equal length at once, about ten times faster. With the flags of a root chunk it
//! computes exactly the keyed hash, which the tests check.

use blake3::platform::{Platform, words_from_le_bytes_32};
use blake3::{BLOCK_LEN, CHUNK_LEN, IncrementCounter};
use heronfield_prefetch::prefetch_lines;
use zerocopy::IntoBytes as _;

use super::FAN_OUT;
use crate::Digest;
use crate::compact::FormatError;
use crate::record::split_records;

const LEAF_KEY: &[u8; 32] = b"heronfield/merkle/leaf\0\0\0\0\0\0\0\0\0\0";
const NODE_KEY: &[u8; 32] = b"heronfield/merkle/node\0\0\0\0\0\0\0\0\0\0";
const NODE_BYTES: usize = FAN_OUT * size_of::<Digest>();
const LANE_COUNT: usize = 16;
/// Scattered inputs are prefetched and hashed in groups of this size.
const GROUP_SIZE: usize = 2 * LANE_COUNT;

// Domain flags, from section 2.2 of the BLAKE3 specification.
const CHUNK_START: u8 = 1 << 0;
const CHUNK_END: u8 = 1 << 1;
const ROOT: u8 = 1 << 3;
const KEYED_HASH: u8 = 1 << 4;

/// Returns the digest of a leaf.
pub fn hash_leaf(bytes: &[u8]) -> Digest {
    let padded_length = bytes.len().max(1).next_multiple_of(BLOCK_LEN);
    let mut hasher = blake3::Hasher::new_keyed(LEAF_KEY);
    hasher.update(bytes);
    hasher.update(&[0; BLOCK_LEN][..padded_length - bytes.len()]);
    Digest(hasher.finalize().into())
}

/// Returns the digest of the node above `children`, of which only the first [`FAN_OUT`] count.
pub fn hash_node(children: &[Digest]) -> Digest {
    Digest(blake3::keyed_hash(NODE_KEY, &concatenate_children(children)).into())
}

/// Returns the level above `children`.
pub fn hash_level(children: &[Digest]) -> Vec<Digest> {
    let mut parents = vec![Digest::default(); children.len().div_ceil(FAN_OUT)];
    let (batches, rest) = children.as_chunks::<{ LANE_COUNT * FAN_OUT }>();
    for (batch, outputs) in batches.iter().zip(parents.chunks_mut(LANE_COUNT)) {
        let inputs = batch.as_bytes().as_chunks::<NODE_BYTES>().0;
        let inputs: [_; LANE_COUNT] = std::array::from_fn(|index| &inputs[index]);
        hash_inputs(NODE_KEY, &inputs, outputs);
    }
    let rest_parents = &mut parents[batches.len() * LANE_COUNT..];
    let indexes: [_; LANE_COUNT] = std::array::from_fn(|index| index);
    hash_parents(rest, &indexes[..rest_parents.len()], rest_parents);
    parents
}

/// Recomputes `parents[index]` for each of `parent_indexes`.
pub(super) fn hash_parents(children: &[Digest], parent_indexes: &[usize], parents: &mut [Digest]) {
    let inputs = children.as_bytes().as_chunks::<NODE_BYTES>().0;
    let partial_input = concatenate_children(&children[inputs.len() * FAN_OUT..]);
    let get_input = |index| inputs.get(index).unwrap_or(&partial_input);
    hash_selected(NODE_KEY, parent_indexes, get_input, parents);
}

/// Sets `digests[index]` to the digest of `get_leaf(index)` for each of `indexes`.
pub(super) fn hash_selected_leaves<'a, const LENGTH: usize>(
    indexes: &[usize],
    get_leaf: impl Fn(usize) -> &'a [u8; LENGTH],
    digests: &mut [Digest],
) {
    hash_selected(LEAF_KEY, indexes, get_leaf, digests);
}

/// Hashes `get_input(index)` into `outputs[index]` for each of `indexes`, without copying the inputs.
fn hash_selected<'a, const LENGTH: usize>(
    key: &[u8; 32],
    indexes: &[usize],
    get_input: impl Fn(usize) -> &'a [u8; LENGTH],
    outputs: &mut [Digest],
) {
    let prefetch_group = |group: &[usize], outputs: &[Digest]| {
        let mut inputs = [const { &[0; LENGTH] }; GROUP_SIZE];
        for (input, &index) in inputs.iter_mut().zip(group) {
            *input = get_input(index);
            prefetch_lines(*input);
            prefetch_lines(&outputs[index]);
        }
        inputs
    };
    let mut groups = indexes.chunks(GROUP_SIZE);
    let mut next_inputs = prefetch_group(groups.next().unwrap_or_default(), outputs);
    let mut digests = [Digest::default(); GROUP_SIZE];
    for group in indexes.chunks(GROUP_SIZE) {
        let inputs = next_inputs;
        next_inputs = prefetch_group(groups.next().unwrap_or_default(), outputs);
        hash_inputs(key, &inputs[..group.len()], &mut digests);
        for (&index, digest) in group.iter().zip(&digests) {
            outputs[index] = *digest;
        }
    }
}

/// Writes the keyed hashes of `inputs` to the start of `outputs`.
#[inline]
fn hash_inputs<const LENGTH: usize>(
    key: &[u8; 32],
    inputs: &[&[u8; LENGTH]],
    outputs: &mut [Digest],
) {
    const { assert!(LENGTH.is_multiple_of(BLOCK_LEN) && LENGTH <= CHUNK_LEN) };
    Platform::detect().hash_many(
        inputs,
        &words_from_le_bytes_32(key),
        0,
        IncrementCounter::No,
        KEYED_HASH,
        CHUNK_START,
        CHUNK_END | ROOT,
        outputs[..inputs.len()].as_mut_bytes(),
    );
}

/// Returns the first [`FAN_OUT`] of `children`, padded with zeros.
fn concatenate_children(children: &[Digest]) -> [u8; NODE_BYTES] {
    let mut bytes = [0; NODE_BYTES];
    for (output, child) in bytes.as_chunks_mut().0.iter_mut().zip(children) {
        *output = child.0;
    }
    bytes
}

/// Appends the digest of each of `leaves` to `digests`.
pub fn hash_leaves<'a>(leaves: impl IntoIterator<Item = &'a [u8]>, digests: &mut Vec<Digest>) {
    let mut one_block = Batch::<64>::new();
    let mut two_blocks = Batch::<128>::new();
    let mut three_blocks = Batch::<192>::new();
    let mut four_blocks = Batch::<256>::new();
    for leaf in leaves {
        let index = digests.len();
        digests.push(Digest::default());
        match leaf.len() {
            0..=64 => one_block.push_input(leaf, index, digests),
            65..=128 => two_blocks.push_input(leaf, index, digests),
            129..=192 => three_blocks.push_input(leaf, index, digests),
            193..=256 => four_blocks.push_input(leaf, index, digests),
            _ => digests[index] = hash_leaf(leaf),
        }
    }
    one_block.flush_inputs(digests);
    two_blocks.flush_inputs(digests);
    three_blocks.flush_inputs(digests);
    four_blocks.flush_inputs(digests);
}

/// Appends one leaf digest per record of `bytes` to `digests`, up to the first bad length prefix.
pub fn hash_records(bytes: &[u8], digests: &mut Vec<Digest>) -> Result<(), FormatError> {
    let mut result = Ok(());
    let records = split_records(bytes);
    hash_leaves(
        records.map_while(|record| record.map_err(|error| result = Err(error)).ok()),
        digests,
    );
    result
}

/// Leaves of one padded length that wait for a full set of SIMD lanes.
struct Batch<const LENGTH: usize> {
    inputs: [[u8; LENGTH]; LANE_COUNT],
    output_indexes: [usize; LANE_COUNT],
    input_count: usize,
}

impl<const LENGTH: usize> Batch<LENGTH> {
    fn new() -> Self {
        Self {
            inputs: [[0; LENGTH]; LANE_COUNT],
            output_indexes: [0; LANE_COUNT],
            input_count: 0,
        }
    }

    /// Queues `bytes`, which reach into the last block, to be hashed into `outputs[output_index]`.
    #[inline]
    fn push_input(&mut self, bytes: &[u8], output_index: usize, outputs: &mut [Digest]) {
        let input = &mut self.inputs[self.input_count];
        input[LENGTH - BLOCK_LEN..].fill(0);
        input[..bytes.len()].copy_from_slice(bytes);
        self.output_indexes[self.input_count] = output_index;
        self.input_count += 1;
        if self.input_count == LANE_COUNT {
            self.flush_inputs(outputs);
        }
    }

    fn flush_inputs(&mut self, outputs: &mut [Digest]) {
        let input_count = std::mem::take(&mut self.input_count);
        let mut digests = [Digest::default(); LANE_COUNT];
        hash_inputs(
            LEAF_KEY,
            &self.inputs.each_ref()[..input_count],
            &mut digests,
        );
        for (&index, digest) in self.output_indexes[..input_count].iter().zip(digests) {
            outputs[index] = digest;
        }
    }
}
