//! Lends each component its context, and delivers the events of agreement to the others.

use heronfield_protocol::Now;

use super::Consensus;
use crate::agreement::{self, Agreement, Event};
use crate::block_sync::{self, BlockSync};
use crate::dissemination::{self, Dissemination};

impl Consensus {
    /// Runs `call`, and then applies the events that it has produced.
    pub(super) fn call_agreement<T>(
        &mut self,
        now: Now,
        call: impl FnOnce(&mut Agreement, &mut agreement::Context<'_>) -> T,
    ) -> T {
        let mut context = agreement::Context {
            store: &mut self.store,
            bodies: &mut self.dissemination,
            wal_queue: &mut self.wal_queue,
            clock: &self.clock,
            peers: &self.peers,
            outbox: &mut self.outbox,
            now,
        };
        let result = call(&mut self.agreement, &mut context);
        self.apply_agreement_events(now);
        result
    }

    pub(super) fn call_dissemination<T>(
        &mut self,
        now: Now,
        call: impl FnOnce(&mut Dissemination, &mut dissemination::Context<'_>) -> T,
    ) -> T {
        let mut context = dissemination::Context {
            role: self.agreement.get_role(),
            store: &self.store,
            clock: &self.clock,
            peers: &mut self.peers,
            verification: &mut self.verification,
            outbox: &mut self.outbox,
            now,
        };
        call(&mut self.dissemination, &mut context)
    }

    pub(super) fn call_block_sync<T>(
        &mut self,
        now: Now,
        call: impl FnOnce(&mut BlockSync, &mut block_sync::Context<'_>) -> T,
    ) -> T {
        let mut context = block_sync::Context {
            role: self.agreement.get_role(),
            store: &mut self.store,
            bodies: &mut self.dissemination,
            peers: &mut self.peers,
            verification: &mut self.verification,
            outbox: &mut self.outbox,
            now,
        };
        call(&mut self.block_sync, &mut context)
    }

    pub(super) fn apply_agreement_events(&mut self, now: Now) {
        for event in self.agreement.take_events() {
            match event {
                Event::ViewEntered { leader, has_failed } => {
                    self.monitor
                        .enter_view(leader, has_failed, &self.peers, now.monotonic);
                    self.block_sync.cancel_undecided_fetches(&self.store);
                    self.call_dissemination(now, Dissemination::enter_view);
                }
                Event::CommitProven {
                    height,
                    is_current_view,
                } => {
                    self.vote_lag.record_commit(height, now.monotonic);
                    self.execution_lag.record_commit(height, now.monotonic);
                    if is_current_view {
                        self.monitor.record_commit();
                    }
                }
                Event::ChainDiscarded => {
                    self.block_sync.cancel_all_fetches();
                    self.dissemination.clear_requests();
                    (self.vote_lag, self.execution_lag) = Default::default();
                }
                Event::HeaderMissing { key, holders } => self
                    .call_block_sync(now, |sync, context| {
                        sync.request_header(key, holders, context)
                    }),
                Event::BodiesMissing { key, holders } => self
                    .call_block_sync(now, |sync, context| {
                        sync.request_bodies(key, holders, context)
                    }),
                Event::InvalidMessage(sender) => self.peers.ban_peer(sender, now.monotonic),
            }
        }
    }
}
