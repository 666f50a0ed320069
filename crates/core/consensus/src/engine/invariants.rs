//! What holds for [`Consensus`] after every call, whatever its peers send.

use super::Consensus;

impl Consensus {
    /// Panics if the state contradicts itself. It takes time in proportion to the waiting requests
    /// and uncommitted blocks, so only the simulator and tests call it.
    pub fn check_invariants(&self) {
        self.pool.check_invariants();
        self.tail.check_invariants();
        self.tree.check_invariants(self.tail.get_tip().height);
        self.prepares.check_invariants();
        self.commits.check_invariants();
        self.suspects.check_invariants();
        self.timeouts.check_invariants();
        self.checkpoints.votes.check_invariants();
        self.wal_queue.check_invariants();
        self.check_commit_heights();
        self.check_view_state();
    }

    fn check_commit_heights(&self) {
        let (tip, target) = (self.tail.get_tip(), self.commit_target);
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
        state.flow_control.check_invariants();
        if let Some(prepared) = &state.prepared {
            assert_eq!(
                prepared.statement.0.view, view,
                "prepared is from another view"
            );
        }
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
