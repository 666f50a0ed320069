//! Everything that has been sent, which the faulty replicas may reuse.

use std::collections::BTreeMap;

use arbitrary::Arbitrary;
use heronfield_protocol::view_start::{ReportMessage, ViewStart};
use heronfield_protocol::{Block, PeerMessage, Request, TimeoutCertificate, encode_value};

/// Counts back from the newest item of a list. Half of the values select one of the newest two.
#[derive(Arbitrary, Clone, Copy, Debug)]
pub struct Age(u8);

impl Age {
    pub fn select_item<T>(self, items: &[T]) -> Option<&T> {
        let age = self.0.checked_sub(128).unwrap_or(self.0 % 2);
        items
            .iter()
            .nth_back(usize::from(age).checked_rem(items.len())?)
    }
}

#[derive(Default)]
pub struct TrafficLog {
    /// By the first byte of their encoding.
    messages: BTreeMap<u8, Vec<PeerMessage>>,
    pub blocks: Vec<Block>,
    pub requests: Vec<Request>,
    pub view_proofs: Vec<TimeoutCertificate>,
    pub view_starts: Vec<ViewStart>,
    pub reports: Vec<ReportMessage>,
}

impl TrafficLog {
    /// Adds `message`, and returns its kind.
    pub fn record_message(&mut self, message: &PeerMessage) -> u8 {
        match message {
            PeerMessage::Proposal(proposal) if !self.blocks.contains(&proposal.block) => {
                self.blocks.push(proposal.block.clone());
                self.view_starts.extend(proposal.view_start.clone());
            }
            PeerMessage::NewView(proof) if !self.view_proofs.contains(proof) => {
                self.view_proofs.push((**proof).clone())
            }
            PeerMessage::Report(report) if !self.reports.contains(report) => {
                self.reports.push((**report).clone())
            }
            _ => {}
        }
        let kind = encode_value(message)[0];
        self.messages.entry(kind).or_default().push(message.clone());
        kind
    }

    /// Selects the kind first, so that heartbeats do not displace the rare messages.
    pub fn select_message(&self, kind_selector: u8, age: Age) -> Option<&PeerMessage> {
        let kind_index = usize::from(kind_selector).checked_rem(self.messages.len())?;
        age.select_item(self.messages.values().nth(kind_index)?)
    }
}
