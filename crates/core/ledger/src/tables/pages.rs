//! A byte array in copy-on-write pages, addressed by Merkle leaf.

use std::sync::Arc;

use heronfield_prefetch::LINE_BYTES;
use rayon::prelude::*;

/// The size of a Merkle leaf. Four accounts per leaf keep the tree at 11 bytes per account.
pub(crate) const LEAF_BYTES: usize = 256;
/// 64 kB, so that the page table of 2 million accounts stays in the CPU cache.
const PAGE_LEAF_COUNT: usize = 256;
/// This many pages are allocated on the rayon pool. In a virtual machine, the page faults of new
/// memory can take 4 s per GB.
const MIN_PARALLEL_PAGE_COUNT: usize = 256;

pub(crate) const LEAF_LINE_COUNT: usize = LEAF_BYTES / LINE_BYTES;

pub(crate) type Leaf = [u8; LEAF_BYTES];
pub(crate) type Line = [u8; LINE_BYTES];

#[derive(Clone)]
#[repr(C, align(64))]
struct Page([Leaf; PAGE_LEAF_COUNT]);

/// A write to an owned page needs no atomic operation, which `Arc::make_mut` would.
enum PageSlot {
    Owned(Box<Page>),
    #[expect(
        clippy::redundant_allocation,
        reason = "a page changes hands without being copied"
    )]
    Shared(Arc<Box<Page>>),
    /// Only while a slot is being created or converted.
    Vacant,
}

impl PageSlot {
    fn allocate_zeroed() -> Self {
        Self::Owned(Box::new(Page([[0; LEAF_BYTES]; PAGE_LEAF_COUNT])))
    }

    fn share_page(&mut self) -> Self {
        let page = match std::mem::replace(self, Self::Vacant) {
            Self::Owned(page) => Arc::new(page),
            Self::Shared(page) => page,
            Self::Vacant => unreachable!("a slot is refilled before it is used"),
        };
        *self = Self::Shared(Arc::clone(&page));
        Self::Shared(page)
    }

    #[cold]
    fn unshare_page(&mut self) {
        *self = match std::mem::replace(self, Self::Vacant) {
            Self::Shared(page) => Self::Owned(Arc::unwrap_or_clone(page)),
            slot => slot,
        };
    }
}

#[derive(Default)]
pub(crate) struct Pages(Vec<PageSlot>);

impl Pages {
    /// Returns zeroed pages with at least `leaf_count` leaves.
    pub fn with_leaves(leaf_count: usize) -> Self {
        let slots = (0..leaf_count.div_ceil(PAGE_LEAF_COUNT)).map(|_| PageSlot::Vacant);
        let mut pages = Self(slots.collect());
        pages.update_slots(|slot| *slot = PageSlot::allocate_zeroed());
        pages
    }

    fn update_slots(&mut self, update_slot: fn(&mut PageSlot)) {
        if self.0.len() < MIN_PARALLEL_PAGE_COUNT {
            self.0.iter_mut().for_each(update_slot);
        } else {
            self.0.par_iter_mut().for_each(update_slot);
        }
    }

    /// Appends zeroed pages until there are at least `leaf_count` leaves.
    pub fn reserve_leaves(&mut self, leaf_count: usize) {
        while self.0.len() * PAGE_LEAF_COUNT < leaf_count {
            self.0.push(PageSlot::allocate_zeroed());
        }
    }

    /// Returns a copy that shares every page until either side writes to it.
    pub fn share_pages(&mut self) -> Self {
        Self(self.0.iter_mut().map(PageSlot::share_page).collect())
    }

    /// Copies every shared page now instead of at its first write.
    pub fn unshare_pages(&mut self) {
        self.update_slots(PageSlot::unshare_page);
    }

    #[inline(always)]
    pub fn get_leaf(&self, leaf_index: usize) -> &Leaf {
        let page = match &self.0[leaf_index / PAGE_LEAF_COUNT] {
            PageSlot::Owned(page) => page,
            PageSlot::Shared(page) => &**page,
            PageSlot::Vacant => unreachable!("a slot is refilled before it is used"),
        };
        &page.0[leaf_index % PAGE_LEAF_COUNT]
    }

    #[inline(always)]
    pub fn get_line(&self, line_index: usize) -> &Line {
        &self.get_leaf(line_index / LEAF_LINE_COUNT).as_chunks().0[line_index % LEAF_LINE_COUNT]
    }

    #[inline(always)]
    pub fn get_line_mut(&mut self, line_index: usize) -> &mut Line {
        let leaf = self.get_leaf_mut(line_index / LEAF_LINE_COUNT);
        &mut leaf.as_chunks_mut().0[line_index % LEAF_LINE_COUNT]
    }

    #[inline(always)]
    pub fn get_leaf_mut(&mut self, leaf_index: usize) -> &mut Leaf {
        let slot = &mut self.0[leaf_index / PAGE_LEAF_COUNT];
        if !matches!(slot, PageSlot::Owned(_)) {
            slot.unshare_page();
        }
        let PageSlot::Owned(page) = slot else {
            unreachable!("the page was unshared above")
        };
        &mut page.0[leaf_index % PAGE_LEAF_COUNT]
    }
}
