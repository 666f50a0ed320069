//! The parties and the remittance information of a payment, as JSON has them.

use heronfield_protocol::{Amount, Currency};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{DetailsError, PaymentDetails};
use crate::element::Element;
use crate::grammar::{Leftovers, conform_element};

macro_rules! define_record {
    ($(#[$documentation:meta])* $name:ident {
        $($(#[$field_documentation:meta])* $field:ident: Option<$value:ident>,)*
        ;
        $($(#[$list_documentation:meta])* $list:ident: Vec<String>,)*
    }) => {
        $(#[$documentation])*
        #[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize, Serialize, ToSchema)]
        #[serde(deny_unknown_fields)]
        pub struct $name {
            $(
                $(#[$field_documentation])*
                #[serde(default, skip_serializing_if = "Option::is_none")]
                #[schema(nullable = false)]
                pub $field: Option<$value>,
            )*
            $(
                $(#[$list_documentation])*
                #[serde(default, skip_serializing_if = "Vec::is_empty")]
                pub $list: Vec<String>,
            )*
        }
    };
}

define_record! {
    /// The main elements of a payment's details, as its sender states them. The inbox has all elements.
    DetailsSummary {
        /// The payer's reference, `EndToEndId`. At most 35 characters.
        end_to_end_id: Option<String>,
        /// The payer.
        debtor: Option<PartySummary>,
        /// The payee.
        creditor: Option<PartySummary>,
        /// The party for whom the payer pays. It has no account and no agent.
        ultimate_debtor: Option<PartySummary>,
        /// The party for whom the payee receives. It has no account and no agent.
        ultimate_creditor: Option<PartySummary>,
        /// An ISO 20022 purpose code, such as `SALA`.
        purpose: Option<String>,
        ;
        /// Free text for the payee, in lines of at most 140 characters.
        remittance_information: Vec<String>,
        /// The payee's structured references, each of at most 35 characters.
        creditor_references: Vec<String>,
    }
}

define_record! {
    /// A customer, or in a pacs.009 a financial institution.
    PartySummary {
        /// At most 140 characters.
        name: Option<String>,
        /// The party's own BIC.
        bic: Option<String>,
        /// Its account, without spaces.
        iban: Option<String>,
        /// Its account, if that has no IBAN. At most 34 characters.
        account: Option<String>,
        /// The BIC of the bank that keeps the account.
        agent_bic: Option<String>,
        /// The clearing system member id of that bank.
        agent_member_id: Option<String>,
        /// The town of the postal address.
        town: Option<String>,
        /// The country of the postal address, as an ISO 3166 code.
        country: Option<String>,
        ;
        /// The rest of the postal address, in up to 7 lines of at most 70 characters.
        address_lines: Vec<String>,
    }
}

/// The names of a party, of its account and of its agent.
type Role = [&'static str; 3];

const DEBTOR: Role = ["Dbtr", "DbtrAcct", "DbtrAgt"];
const CREDITOR: Role = ["Cdtr", "CdtrAcct", "CdtrAgt"];
const ULTIMATE_DEBTOR: Role = ["UltmtDbtr", "UltmtDbtrAcct", "UltmtDbtrAgt"];
const ULTIMATE_CREDITOR: Role = ["UltmtCdtr", "UltmtCdtrAcct", "UltmtCdtrAgt"];
/// The children of `PstlAdr` that have no field of their own.
const ADDRESS_LINE_NAMES: [&str; 11] = [
    "Dept",
    "SubDept",
    "StrtNm",
    "BldgNb",
    "BldgNm",
    "Flr",
    "PstBx",
    "Room",
    "PstCd",
    "CtrySubDvsn",
    "AdrLine",
];

fn find_first_text(parent: Option<&Element>, paths: &[&str]) -> Option<String> {
    paths
        .iter()
        .find_map(|path| parent?.find_text(path))
        .map(str::to_owned)
}

fn build_optional(path: &'static str, text: &Option<String>) -> Option<Element> {
    text.as_ref().map(|text| Element::from_text(path, text))
}

/// Builds `path` around `children`, unless there are none.
fn build_group(
    path: &'static str,
    children: impl IntoIterator<Item = Option<Element>>,
) -> Option<Element> {
    let children = Vec::from_iter(children.into_iter().flatten());
    (!children.is_empty()).then(|| Element::from_children(path, children))
}

impl PartySummary {
    fn read_role(transaction: &Element, role: Role) -> Option<Self> {
        let [party, account, agent] = role.map(|name| transaction.find_element(name));
        let party = party.map(|party| party.find_element("FinInstnId").unwrap_or(party));
        let agent = agent.and_then(|agent| agent.find_element("FinInstnId"));
        let address = party.and_then(|party| party.find_element("PstlAdr"));
        let lines = address.iter().flat_map(|address| &address.children);
        let summary = Self {
            name: find_first_text(party, &["Nm"]),
            bic: find_first_text(
                party,
                &["BICFI", "BIC", "Id/OrgId/AnyBIC", "Id/OrgId/BICOrBEI"],
            ),
            iban: find_first_text(account, &["Id/IBAN"]),
            account: find_first_text(account, &["Id/Othr/Id"]),
            agent_bic: find_first_text(agent, &["BICFI", "BIC"]),
            agent_member_id: find_first_text(agent, &["ClrSysMmbId/MmbId"]),
            town: find_first_text(address, &["TwnNm"]),
            country: find_first_text(address, &["Ctry"]),
            address_lines: lines
                .filter(|line| ADDRESS_LINE_NAMES.contains(&&*line.name))
                .map(|line| line.text.clone())
                .collect(),
        };
        (summary != Self::default()).then_some(summary)
    }

    fn build_elements(&self, [party_name, account_name, agent_name]: Role) -> [Option<Element>; 3] {
        let lines = self
            .address_lines
            .iter()
            .map(|line| Some(Element::from_text("AdrLine", line)));
        let address = [
            build_optional("TwnNm", &self.town),
            build_optional("Ctry", &self.country),
        ];
        let party = [
            build_optional("Nm", &self.name),
            build_group("PstlAdr", address.into_iter().chain(lines)),
            build_optional("Id/OrgId/AnyBIC", &self.bic),
        ];
        let account = [
            build_optional("IBAN", &self.iban),
            build_optional("Othr/Id", &self.account),
        ];
        let agent = [
            build_optional("BICFI", &self.agent_bic),
            build_optional("ClrSysMmbId/MmbId", &self.agent_member_id),
        ];
        [
            build_group(party_name, party),
            build_group(account_name, [build_group("Id", account)]),
            build_group(agent_name, [build_group("FinInstnId", agent)]),
        ]
    }
}

impl PaymentDetails {
    /// Returns the main elements. Those of a return, a recall or its refusal are only in the inbox.
    pub fn to_summary(&self) -> DetailsSummary {
        let transaction = &self.transaction;
        let remittance = |name| {
            let parents = transaction.list_children("RmtInf");
            parents.flat_map(move |parent| parent.list_children(name))
        };
        DetailsSummary {
            end_to_end_id: find_first_text(Some(transaction), &["PmtId/EndToEndId"]),
            debtor: PartySummary::read_role(transaction, DEBTOR),
            creditor: PartySummary::read_role(transaction, CREDITOR),
            ultimate_debtor: PartySummary::read_role(transaction, ULTIMATE_DEBTOR),
            ultimate_creditor: PartySummary::read_role(transaction, ULTIMATE_CREDITOR),
            purpose: find_first_text(Some(transaction), &["Purp/Cd", "Purp/Prtry"]),
            remittance_information: remittance("Ustrd").map(|line| line.text.clone()).collect(),
            creditor_references: remittance("Strd")
                .filter_map(|entry| find_first_text(Some(entry), &["CdtrRefInf/Ref"]))
                .collect(),
        }
    }

    /// Builds the details of a pacs.008. Fails if its schema does not allow a value.
    pub fn from_summary(summary: &DetailsSummary) -> Result<Self, DetailsError> {
        let roles = [
            (&summary.debtor, DEBTOR),
            (&summary.creditor, CREDITOR),
            (&summary.ultimate_debtor, ULTIMATE_DEBTOR),
            (&summary.ultimate_creditor, ULTIMATE_CREDITOR),
        ];
        let parties = roles
            .into_iter()
            .filter_map(|(party, role)| Some(party.as_ref()?.build_elements(role)));
        let lines = summary
            .remittance_information
            .iter()
            .map(|line| Element::from_text("Ustrd", line));
        let references = summary
            .creditor_references
            .iter()
            .map(|text| Element::from_text("Strd/CdtrRefInf/Ref", text));
        let others = [
            build_optional("PmtId/EndToEndId", &summary.end_to_end_id),
            build_optional("Purp/Cd", &summary.purpose),
            build_group("RmtInf", lines.chain(references).map(Some)),
        ];
        let transaction =
            Element::from_children("CdtTrfTxInf", parties.flatten().chain(others).flatten());
        let mut completed = transaction.clone();
        completed
            .children
            .extend(super::list_required_children(true));
        completed.replace_amount("IntrBkSttlmAmt", Amount(0), Currency::EUR);
        let mut leftovers = Leftovers::new();
        conform_element(&completed, "CreditTransferTransaction39", &mut leftovers);
        let mut leaves = Vec::new();
        transaction.collect_leaves(&transaction.name, &mut leaves);
        leaves.retain(|(_, value)| {
            value.contains(|character: char| {
                character.is_control() || matches!(character, '\u{fffe}' | '\u{ffff}')
            })
        });
        if let Some((path, value)) = leftovers.into_iter().chain(leaves).next() {
            return Err(DetailsError::InvalidValue { path, value });
        }
        Ok(Self {
            message_name: "pacs.008.001.08".into(),
            header: Element::from_children("GrpHdr", []),
            transaction,
        })
    }
}
