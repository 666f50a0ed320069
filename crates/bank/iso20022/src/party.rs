//! Reads the debited and the credited side of a payment.

use heronfield_formats::text::Quoted;
use heronfield_protocol::{AccountId, BankId, BankName, Bic, Currency};

use super::conditions::Condition;
use super::directory::OwnerClaim;
use super::fields::Fields;
use super::origin::AgentKey;
use super::{IsoError, SCHEME_NAME, is_not_provided};

/// The clearing system code of United States routing numbers.
pub(super) const ROUTING_NUMBER_SYSTEM: &str = "USABA";
const ROUTING_NUMBER_LENGTH: usize = 9;

/// The elements that name one side. The banks that settle are adjacent in the payment chain.
pub(super) struct PartyElements {
    /// In order of precedence. `GrpHdr` can have the first.
    agents: &'static [&'static str],
    accounts: [&'static str; 2],
    /// The banks through which the money must pass on its way to the accounts.
    intermediaries: &'static [&'static str],
}

pub(super) const PAYER_ELEMENTS: PartyElements = PartyElements {
    agents: &["InstgAgt", "DbtrAgt", "Dbtr"],
    accounts: ["DbtrAgtAcct", "DbtrAcct"],
    intermediaries: &[],
};

pub(super) const PAYEE_ELEMENTS: PartyElements = PartyElements {
    agents: &["InstdAgt", "IntrmyAgt1", "CdtrAgt", "Cdtr"],
    accounts: ["CdtrAgtAcct", "CdtrAcct"],
    intermediaries: &[
        "IntrmyAgt1",
        "IntrmyAgt2",
        "IntrmyAgt3",
        "IntrmyAgt1Acct",
        "IntrmyAgt2Acct",
        "IntrmyAgt3Acct",
    ],
};

/// One side of a payment.
#[derive(Debug)]
pub struct Party {
    pub(super) agent: Agent,
    /// The account that the message names instead of the bank's settlement account.
    pub ledger_account: Option<AccountId>,
    /// `CdtrAgt`, if it keeps `ledger_account` and the payment is sent to `InstdAgt`.
    pub(super) servicing_agent: Option<Box<Agent>>,
}

impl Party {
    /// Returns the directory keys that are needed to resolve and check this side.
    pub(super) fn list_names(&self) -> impl Iterator<Item = BankName> {
        self.agent.list_names().chain(
            self.servicing_agent
                .iter()
                .flat_map(|agent| agent.list_names()),
        )
    }

    /// Returns `ledger_account` without an owner, and with each owner that this side states.
    pub(super) fn list_owner_claims(&self) -> impl Iterator<Item = OwnerClaim> {
        self.ledger_account.into_iter().flat_map(|account_id| {
            let owners = self.list_names().map(Some).chain([None]);
            owners.map(move |owner| (account_id, owner))
        })
    }
}

/// The identifiers of a financial institution that the directory can resolve.
#[derive(Debug, Default)]
pub(super) struct Agent {
    pub(super) bic: Option<Bic>,
    /// A `MmbId` without a `ClrSysId`, or with that of this ledger.
    pub(super) member_id: Option<BankId>,
    /// Whether `ClrSysId` states that `member_id` belongs to this ledger.
    pub(super) has_ledger_scheme: bool,
    /// It is a member id only in a network that numbers its members so.
    pub(super) routing_number: Option<BankId>,
    /// Identifies the agent even if it is no member.
    pub(super) key: Option<AgentKey>,
}

impl Agent {
    /// Returns the directory keys in order of precedence.
    pub(super) fn list_names(&self) -> impl Iterator<Item = BankName> + use<> {
        let bank_id = self.member_id.or(self.routing_number);
        self.bic
            .map(BankName::Bic)
            .into_iter()
            .chain(bank_id.map(BankName::Id))
    }
}

impl PartyElements {
    /// Reads the party, and appends to `conditions` if it is ambiguous.
    pub(super) fn read_party(
        &self,
        fields: Fields,
        header: Fields,
        currency: Currency,
        conditions: &mut Vec<Condition>,
    ) -> Result<Party, IsoError> {
        let ledger_account = self.read_ledger_account(fields, currency, conditions)?;
        let (source, name) = self
            .agents
            .iter()
            .flat_map(|&name| [(fields, name), (header, name)])
            .find(|(source, name)| source.block.has_descendant(name))
            .unwrap_or((fields, self.agents[0]));
        let (agent, agent_error) = read_agent(source, name)?;
        // A ledger account needs no agent, but one that is named must be comparable with its owner.
        let is_checked = |source, name| ledger_account.is_none() || names_institution(source, name);
        conditions.extend(
            agent_error
                .filter(|_| is_checked(source, name))
                .map(Condition::from),
        );
        let mut servicing_agent = None;
        if let Some(account_id) = ledger_account {
            let intermediary = self
                .intermediaries
                .iter()
                .find(|name| fields.block.has_descendant(name));
            conditions.extend(intermediary.map(|name| {
                format!("crediting ledger account {account_id} would bypass {name}").into()
            }));
            // `CdtrAgtAcct` is the creditor agent's own account, which `InstdAgt` may keep.
            if name == "InstdAgt"
                && fields.find_ledger_account("CdtrAcct")?.is_some()
                && names_institution(fields, "CdtrAgt")
            {
                let (agent, error) = read_agent(fields, "CdtrAgt")?;
                conditions.extend(error.map(Condition::from));
                servicing_agent = Some(Box::new(agent));
            }
        }
        Ok(Party {
            agent,
            ledger_account,
            servicing_agent,
        })
    }

