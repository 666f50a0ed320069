//! What one replica may sign and send: P3 and P7.

use std::time::Duration;

use heronfield_protocol::peer_message::WitnessedVotes;
use heronfield_protocol::{SignedStatement, View};

use super::{Erasure, Invariants, NodeId, Release};
use crate::check::ViolationKind;

impl Invariants {
    /// Notes that `machine` may have forgotten what it released from the time `since` on.
    pub fn record_erasure(&mut self, machine: NodeId, since: Duration, is_evident: bool) {
        let facts = &mut self.machines[machine];
        let earlier = facts.erasure.take();
        facts.erasure = Some(Erasure {
            since: earlier.map_or(since, |earlier| earlier.since.min(since)),
            highest_position: facts.highest_position,
            is_evident,
        });
        (facts.last_commit_slot, facts.last_timeout_view) = Default::default();
    }

    /// Notes a handshake response to `machine`. Returns whether it is the first to show a signature
    /// that only a peer can show to be erased.
    pub fn record_witnesses(&mut self, machine: NodeId, witnessed: &WitnessedVotes) -> bool {
        let facts = &mut self.machines[machine];
        let Some(erasure) = facts.erasure.as_ref().filter(|erasure| !erasure.is_evident) else {
            return false;
        };
        let is_erased = |statement: SignedStatement| {
            let released = facts.statements.get(&statement.get_kind_and_position());
            released.is_some_and(|&(known, time)| known == statement && time >= erasure.since)
        };
        !facts.process.has_been_ready
            && witnessed.list_votes().any(is_erased)
            && !std::mem::replace(&mut facts.process.was_shown_erased_signature, true)
    }

    /// Checks P3 for a statement that the WAL stage of `machine` releases, and counts it as a vote.
    pub fn check_release(
        &mut self,
        machine: NodeId,
        statement: SignedStatement,
        now: Duration,
    ) -> Release {
        self.count_vote(&statement);
        let facts = &mut self.machines[machine];
        let key = statement.get_kind_and_position();
        let earlier = facts.statements.get(&key).copied();
        if earlier.is_some_and(|(earlier, _)| earlier == statement) {
            return Release::Repeated;
        }
        facts.statements.insert(key, (statement, now));
        if facts.is_byzantine {
            return Release::First;
        }
        // A rollback that no answering peer can show is a fault of this replica, not a violation.
        let is_excused = |release_time| {
            facts.erasure.as_ref().is_some_and(|erasure| {
                release_time >= erasure.since
                    && !erasure.is_evident
                    && !facts.process.was_shown_erased_signature
            })
        };
        if let Some((earlier, _)) = earlier.filter(|&(_, time)| !is_excused(time)) {
            let message = format!("signed {earlier:?} and later {statement:?}");
            self.add_violation(ViolationKind::ConflictingSignatures, machine, message);
        }
        self.check_voting_rules(machine, &statement, now)
    }

    /// Checks P7 for a signed message that ordering sends: the WAL must have released it before.
    pub fn check_resend(&mut self, machine: NodeId, statement: &SignedStatement) {
        let statements = &self.machines[machine].statements;
        let released = statements.get(&statement.get_kind_and_position());
        if released.is_none_or(|(released, _)| released != statement) {
            let message = format!("sent {statement:?}, which the WAL stage has not released");
            self.add_violation(ViolationKind::SignatureBeforeSync, machine, message);
        }
    }

    /// Checks the two rules on which a view change relies: no vote follows a timeout in its view, and
    /// a timeout names a certificate at least as high as the last commit vote.
    fn check_voting_rules(
        &mut self,
        machine: NodeId,
        statement: &SignedStatement,
        now: Duration,
    ) -> Release {
        let facts = &mut self.machines[machine];
        let (_, position @ (view, _)) = statement.get_kind_and_position();
        let mut is_allowed = facts.last_timeout_view < Some(View(view));
        let mut release = Release::First;
        match statement {
            SignedStatement::Suspect(_) | SignedStatement::Checkpoint(_) => return release,
            SignedStatement::Prepare(_) => {}
            SignedStatement::Commit(vote) => {
                (facts.last_commit_slot, facts.last_commit_time) =
                    (vote.statement.0.get_slot(), now);
                let is_above = |erasure: &mut Erasure| position > erasure.highest_position;
                if facts.erasure.take_if(is_above).is_some() {
                    release = Release::AboveErased;
                }
            }
            SignedStatement::Timeout(vote) => {
                is_allowed &= vote.statement.high_slot >= facts.last_commit_slot;
                facts.last_timeout_view = Some(View(view));
                facts.highest_position = facts.highest_position.max((view, u64::MAX));
            }
        }
        facts.highest_position = facts.highest_position.max(position);
        self.highest_view = self.highest_view.max(View(view));
        if !is_allowed {
            let message = format!("{statement:?} contradicts an earlier timeout or commit vote");
            self.add_violation(ViolationKind::ConflictingSignatures, machine, message);
        }
        release
    }
}
