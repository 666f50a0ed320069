//! Whether to wait for the replies to the first execution of a batch with reads beside writes.
//!
//! A later execution returns the first outcome of each write, but a new value for each read. Such a
//! batch is therefore broadcast, so that every replica replies to every execution. A replica whose
//! connection has been open since the batch was signed is a *witness*: its first reply is from the
//! first execution, unless it has skipped that block by a state transfer. One such witness and f faulty
//! ones form a reply quorum, so the witnesses' answer must still pass `discard_reordered_reads`.

use heronfield_protocol::{Committee, ReplicaIndex, ReplicaMask};

use super::reply_quorum::{Answer, ReplyQuorum};

pub(super) struct Witnesses {
    /// The witnesses that have not replied yet.
    pending: ReplicaMask,
    reply_count: usize,
    first_replies: ReplyQuorum,
}

impl Witnesses {
    pub(super) fn new(connected: ReplicaMask) -> Self {
        Self {
            pending: connected,
            reply_count: 0,
            first_replies: ReplyQuorum::default(),
        }
    }

    pub(super) fn record_disconnection(&mut self, replica: ReplicaIndex) {
        self.pending.remove_replica(replica);
    }

    /// Records a reply, and returns how many witnesses have sent `answer` as their first one.
    pub(super) fn record_reply(&mut self, replica: ReplicaIndex, answer: &Answer) -> usize {
        if self.pending.contains_replica(replica) {
            self.pending.remove_replica(replica);
            self.reply_count += 1;
            self.first_replies.add_reply(replica, answer);
        }
        self.first_replies.find_senders(answer).count_replicas()
    }

    /// Returns whether f+1 first replies can still match although f witnesses stay silent.
    pub(super) fn is_quorum_expected(&self, committee: &Committee) -> bool {
        let pending_count = self.pending.count_replicas();
        committee.is_weak_quorum(pending_count)
            && committee.is_quorum(self.reply_count + pending_count)
    }
}
