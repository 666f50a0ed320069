//! Ends the blocking queries of other threads early.

use std::time::Instant;

use parking_lot::{Condvar, Mutex};
use slab::Slab;

type Waker = Box<dyn FnOnce() + Send>;

/// A flag that is set once, and wakes the threads that wait under it.
#[derive(Default)]
pub struct Cancellation {
    state: Mutex<State>,
    cancelled: Condvar,
}

#[derive(Default)]
struct State {
    is_cancelled: bool,
    wakers: Slab<Waker>,
}

impl Cancellation {
    /// Ends every present and later wait.
    pub fn cancel_waits(&self) {
        let mut state = self.state.lock();
        state.is_cancelled = true;
        state.wakers.drain().for_each(|wake| wake());
        self.cancelled.notify_all();
    }

    /// Returns whether [`Self::cancel_waits`] has been called.
    pub fn is_cancelled(&self) -> bool {
        self.state.lock().is_cancelled
    }

    /// Blocks until `deadline` or the cancellation.
    pub fn sleep_until(&self, deadline: Instant) {
        self.cancelled.wait_while_until(
            &mut self.state.lock(),
            |state| !state.is_cancelled,
            deadline,
        );
    }

    /// Runs `wait`, unless it is cancelled already. A cancellation meanwhile calls `wake`.
    pub(crate) fn run_wait(&self, wake: Waker, wait: impl FnOnce()) {
        let index = match self.state.lock() {
            state if state.is_cancelled => return,
            mut state => state.wakers.insert(wake),
        };
        wait();
        self.state.lock().wakers.try_remove(index);
    }
}
