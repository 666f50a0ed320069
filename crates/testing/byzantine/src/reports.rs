//! False reports of fast votes, and view starts that drop reported blocks.

use std::collections::BTreeMap;

use heronfield_protocol::view_start::{
    ChainReport, FastChain, MAX_FAST_CHAIN_LENGTH, ReportMessage, ViewStart,
};
use heronfield_protocol::{
    Certificate, Digest, PeerMessage, Prepare, ReplicaIndex, View, ViewReport,
};
use rand::{Rng, RngExt};

use super::forks::ForkKind;
use super::{ByzantineReplica, Signer};

/// [`super::ByzantineBehavior::ForkReports`] starts a branch at a multiple of this height.
const FORK_HEIGHT_STRIDE: u64 = 8;

impl Signer {
    /// Returns a report of `view` without fast votes.
    pub(super) fn sign_empty_report(
        &self,
        view: View,
        high_certificate: Certificate<Prepare>,
    ) -> ReportMessage {
        let high_block = high_certificate.statement.0;
        ReportMessage {
            chain_report: ChainReport {
                report: self.sign_statement(ViewReport {
                    view,
                    high_block,
                    last_digest: high_block.digest,
                }),
                chain: FastChain::default(),
            },
            high_certificate,
        }
    }

    /// Omits the fast votes, and in every second view also names the genesis certificate.
    pub(super) fn understate_report(&self, message: ReportMessage) -> PeerMessage {
        let view = message.chain_report.report.statement.view;
        let certificate = match view.0.is_multiple_of(2) {
            true => Certificate::for_genesis(&self.committee),
            false => message.high_certificate,
        };
        PeerMessage::Report(Box::new(self.sign_empty_report(view, certificate)))
    }

    /// Appends blocks that do not exist. Only the leader's own chain is valid without a prepare vote.
    pub(super) fn overstate_report(&self, mut message: Box<ReportMessage>) -> PeerMessage {
        if self
            .committee
            .get_leader(message.high_certificate.get_slot().view)
            == self.index
        {
            let digests = &mut message.chain_report.chain.contents_digests;
            digests.resize(MAX_FAST_CHAIN_LENGTH, Digest::default());
            self.sign_chain(&mut message.chain_report);
        }
        PeerMessage::Report(message)
    }

    /// Makes `report` name the last block of `chain`.
    pub(super) fn sign_chain(&self, ChainReport { report, chain }: &mut ChainReport) {
        report.statement.last_digest = chain.get_last_block(report.statement.high_block).digest;
        *report = self.sign_statement(report.statement);
    }
}

/// The state of [`super::ByzantineBehavior::SelectReports`].
#[derive(Debug, Default)]
pub(super) struct ReportSelection {
    has_sent_invalid_start: bool,
    latest_reports: BTreeMap<ReplicaIndex, ReportMessage>,
    /// What all peers get instead of the latest honest start.
    start: Option<ViewStart>,
}

impl ReportSelection {
    pub(super) fn record_report(&mut self, sender: ReplicaIndex, message: &ReportMessage) {
        self.latest_reports.insert(sender, message.clone());
    }

    /// Returns a start from the q lowest reports. Half of the results are also made invalid, and at least one
    /// of the first two.
    fn select_reports(
        &mut self,
        honest: &ViewStart,
        signer: &Signer,
        random: &mut impl Rng,
    ) -> ViewStart {
        let (view, committee) = (View(honest.view.0.saturating_sub(1)), &signer.committee);
        let own_report = signer.sign_empty_report(view, Certificate::for_genesis(committee));
        self.record_report(signer.index, &own_report);
        let mut messages = Vec::from_iter(
            self.latest_reports
                .values()
                .filter(|message| message.chain_report.report.statement.view == view),
        );
        messages.sort_by_key(|message| {
            let ChainReport { report, chain } = &message.chain_report;
            chain.get_last_block(report.statement.high_block).get_slot()
        });
        messages.truncate(committee.get_quorum_size());
        let certificates = messages.iter().map(|message| &message.high_certificate);
        let high_certificate = certificates.max_by_key(|certificate| certificate.get_slot());
        let mut reports =
            Vec::from_iter(messages.iter().map(|message| message.chain_report.clone()));
        match random.random_range(0..8) {
            0 => reports.fill(own_report.chain_report),
            1 => reports.retain(|report| report.chain.contents_digests.is_empty()),
            2 => reports
                .iter_mut()
                .for_each(|report| report.chain = FastChain::default()),
            _ => {}
        }
        reports.sort_by_key(|report| report.report.signer);
        let previous = self.start.as_ref();
        self.has_sent_invalid_start |=
            previous.is_some_and(|start| start.verify_signatures(committee).is_err());
        if random.random_bool(0.2) || previous.is_some() && !self.has_sent_invalid_start {
            reports.reverse();
        }
        ViewStart {
            view: honest.view,
            reports,
            high_certificate: high_certificate.unwrap_or(&honest.high_certificate).clone(),
        }
    }
}

impl ByzantineReplica {
    /// Replaces the start of a view that this replica leads, and proposes on the block that follows from it.
    pub(super) fn replace_view_start(&mut self, mut message: PeerMessage) -> PeerMessage {
        let selection = &mut self.report_selection;
        if let PeerMessage::Proposal(proposal) = &mut message
            && let Some(honest) = &proposal.view_start
        {
            if selection
                .start
                .as_ref()
                .is_none_or(|start| start.view != honest.view)
            {
                selection.start =
                    Some(selection.select_reports(honest, &self.signer, &mut self.random));
            }
            proposal.view_start.clone_from(&selection.start);
        }
        match (message, &selection.start) {
            (PeerMessage::Report(report), _) => self.signer.understate_report(*report),
            (message, Some(start)) => {
                let parent = start
                    .derive_blocks(&self.signer.committee)
                    .map_or(start.high_certificate.statement.0, |blocks| blocks.parent);
                self.fork_message(ForkKind::ChildOf(parent), message)
            }
            (message, None) => message,
        }
    }

    /// Gives half of the peers another branch once the view has a certificate, so that both branches get
    /// fast votes.
    pub(super) fn fork_certified_chain(
        &mut self,
        receiver: ReplicaIndex,
        message: PeerMessage,
    ) -> PeerMessage {
        let is_forked = match &message {
            PeerMessage::Proposal(proposal) => {
                proposal.view_start.is_none()
                    && (proposal.block.height.0.is_multiple_of(FORK_HEIGHT_STRIDE)
                        || self
                            .forks
                            .find_replacement(proposal.block.parent_digest)
                            .is_some())
            }
            _ => true,
        };
        let half_peer_count = self.signer.committee.get_replica_count() / 2;
        match is_forked && self.signer.is_among_next_peers(receiver, half_peer_count) {
            true => self.fork_message(ForkKind::Sibling, message),
            false => message,
        }
    }
}
