//! The cross-thread queue of a thread that sleeps in a poller.
//!
//! Senders make a system call only when the receiver has announced that it sleeps, and only the
//! first of them does. A busy receiver finds its messages at its next iteration.

use std::io;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Instant;

use mio::{Poll, Token, Waker};
use parking_lot::{Condvar, Mutex};

/// The poller token of the mailbox's waker.
pub(crate) const WAKER_TOKEN: Token = Token(usize::MAX);

pub(crate) struct Mailbox<T> {
    state: Mutex<State<T>>,
    drained: Condvar,
    filled: Condvar,
    waker: Waker,
}

struct State<T> {
    messages: Vec<T>,
    is_receiver_sleeping: bool,
    is_closed: bool,
}

impl<T> Mailbox<T> {
    pub fn new(poll: &Poll) -> io::Result<Arc<Self>> {
        let state = State {
            messages: Vec::new(),
            is_receiver_sleeping: false,
            is_closed: false,
        };
        let waker = Waker::new(poll.registry(), WAKER_TOKEN)?;
        Ok(Arc::new(Self {
            state: Mutex::new(state),
            drained: Condvar::new(),
            filled: Condvar::new(),
            waker,
        }))
    }

    /// Appends `messages`. Returns `false`, and drops them, if the mailbox is closed.
    pub fn send_messages(&self, messages: impl IntoIterator<Item = T>) -> bool {
        let mut state = self.state.lock();
        if state.is_closed {
            return false;
        }
        state.messages.extend(messages);
        let must_wake =
            !state.messages.is_empty() && std::mem::take(&mut state.is_receiver_sleeping);
        drop(state);
        self.filled.notify_one();
        if must_wake {
            self.wake_receiver();
        }
        true
    }

    /// Blocks while the mailbox is open and holds `max_message_count` messages or more.
    pub fn wait_for_capacity(&self, max_message_count: usize) {
        self.drained.wait_while(&mut self.state.lock(), |state| {
            !state.is_closed && state.messages.len() >= max_message_count
        });
    }

    /// Makes the receiver stop after the messages that were already sent.
    pub fn close_queue(&self) {
        self.state.lock().is_closed = true;
        self.drained.notify_all();
        self.wake_receiver();
    }

    /// Blocks the receiver, outside its poller, until `deadline` or the next message. Returns
    /// whether a message is waiting.
    pub fn wait_for_message(&self, deadline: Instant) -> bool {
        let mut state = self.state.lock();
        self.filled
            .wait_while_until(&mut state, |state| state.messages.is_empty(), deadline);
        !state.messages.is_empty()
    }

    pub fn has_messages(&self) -> bool {
        !self.state.lock().messages.is_empty()
    }

    /// Announces that the receiver is about to sleep. Returns `false` if it must not.
    pub fn prepare_sleep(&self) -> bool {
        let mut state = self.state.lock();
        state.is_receiver_sleeping = state.messages.is_empty() && !state.is_closed;
        state.is_receiver_sleeping
    }

    /// Swaps the pending messages with the empty `messages`. Returns whether the mailbox is open.
    pub fn receive_messages(&self, messages: &mut Vec<T>) -> bool {
        let mut state = self.state.lock();
        state.is_receiver_sleeping = false;
        std::mem::swap(&mut state.messages, messages);
        self.drained.notify_all();
        !state.is_closed
    }

    fn wake_receiver(&self) {
        if let Err(error) = self.waker.wake() {
            tracing::error!(%error, "cannot wake a network thread");
        }
    }
}

impl<T: Send + 'static> Mailbox<T> {
    /// Runs `receiver` on a new thread. The mailbox closes when that thread or its guard ends.
    pub fn spawn_receiver(
        self: &Arc<Self>,
        thread_name: &str,
        receiver: impl FnOnce() -> io::Result<()> + Send + 'static,
    ) -> io::Result<ThreadGuard> {
        let (inner_closer, outer_closer) = (Closer(self.clone()), Closer(self.clone()));
        let thread = std::thread::Builder::new()
            .name(thread_name.into())
            .spawn(move || {
                let _closer = inner_closer;
                // A poller fails only on an invalid descriptor or argument, which is a defect.
                receiver().unwrap_or_else(|error| panic!("the poller failed: {error}"));
            })?;
        Ok(ThreadGuard {
            closer: Some(Box::new(outer_closer)),
            thread: Some(thread),
        })
    }
}

struct Closer<T>(Arc<Mailbox<T>>);

impl<T> Drop for Closer<T> {
    fn drop(&mut self) {
        self.0.close_queue();
    }
}

/// Owns a network thread. Dropping the guard stops the thread and waits for it.
#[must_use = "dropping the guard stops the thread"]
pub struct ThreadGuard {
    closer: Option<Box<dyn Send + Sync>>,
    thread: Option<JoinHandle<()>>,
}

impl ThreadGuard {
    /// Tells the thread to stop, without waiting for it.
    pub fn request_stop(&mut self) {
        self.closer = None;
    }

    /// Returns whether the thread has ended.
    pub fn is_finished(&self) -> bool {
        self.thread.as_ref().is_none_or(JoinHandle::is_finished)
    }
}

impl Drop for ThreadGuard {
    fn drop(&mut self) {
        self.request_stop();
        let current_id = std::thread::current().id();
        if let Some(thread) = self
            .thread
            .take()
            .filter(|thread| thread.thread().id() != current_id)
        {
            // The panic hook has already reported a panic of the thread.
            let _ = thread.join();
        }
    }
}
