//! Sends batches in flight again, within the credit.
//!
//! Banks that have lost their connections together resend together, and a full link makes requests overdue at all
//! banks at once. In those two cases a resend waits for a grant, ahead of the queue. No grant is spent
//! on the copies of a request that a quorum has, because the other replicas fetch it.

use heronfield_protocol::Now;

use super::credit::MIN_ALLOWANCE_BYTES;
use super::in_flight::Resend;
use super::routing::Path;
use super::{Action, Session};

impl<Token> Session<Token> {
    /// Broadcasts a new request for the batch at `index`, now or at the next grant.
    pub(super) fn replace_request(
        &mut self,
        index: usize,
        now: Now,
        actions: &mut Vec<Action<Token>>,
    ) {
        match self.needs_resend_grant(index) {
            true => self.in_flight[index].waiting_resend = Some(Resend::NewRequest),
            false => self.sign_batch_again(index, now, actions),
        }
    }

    /// Sends each request to the connected replicas that need it and lack it, now or at the next grant.
    pub(super) fn send_copies(&mut self, actions: &mut Vec<Action<Token>>) {
        for index in 0..self.in_flight.len() {
            self.send_batch_copies(index, actions);
        }
    }

    pub(super) fn send_batch_copies(&mut self, index: usize, actions: &mut Vec<Action<Token>>) {
        let needs_grant = self.needs_resend_grant(index);
        let batch = &mut self.in_flight[index];
        if !needs_grant {
            batch.attempt.send_copies(&self.leaders, actions);
        } else if !batch.attempt.has_reached_quorum(&self.leaders)
            && !(batch.attempt.find_lacking_replicas(&self.leaders)).is_empty()
        {
            batch.waiting_resend.get_or_insert(Resend::Copies);
        }
    }

    fn needs_resend_grant(&self, index: usize) -> bool {
        let batch = &self.in_flight[index];
        let is_within_allowance = index == 0 && batch.get_request_bytes() <= MIN_ALLOWANCE_BYTES;
        (batch.was_cut_off || self.credit.is_congested())
            && !is_within_allowance
            && !batch.has_priority
    }

    fn sign_batch_again(&mut self, index: usize, now: Now, actions: &mut Vec<Action<Token>>) {
        let batch = &self.in_flight[index];
        let request = batch.attempt.request.clone();
        let max_expires_at = super::limit_expiry(batch.max_expires_at, batch.deadline, now);
        let (payload, count) = (request.get_payload(), request.get_operation_count());
        let attempt = self.send_request(
            payload,
            count,
            max_expires_at,
            Path::BROADCAST,
            now,
            actions,
        );
        self.in_flight[index].replace_attempt(attempt);
    }

    /// Returns the size of the first resend that waits for a grant, and that of all.
    pub(super) fn count_waiting_resend_bytes(&self) -> Option<(usize, usize)> {
        let batches = self.in_flight.iter();
        let waiting = batches.filter(|batch| batch.waiting_resend.is_some());
        let mut sizes = waiting.map(|batch| batch.get_request_bytes());
        let first_bytes = sizes.next()?;
        Some((first_bytes, first_bytes + sizes.sum::<usize>()))
    }

    /// Performs the waiting resends that fit into `granted_bytes`, and at least one. Returns their size.
    pub(super) fn spend_grant_on_resends(
        &mut self,
        granted_bytes: usize,
        now: Now,
        actions: &mut Vec<Action<Token>>,
    ) -> usize {
        let mut sent_bytes = 0;
        for index in 0..self.in_flight.len() {
            let batch = &mut self.in_flight[index];
            let Some(resend) = batch.waiting_resend else {
                continue;
            };
            if sent_bytes > 0 && sent_bytes + batch.get_request_bytes() > granted_bytes {
                break;
            }
            sent_bytes += batch.get_request_bytes();
            (batch.waiting_resend, batch.was_cut_off) = (None, false);
            // Its timer has run while it waited.
            batch.retry_at = now.monotonic + batch.attempt.get_first_interval();
            match resend {
                Resend::Copies => {
                    batch.attempt.queued_at = now.monotonic;
                    batch.attempt.send_copies(&self.leaders, actions)
                }
                Resend::NewRequest => self.sign_batch_again(index, now, actions),
            }
        }
        sent_bytes
    }
}
