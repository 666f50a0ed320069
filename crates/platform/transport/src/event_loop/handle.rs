//! The handles through which other threads reach an event loop.

use std::sync::Arc;

use crate::handshake::Established;
use crate::mailbox::Mailbox;
use crate::{CloseReason, ConnectionId};

pub(super) enum Message<C> {
    Command(C),
    Arrival(Arrival),
}

pub(super) enum Arrival {
    Accepted {
        tag: u64,
        established: Box<Established>,
    },
    Dialled {
        id: ConnectionId,
        result: Result<Box<Established>, CloseReason>,
    },
}

/// Sends commands of type `C` to the [`crate::Handler`] of one event loop, in order.
pub struct LoopHandle<C>(pub(super) Arc<Mailbox<Message<C>>>);

impl<C> Clone for LoopHandle<C> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<C: Send + 'static> LoopHandle<C> {
    /// Sends `command` without blocking. Returns `false` if the loop has stopped.
    pub fn send_command(&self, command: C) -> bool {
        self.send_batch([command])
    }

    /// Sends `commands` under one lock and wakes the loop at most once. Returns `false` if the loop
    /// has stopped.
    pub fn send_batch(&self, commands: impl IntoIterator<Item = C>) -> bool {
        self.0
            .send_messages(commands.into_iter().map(Message::Command))
    }

    /// Blocks while `max_command_count` commands or more are waiting, which bounds the queue for a
    /// sender that has no bound of its own. It must not be called on an event loop's thread.
    pub fn wait_for_capacity(&self, max_command_count: usize) {
        self.0.wait_for_capacity(max_command_count);
    }

    /// Returns the address with which an [`crate::Authorizer`] assigns connections to this loop.
    pub fn get_address(&self) -> LoopAddress {
        LoopAddress(self.0.clone())
    }
}

/// Names an event loop as the owner of new connections, independently of its command type.
#[derive(Clone)]
pub struct LoopAddress(Arc<dyn ArrivalSink>);

impl LoopAddress {
    pub(crate) fn send_accepted(&self, tag: u64, established: Box<Established>) {
        self.0.send_arrival(Arrival::Accepted { tag, established });
    }

    pub(crate) fn send_dial_result(
        &self,
        id: ConnectionId,
        result: Result<Box<Established>, CloseReason>,
    ) {
        self.0.send_arrival(Arrival::Dialled { id, result });
    }
}

trait ArrivalSink: Send + Sync {
    fn send_arrival(&self, arrival: Arrival);
}

impl<C: Send> ArrivalSink for Mailbox<Message<C>> {
    fn send_arrival(&self, arrival: Arrival) {
        self.send_messages([Message::Arrival(arrival)]);
    }
}
