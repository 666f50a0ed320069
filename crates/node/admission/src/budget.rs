//! A count of the bytes that are in a queue between two threads.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

/// The sender charges each message and stops sending while the budget is exhausted.
pub(crate) struct ByteBudget {
    charged_size: Arc<AtomicUsize>,
    max_size: usize,
}

/// Travels with a message and returns its bytes to the budget when dropped.
#[derive(Debug)]
pub struct Charge {
    charged_size: Arc<AtomicUsize>,
    size: usize,
}

impl ByteBudget {
    pub fn new(max_size: usize) -> Self {
        Self {
            charged_size: Arc::default(),
            max_size,
        }
    }

    pub fn is_exhausted(&self) -> bool {
        self.get_charged_size() >= self.max_size
    }

    pub fn get_charged_size(&self) -> usize {
        self.charged_size.load(Ordering::Relaxed)
    }

    pub fn charge_bytes(&self, size: usize) -> Charge {
        self.charged_size.fetch_add(size, Ordering::Relaxed);
        Charge {
            charged_size: self.charged_size.clone(),
            size,
        }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.charged_size.fetch_sub(self.size, Ordering::Relaxed);
    }
}
