//! A bounded sample of what a Byzantine replica has seen.

use rand::seq::IndexedRandom;
use rand::{Rng, RngExt};

/// The bound on each collection of a Byzantine replica.
pub const MAX_ITEM_COUNT: usize = 256;

/// A sample in which a new item replaces a random one, so that a few old items survive for long.
#[derive(Debug)]
pub struct RecentItems<T>(Vec<T>);

impl<T> Default for RecentItems<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> RecentItems<T> {
    pub fn add_item(&mut self, item: T, random: &mut impl Rng) {
        if self.0.len() < MAX_ITEM_COUNT {
            self.0.push(item);
        } else {
            self.0[random.random_range(0..MAX_ITEM_COUNT)] = item;
        }
    }

    pub fn choose_item(&self, random: &mut impl Rng) -> Option<&T> {
        self.0.choose(random)
    }
}
