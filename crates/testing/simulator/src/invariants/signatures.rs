//! What one replica may sign and send: P3, P7 and the voting rules.

use std::time::Duration;

use heronfield_checker::{SigningScope, ViolationKind};
use heronfield_protocol::peer_message::WitnessedVotes;
use heronfield_protocol::{
    BlockRef, Commit, FastVote, PublicKey, SignedStatement, Slot, Statement, Timeout, View,
    ViewReport,
};
use heronfield_safety::VotingRecord;

use super::{Invariants, MachineFacts, NodeId, ProcessFacts, Release, get_view_key};

impl MachineFacts {
    /// Returns the highest view in which the machine must not vote, because it knows that it has
    /// forgotten signatures.
    fn get_fence(&self) -> Option<View> {
        self.fence.max(self.process.fence)
    }

    /// Returns whether the machine has forgotten signatures and has no way to know. That is a fault
    /// of this replica, which counts among the f, and not a violation.
    fn is_unaware_of_erasure(&self) -> bool {
        self.erased_position.is_some() && self.get_fence().is_none()
    }

    pub(super) fn get_highest_view(&self) -> Option<View> {
        self.highest_position.map(|(view, _)| View(view))
    }
}

impl Invariants {
    /// Notes that the replica on `machine` has started with `record`.
    pub fn record_start(&mut self, machine: NodeId, record: VotingRecord) {
        let facts = &mut self.machines[machine];
        facts.switch_epoch(record.get_epoch());
        if record.is_lost() {
            facts.fence = facts.get_highest_view();
        }
        facts.process = ProcessFacts {
            is_loss_known: record.is_lost(),
            initial_record: Some(record),
            earlier_position: facts.highest_position,
            ..ProcessFacts::default()
        };
    }

    /// Notes that a disk fault may have erased signatures of `machine`.
    pub fn record_erasure(&mut self, machine: NodeId) {
        let facts = &mut self.machines[machine];
        facts.erased_position = Some(facts.highest_position.unwrap_or_default());
        facts.fence = None;
        facts.last_votes = Default::default();
        facts.proposals.clear();
    }

    /// Notes an honest handshake response to `machine`. Returns whether it is the first to show the
    /// process a signature that its record lacks.
    pub fn record_witnesses(&mut self, machine: NodeId, witnessed: &WitnessedVotes) -> bool {
        let process = &mut self.machines[machine].process;
        let reveals_loss = !process.has_been_ready_in_epoch
            && process.fence.is_none()
            && process.initial_record.as_ref().is_some_and(|record| {
                witnessed
                    .list_votes()
                    .any(|vote| record.contradicts_statement(&vote))
            });
        if reveals_loss {
            process.is_loss_known = true;
            process.fence = process.earlier_position.map(|(view, _)| View(view));
        }
        reveals_loss
    }

    /// Checks P3 for a statement that the WAL stage of `machine` releases, and counts it as a vote.
    pub fn check_release(
        &mut self,
        machine: NodeId,
        public_key: PublicKey,
        statement: SignedStatement,
        now: Duration,
    ) -> Release {
        self.count_vote(&statement);
        let facts = &mut self.machines[machine];
        let earlier = facts
            .statements
            .insert(statement.get_kind_and_position(), statement);
        if earlier == Some(statement) {
            return Release::Repeated;
        }
        if facts.is_byzantine {
            return Release::First;
        }
        let scope = SigningScope::new(&statement, public_key, facts.epoch);
        if let Some(earlier) = self.signed_statements.insert(scope, statement)
            && earlier != statement
            && !facts.is_unaware_of_erasure()
        {
            let message = format!("signed {earlier:?} and later {statement:?}");
            self.add_violation(ViolationKind::ConflictingSignatures, machine, message);
        }
        if matches!(
            statement,
            SignedStatement::Suspect(_) | SignedStatement::Checkpoint(_)
        ) {
            return Release::First;
        }
        if let Some(problem) = self.find_rule_violation(machine, &statement) {
            let message = format!("signed {statement:?}, {problem}");
            self.add_violation(ViolationKind::ConflictingSignatures, machine, message);
        }
        self.record_vote(machine, &statement, now)
    }

