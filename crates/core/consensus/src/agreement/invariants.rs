//! What holds for [`Agreement`] after every call, whatever its peers send.

use heronfield_protocol::view_start::MAX_FAST_CHAIN_LENGTH;

use super::Agreement;
use crate::block_store::BlockStore;

impl Agreement {
    /// Panics if the state contradicts itself or `store`, or if an event has not been taken.
    pub(crate) fn check_invariants(&self, store: &BlockStore) {
        assert!(
            self.events.is_empty(),
            "unapplied events: {:?}",
            self.events
        );
        self.prepares.check_invariants();
        self.commits.check_invariants();
        self.suspects.check_invariants();
        self.timeouts.check_invariants();
        self.checkpoints.votes.check_invariants();
        self.check_commit_heights(store);
        self.check_view_state();
    }

    fn check_commit_heights(&self, store: &BlockStore) {
        let (tip, target) = (store.get_tip(), store.get_commit_target());
        assert!(
            tip.height <= target.height,
            "{tip:?} is above commit_target {target:?}"
        );
        let certified_height = self
            .get_certified_commit_height()
            .into_iter()
            .fold(self.get_stable_height(), Ord::max);
        assert_eq!(
            target.height, certified_height,
            "commit_target differs from what the certificates prove"
        );
    }

    fn check_view_state(&self) {
        let (state, view) = (&self.view, self.get_view());
        if let Some(prepared) = &state.prepared {
            assert_eq!(
                prepared.statement.0.view, view,
                "prepared is from another view"
            );
        }
        let quorum_count = state.slow_path.count_quorums();
        assert!(
            quorum_count <= MAX_FAST_CHAIN_LENGTH,
            "quorum_count={quorum_count} deferred prepare quorums exceed the fast votes"
        );
        for timeout in state.timeouts.values() {
            assert_eq!(
                timeout.statement.view, view,
                "a timeout is from another view"
            );
        }
        assert!(
            state.last_proposal.is_none() || self.is_leader(),
            "a follower has proposed in view {view}"
        );
    }
}
