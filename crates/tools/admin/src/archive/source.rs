//! Where a fetch gets segments and their payment details.

use std::collections::BTreeSet;
use std::ops::Range;

use anyhow::Result;

use super::details::read_details;
use super::{Store, read_intact_segment};
use crate::StoredState;

/// A store or the peers.
pub trait SegmentSource {
    /// Returns segment `number`, if the source has a copy that matches `state`.
    fn read_segment(&mut self, state: &StoredState, number: u64) -> Result<Option<Vec<u8>>>;

    /// Passes up to `length` bytes of each unverified copy of the details of segment `number` to `merge_copy`,
    /// until that returns true.
    fn read_details(
        &mut self,
        number: u64,
        length: usize,
        merge_copy: &mut dyn FnMut(Vec<u8>) -> Result<bool>,
    ) -> Result<()>;

    /// Returns whether it is worth asking for another segment after an error.
    fn is_responding(&self) -> bool;
}

/// A store with its listing, so that an absent segment costs no request.
pub struct StoreSource<'a> {
    store: &'a dyn Store,
    stored_numbers: BTreeSet<u64>,
}

impl<'a> StoreSource<'a> {
    /// Lists the segments of `store` among `numbers`.
    pub fn list_store(store: &'a dyn Store, numbers: Range<u64>) -> Result<Self> {
        let stored_numbers = store.list_segments_in(numbers)?;
        Ok(Self {
            store,
            stored_numbers,
        })
    }
}

impl SegmentSource for StoreSource<'_> {
    fn read_segment(&mut self, state: &StoredState, number: u64) -> Result<Option<Vec<u8>>> {
        match self.stored_numbers.contains(&number) {
            true => read_intact_segment(state, self.store, number),
            false => Ok(None),
        }
    }

    fn read_details(
        &mut self,
        number: u64,
        length: usize,
        merge_copy: &mut dyn FnMut(Vec<u8>) -> Result<bool>,
    ) -> Result<()> {
        merge_copy(read_details(self.store, number, length)?).map(drop)
    }

    fn is_responding(&self) -> bool {
        self.store.is_responding()
    }
}