    fn read_ledger_account(
        &self,
        fields: Fields,
        currency: Currency,
        conditions: &mut Vec<Condition>,
    ) -> Result<Option<AccountId>, IsoError> {
        let mut first_id = None;
        for name in self.accounts {
            let Some(account_id) = fields.find_ledger_account(name)? else {
                continue;
            };
            if *first_id.get_or_insert(account_id) != account_id {
                conditions.push(
                    format!(
                        "{} and {name} name different ledger accounts",
                        self.accounts[0]
                    )
                    .into(),
                );
            }
            if let Some(code) = fields.find_child(name, "Ccy")?
                && code.parse().ok() != Some(currency)
            {
                conditions.push(
                    format!(
                        "{name}/Ccy {} is not the payment's currency {currency}",
                        Quoted(code)
                    )
                    .into(),
                );
            }
        }
        Ok(first_id)
    }
}

/// A `MmbId` without a `ClrSysId` belongs to the message's `ClrSys`. If that is a public system, the
/// payee's number is a member id only if the sender names itself by its member id too.
pub(super) fn find_foreign_member_id(
    header: Fields,
    payer: &Party,
    payee: &Party,
) -> Result<Option<String>, IsoError> {
    let is_unverified = payee.ledger_account.is_none()
        && matches!(
            payee.agent,
            Agent {
                bic: None,
                member_id: Some(_),
                has_ledger_scheme: false,
                ..
            }
        )
        && payer.agent.member_id.is_none();
    let system = header
        .find_text("SttlmInf/ClrSys/Cd")?
        .filter(|_| is_unverified);
    Ok(system.map(|code| {
        format!(
            "the credited MmbId may belong to ClrSys {}; expected ClrSysId {SCHEME_NAME}",
            Quoted(code)
        )
    }))
}

/// Returns whether the element `name` has a financial institution other than `NOTPROVIDED`.
fn names_institution(fields: Fields, name: &str) -> bool {
    fields
        .block
        .list_descendants(name)
        .any(|(path, value)| path.starts_with("FinInstnId/") && !is_not_provided(value))
}

/// Reads the first of the elements `names` that has a financial institution in one of `sources`.
pub(super) fn find_agent(sources: &[Fields], names: &[&str]) -> Result<Option<Agent>, IsoError> {
    let mut elements = names
        .iter()
        .flat_map(|name| sources.iter().map(move |source| (*source, *name)));
    elements
        .find(|&(source, name)| names_institution(source, name))
        .map(|(source, name)| Ok(read_agent(source, name)?.0))
        .transpose()
}

/// Also returns why the element `name` cannot identify a member, whatever the directory holds.
fn read_agent(fields: Fields, name: &str) -> Result<(Agent, Option<String>), IsoError> {
    let current_bic = fields.find_child(name, "FinInstnId/BICFI")?;
    let legacy_bic = fields.find_child(name, "FinInstnId/BIC")?;
    let bic = current_bic.or(legacy_bic);
    let system = fields
        .find_child(name, "FinInstnId/ClrSysMmbId/ClrSysId/Cd")?
        .or(fields.find_child(name, "FinInstnId/ClrSysMmbId/ClrSysId/Prtry")?);
    let is_system = |code| system.is_some_and(|system| system.eq_ignore_ascii_case(code));
    let number = fields.find_child(name, "FinInstnId/ClrSysMmbId/MmbId")?;
    // No bank has the highest id, so a malformed number resolves to no member.
    let parse_number = |text: &str| BankId(text.parse().unwrap_or(u32::MAX));
    let parsed_bic: Option<Bic> = bic.and_then(|text| text.parse().ok());
    let agent = Agent {
        bic: parsed_bic,
        key: match parsed_bic {
            Some(bic) => Some(AgentKey::hash_bic(bic)),
            None => {
                number.map(|text| AgentKey::hash_identifier(false, text.trim_start_matches('0')))
            }
        },
        member_id: number
            .filter(|_| system.is_none() || is_system(SCHEME_NAME))
            .map(parse_number),
        has_ledger_scheme: is_system(SCHEME_NAME),
        routing_number: number
            .filter(|text| is_system(ROUTING_NUMBER_SYSTEM) && text.len() == ROUTING_NUMBER_LENGTH)
            .map(parse_number),
    };
    let error = match (bic, system) {
        _ if legacy_bic.is_some() && legacy_bic != bic => {
            Some(format!("{name} has a BICFI and a different BIC"))
        }
        (Some(text), _) if agent.bic.is_none() => {
            Some(format!("{name} has the malformed BIC {}", Quoted(text)))
        }
        _ if agent.list_names().next().is_some() => None,
        (_, Some(system)) => Some(format!(
            "{name} has a MmbId of clearing system {}; expected BICFI or a member id",
            Quoted(system)
        )),
        (_, None) => Some(format!("{name} has neither BICFI nor ClrSysMmbId/MmbId")),
    };
    Ok((agent, error))
}
