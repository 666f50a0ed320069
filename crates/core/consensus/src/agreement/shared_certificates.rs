//! Spreads prepare certificates in heartbeats.
//!
//! Faulty voters can complete a certificate at only some replicas. Once one honest replica holds it, all cast
//! their commit votes, so the block commits without the leader. Its duty therefore ends at the certificate.

use heronfield_protocol::{BlockRef, Certificate, Prepare, ReplicaIndex};

use super::{Agreement, Context};
use crate::block_store::BlockStore;

impl Agreement {
    /// Returns the highest prepare certificate of the view, unless its block is known to be committed.
    pub(crate) fn get_uncommitted_certificate(
        &self,
        store: &BlockStore,
    ) -> Option<&Certificate<Prepare>> {
        let prepared = self.view.prepared.as_deref()?;
        (prepared.statement.0.height > store.get_commit_target().height).then_some(prepared)
    }

    /// Returns the highest block that is committed or has a prepare certificate of the view.
    pub(crate) fn get_certified_block(&self, store: &BlockStore) -> BlockRef {
        self.get_uncommitted_certificate(store)
            .map_or(store.get_commit_target(), |prepared| prepared.statement.0)
    }

    /// Adopts `certificate` if it is the highest of the view.
    pub(crate) fn handle_prepare_certificate(
        &mut self,
        sender: ReplicaIndex,
        certificate: Certificate<Prepare>,
        context: &Context<'_>,
    ) {
        let slot = certificate.get_slot();
        let prepared = self.view.prepared.as_ref();
        if slot.view == self.get_view()
            && slot.height > context.store.get_commit_target().height
            && prepared.is_none_or(|prepared| prepared.get_slot() < slot)
            && self.is_participating()
            && !context.wal_queue.is_congested()
            && let Some(certificate) = self.verify_from(sender, certificate)
        {
            self.adopt_prepare_certificate(certificate, context);
        }
    }
}
