//! The directory entries with which the inbox names banks, and checks the agents that a sender states.

use std::collections::BTreeSet;

use heronfield_client::{Client, ClientError};
use heronfield_protocol::{BankId, BankName, Record};

use crate::directory::BankDirectory;
use crate::element::Element;
use crate::incoming::LOOKUP_CURRENCY;
use crate::party::ROUTING_NUMBER_SYSTEM;
use crate::record_content::RecordContent;
use crate::{LedgerCache, SCHEME_NAME};

pub(super) const SETTLING_AGENTS: [&str; 2] = ["InstgAgt", "InstdAgt"];

pub(super) struct Members(pub(super) BankDirectory);

fn find_bic_text(agent: &Element) -> Option<&str> {
    agent
        .find_text("FinInstnId/BICFI")
        .or(agent.find_text("FinInstnId/BIC"))
}

impl Members {
    pub(super) async fn read_members(
        client: &Client,
        cache: &LedgerCache,
        records: &[(u64, Record<'_>)],
        contents: &[RecordContent],
    ) -> Result<Self, ClientError> {
        let bank_ids = records.iter().flat_map(|(_, record)| record.list_parties());
        let details = contents.iter().filter_map(RecordContent::get_details);
        let bics = details
            .flat_map(|details| [&details.header, &details.transaction])
            .flat_map(|parent| SETTLING_AGENTS.map(|name| parent.find_element(name)))
            .filter_map(|agent| find_bic_text(agent?)?.parse().ok());
        let names = bank_ids.map(BankName::Id).chain(bics.map(BankName::Bic));
        let keys = names.map(|name| (name, LOOKUP_CURRENCY)).collect();
        cache
            .directory
            .read_entries(client, keys, BTreeSet::new())
            .await
            .map(Self)
    }

    /// Builds the agent at `path` that names `bank_id` by its member id, and by its BIC if it lists one.
    pub(super) fn build_agent(&self, path: &'static str, bank_id: BankId) -> Element {
        let entry = self.0.find_entry(BankName::Id(bank_id), LOOKUP_CURRENCY);
        Element::from_member(path, bank_id, entry.and_then(|entry| entry.bic))
    }

    /// Returns whether `agent` has an identifier of `bank_id`, and none of another bank.
    pub(super) fn names_member(&self, agent: &Element, bank_id: BankId) -> bool {
        let find_owner = |text: &str| {
            Some(
                self.0
                    .find_entry(BankName::Bic(text.parse().ok()?), LOOKUP_CURRENCY)?
                    .bank_id,
            )
        };
        let by_bic = find_bic_text(agent).map(|text| find_owner(text) == Some(bank_id));
        let by_number = agent
            .find_element("FinInstnId/ClrSysMmbId")
            .and_then(|member| {
                let is_equal = member.find_text("MmbId")?.parse() == Ok(bank_id.0);
                match member
                    .find_text("ClrSysId/Cd")
                    .or(member.find_text("ClrSysId/Prtry"))
                {
                    None | Some(SCHEME_NAME) => Some(is_equal),
                    Some(ROUTING_NUMBER_SYSTEM) => is_equal.then_some(true),
                    Some(_) => None,
                }
            });
        by_bic.or(by_number).is_some() && by_bic != Some(false) && by_number != Some(false)
    }
}
