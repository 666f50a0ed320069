//! What a replica admits, refuses, drops and stops reading on its connections.
//!
//! Nothing here performs I/O or reads a clock. The event loops and the simulator both run this code,
//! each on its own [`ConnectionTable`].

mod admission;
mod bank_stage;
mod budget;
mod credit;
mod input_interval;
mod key_directory;
mod pause_schedule;
mod reply_backlog;
mod reply_queue;
mod request_limiter;
mod send_limits;
mod transfer_stage;

use std::time::Instant;

pub use admission::{AdmissionOutput, AdmissionStage};
pub use bank_stage::{BankSession, BankStage};
pub use budget::Charge;
pub use credit::{CreditScheduler, SharedCreditScheduler};
use heronfield_protocol::BankId;
use heronfield_transport::{ConnectionId, Connections};
pub use input_interval::InputInterval;
pub use key_directory::KeyDirectory;
pub use pause_schedule::PauseSchedule;
pub use request_limiter::OperationLimit;
pub use send_limits::{
    ARCHIVE_CHUNK_SIZE, can_queue_peer_message, can_queue_transfer_message, get_limits,
    get_observer_limits,
};
pub use transfer_stage::TransferStage;

/// The operations that a policy performs on the connections of one event loop.
pub trait ConnectionTable {
    /// Identifies a connection.
    type Id: Copy + Ord;

    /// See [`Connections::get_time`].
    fn get_time(&self) -> Instant;
    /// See [`Connections::get_queued_size`].
    fn get_queued_size(&self, id: Self::Id) -> Option<usize>;
    /// See [`Connections::count_undelivered_bytes`].
    fn count_undelivered_bytes(&self, id: Self::Id) -> Option<usize>;
    /// See [`Connections::set_paused`].
    fn set_paused(&mut self, id: Self::Id, is_paused: bool);
    /// See [`Connections::limit_receive_buffer`].
    fn limit_receive_buffer(&mut self, id: Self::Id, max_size: Option<usize>);
    /// See [`Connections::take_input_loss`].
    fn take_input_loss(&mut self, _id: Self::Id) -> bool {
        false
    }
    /// See [`Connections::close_connection`].
    fn close_connection(&mut self, id: Self::Id);
}

impl ConnectionTable for Connections {
    type Id = ConnectionId;

    fn get_time(&self) -> Instant {
        Connections::get_time(self)
    }

    fn get_queued_size(&self, id: ConnectionId) -> Option<usize> {
        Connections::get_queued_size(self, id)
    }

    fn count_undelivered_bytes(&self, id: ConnectionId) -> Option<usize> {
        Connections::count_undelivered_bytes(self, id)
    }

    fn set_paused(&mut self, id: ConnectionId, is_paused: bool) {
        Connections::set_paused(self, id, is_paused);
    }

    fn limit_receive_buffer(&mut self, id: ConnectionId, max_size: Option<usize>) {
        Connections::limit_receive_buffer(self, id, max_size);
    }

    fn take_input_loss(&mut self, id: ConnectionId) -> bool {
        Connections::take_input_loss(self, id)
    }

    fn close_connection(&mut self, id: ConnectionId) {
        Connections::close_connection(self, id);
    }
}

/// Returns the default number of bank loops, which is also the number of verifier threads.
pub fn compute_bank_loop_count(core_count: usize) -> usize {
    (core_count / 2).clamp(1, 4).max(core_count / 4).min(8)
}

/// All connections of one bank are on one loop, so a reply is routed without a shared table.
pub fn get_bank_loop_index(bank_id: BankId, loop_count: usize) -> usize {
    bank_id.0 as usize % loop_count
}