    /// Checks that a leader proposes one block per slot, although a proposal precedes its sync.
    pub fn check_proposal(&mut self, machine: NodeId, block: BlockRef) {
        let facts = &mut self.machines[machine];
        let earlier = facts.proposals.insert(block.get_slot(), block.digest);
        if !facts.is_byzantine && earlier.is_some_and(|digest| digest != block.digest) {
            let message = format!("proposed {block:?} after another block for that slot");
            self.add_violation(ViolationKind::ConflictingSignatures, machine, message);
        }
    }

    /// Checks P7 for a signed message that ordering sends: the WAL must have released it before.
    pub fn check_resend(&mut self, machine: NodeId, statement: &SignedStatement) {
        if let SignedStatement::Suspect(suspect) = statement {
            let views = &mut self.machines[machine].suspected_views;
            views.insert(suspect.statement.0);
        }
        let statements = &self.machines[machine].statements;
        if statements.get(&statement.get_kind_and_position()) != Some(statement) {
            let message = format!("sent {statement:?}, which the WAL stage has not released");
            self.add_violation(ViolationKind::SignatureBeforeSync, machine, message);
        }
    }

    /// Checks the rules from which agreement follows. A broken rule rarely leads to a fork within
    /// one run, so waiting for the fork would miss it.
    fn find_rule_violation(
        &self,
        machine: NodeId,
        statement: &SignedStatement,
    ) -> Option<&'static str> {
        let facts = &self.machines[machine];
        let (_, (view, _)) = statement.get_kind_and_position();
        if facts.get_fence() >= Some(View(view)) {
            return Some("in a view in which it knows that it may have forgotten signatures");
        }
        let has_timed_out = facts.last_votes.timeout_view >= Some(View(view));
        match statement {
            SignedStatement::ViewReport(report) => self.check_report(facts, report.statement),
            _ if has_timed_out => Some("after its timeout in that view"),
            SignedStatement::Timeout(vote) => self.check_timeout(facts, vote.statement),
            _ if facts.last_votes.report_view >= Some(View(view)) => {
                Some("after its report of that view")
            }
            SignedStatement::FastVote(vote) => self.check_fast_vote(facts, vote.statement.0),
            SignedStatement::Prepare(vote) => self.check_prepare(facts, vote.statement.0),
            SignedStatement::Commit(vote) => self.check_commit(vote.statement.0),
            _ => None,
        }
    }

    fn check_prepare(&self, facts: &MachineFacts, block: BlockRef) -> Option<&'static str> {
        // A leader that crashed before sending a recorded proposal repeats only its vote for it.
        self.proposed_blocks.get(&block.digest)?;
        let mut earlier_commits = self
            .committed_blocks
            .range((block.height.get_epoch(), View(0))..get_view_key(block));
        let committed = earlier_commits.next_back().map(|(_, committed)| committed);
        if committed.is_some_and(|committed| !self.is_descendant(block, committed)) {
            return Some("which does not extend a block committed in an earlier view");
        }
        let last_vote = facts
            .last_votes
            .prepare
            .filter(|last| last.view == block.view)?;
        let mut ancestors = self.list_ancestors(block).take_while(|ancestor| {
            ancestor.view == block.view && ancestor.height >= last_vote.height
        });
        let is_anchored = ancestors.any(|ancestor| {
            ancestor == last_vote
                || self.prepare_votes.has_quorum(ancestor.digest)
                || self.commit_votes.has_quorum(ancestor.digest)
                || self.fast_votes.has_quorum(ancestor.digest)
        });
        (!is_anchored).then_some("which follows neither its last vote nor a higher certificate")
    }

    /// A commit quorum is an anchor for prepares only because of this rule.
    fn check_commit(&self, block: BlockRef) -> Option<&'static str> {
        let is_certified = self.prepare_votes.has_quorum(block.digest)
            || self
                .certified_blocks
                .get(&get_view_key(block))
                .is_some_and(|&certified| self.is_descendant(certified, &block));
        (!is_certified).then_some("although neither it nor a descendant in its view has q prepares")
    }

    /// A fast quorum is an anchor for prepares only because of the first rule.
    fn check_fast_vote(&self, facts: &MachineFacts, block: BlockRef) -> Option<&'static str> {
        self.proposed_blocks.get(&block.digest)?;
        let last_vote = facts
            .last_votes
            .prepare
            .filter(|last| last.view == block.view);
        // An erasure may restore a record with an older prepare.
        let may_lack_vote = facts.erased_position.is_some();
        if !last_vote.map_or(may_lack_vote, |last| self.is_descendant(last, &block)) {
            return Some("which its last prepare vote does not extend");
        }
        let mut ancestors = self
            .list_ancestors(block)
            .skip(1)
            .take_while(|ancestor| ancestor.view == block.view);
        (!ancestors.any(|ancestor| self.prepare_votes.has_quorum(ancestor.digest)))
            .then_some("which extends no certificate of its view")
    }

    /// A report must cover all that a timeout must, and the last fast vote. After a known loss of the
    /// record, it must still cover every fast vote that has committed its block.
    fn check_report(&self, facts: &MachineFacts, report: ViewReport) -> Option<&'static str> {
        let (view, high_slot) = (report.view, report.high_block.get_slot());
        let range = (FastVote::DOMAIN, (high_slot.view.0, high_slot.height.0 + 1))
            ..=(FastVote::DOMAIN, (u64::MAX, u64::MAX));
        let mut required_blocks =
            facts
                .statements
                .range(range)
                .filter_map(|(_, statement)| match statement {
                    SignedStatement::FastVote(vote) => Some(vote.statement.0).filter(|block| {
                        facts.last_votes.fast_vote == Some(*block)
                            || self.fast_votes.has_quorum(block.digest)
                                && !facts.is_unaware_of_erasure()
                    }),
                    _ => None,
                });
        let last_block = self
            .proposed_blocks
            .get(&report.last_digest)
            .map(|block| block.get_ref())
            .or(Some(report.high_block).filter(|block| block.digest == report.last_digest));
        let is_omitted = |block: BlockRef| {
            let is_excluded =
                block.view == high_slot.view && !self.is_descendant(block, &report.high_block);
            !is_excluded && last_block.is_some_and(|last| !self.is_descendant(last, &block))
        };
        match required_blocks.any(is_omitted) {
            true => Some("which omits a fast vote"),
            false => self.check_timeout(facts, Timeout { view, high_slot }),
        }
    }

    /// A timeout must name the replica's last commit vote. After a known loss of the record, it must
    /// still name every committed block that the replica has voted for.
    fn check_timeout(&self, facts: &MachineFacts, timeout: Timeout) -> Option<&'static str> {
        let range = (Commit::DOMAIN, (0, 0))..=(Commit::DOMAIN, (u64::MAX, u64::MAX));
        let mut commit_votes = facts.statements.range(range).rev();
        let committed_slot = commit_votes.find_map(|(_, statement)| match statement {
            SignedStatement::Commit(vote)
                if self.commit_votes.has_quorum(vote.statement.0.digest) =>
            {
                Some(vote.statement.0.get_slot())
            }
            _ => None,
        });
        let committed_slot: Option<Slot> =
            committed_slot.filter(|_| !facts.is_unaware_of_erasure());
        (Some(timeout.high_slot) < committed_slot.max(facts.last_votes.commit_slot))
            .then_some("which names a lower certificate than it has voted to commit")
    }

    fn record_vote(
        &mut self,
        machine: NodeId,
        statement: &SignedStatement,
        now: Duration,
    ) -> Release {
        let facts = &mut self.machines[machine];
        let (_, mut position) = statement.get_kind_and_position();
        let view = View(position.0);
        let mut release = Release::First;
        match statement {
            SignedStatement::Prepare(vote) => facts.last_votes.prepare = Some(vote.statement.0),
            SignedStatement::Commit(vote) => {
                facts.last_votes.commit_slot = Some(vote.statement.0.get_slot());
                facts.last_commit_time = now;
                facts.is_claim_overtaken = false;
                if facts
                    .erased_position
                    .take_if(|erased| position > *erased)
                    .is_some()
                {
                    release = Release::AboveErased;
                }
            }
            SignedStatement::FastVote(vote) => facts.last_votes.fast_vote = Some(vote.statement.0),
            SignedStatement::ViewReport(_) => {
                facts.last_votes.report_view = Some(view);
                position = (view.0, u64::MAX);
            }
            _ => {
                facts.last_votes.timeout_view = Some(view);
                position = (view.0, u64::MAX);
            }
        }
        facts.highest_position = facts.highest_position.max(Some(position));
        if view > self.highest_view && facts.epoch == self.newest_committee.get_epoch() {
            self.highest_view = view;
            release = match release {
                Release::First => Release::FirstInView,
                other => other,
            };
        }
        release
    }
}
