//! The action of a write, and what it acts on, for feed events and receipts.

use heronfield_protocol::reset::ImposedRestriction;
use heronfield_protocol::{
    AccountAmount, Amount, BankRestriction, Command, GovernanceAction, Restriction, Timestamp,
    WriteEvent,
};
use serde::Serialize;
use utoipa::ToSchema;

use super::permissions::{Limit, RoleName, list_role_names};
use super::values::{AccountNumber, CurrencyCode, Decimal, Id, Time};

macro_rules! define_subject {
    ($($(#[$documentation:meta])* $field:ident: $value:ident $(<$element:ident>)?,)*) => {
        /// What an action concerns, and the values that it sets. Fields that do not apply are absent.
        #[derive(Default, Serialize, ToSchema)]
        pub(super) struct FeedSubject {$(
            $(#[$documentation])*
            #[serde(skip_serializing_if = "Option::is_none")]
            #[schema(nullable = false)]
            $field: Option<$value $(<$element>)?>,
        )*}
    };
}

define_subject! {
    /// The bank or delegate that the operators or a delegate acted on, or that sent any other write.
    bank_id: u32,
    /// For `set_directory_entry`, the settlement account.
    account_id: AccountNumber,
    hold_id: Id,
    /// The queued transfer that the action changes.
    transfer_id: Id,
    is_urgent: bool,
    not_before: Time,
    /// The key that is added or ended, in hexadecimal; for `replace_keys`, the new one.
    public_key: String,
    /// The roles of an added key.
    roles: Vec<RoleName>,
    /// The limit of an added key.
    max_amount: Limit,
    /// The latest time at which a retired key or a delegation ends.
    valid_until: Time,
    /// The credit limit, or the money that `fund` or `defund` moves.
    amount: Decimal,
    currency: CurrencyCode,
    bic: String,
    /// For `set_receiving`: `automatic`, `answer` or `offline`.
    receiving_mode: String,
    account_quota: u32,
    hold_quota: u32,
    is_debit_blocked: bool,
    is_credit_blocked: bool,
    /// Whether the action restricts debits or, for `restriction_lapsed`, ends that.
    is_debit_restricted: bool,
    is_credit_restricted: bool,
    /// For `delegate`: `supervisor`, `controller` or `funder`. `amount` is then a funder's daily limit.
    delegate_role: String,
    /// The controller or funder that has sent the write.
    delegate_id: u32,
}

impl FeedSubject {
    /// Returns the name of the action of `write`, which was executed at `timestamp`, and its subject.
    pub(super) fn describe_write(write: &WriteEvent, timestamp: Timestamp) -> (&'static str, Self) {
        let mut subject = Self {
            bank_id: Some(write.bank_id.0),
            hold_id: write.command.get_hold_id().map(Id),
            ..Self::default()
        };
        if let Some(grant) = write.command.get_key_grant() {
            subject.public_key = Some(grant.new_key.public_key.to_string());
            subject.roles = Some(list_role_names(grant.permissions.roles));
            subject.max_amount = grant.permissions.max_amount.map(Limit::from);
        }
        let mut action = write.command.get_kind().as_str();
        match write.command {
            Command::Govern(ref governance) => {
                subject.bank_id = write.counterparty_id.map(|bank_id| bank_id.0);
                action = subject.describe_governance(governance.action);
            }
            Command::Restrict(restriction) => {
                subject.delegate_id = Some(write.bank_id.0);
                subject.describe_directions(action, restriction);
            }
            Command::Fund(ref funding) | Command::Defund(ref funding) => {
                subject.delegate_id = Some(write.bank_id.0);
                subject.bank_id = write.counterparty_id.map(|bank_id| bank_id.0);
                subject.describe_amount(action, funding.terms);
            }
            Command::OpenAccount {
                account_id,
                currency,
            } => {
                subject.account_id = Some(AccountNumber(account_id));
                subject.currency = Some(CurrencyCode(currency));
            }
            Command::SetAccountBlocks {
                account_id,
                is_debit_blocked,
                is_credit_blocked,
            } => {
                subject.account_id = Some(AccountNumber(account_id));
                subject.is_debit_blocked = Some(is_debit_blocked);
                subject.is_credit_blocked = Some(is_credit_blocked);
            }
            Command::CloseAccount(account_id) => {
                subject.account_id = Some(AccountNumber(account_id))
            }
            Command::RetireKey {
                public_key,
                overlap_us,
            } => {
                subject.public_key = Some(public_key.to_string());
                subject.valid_until = Some(Time(Timestamp(timestamp.0.saturating_add(overlap_us))));
            }
            Command::QueueTransfer(ref queued) => {
                (subject.is_urgent, subject.not_before) =
                    (Some(queued.is_urgent), queued.not_before.map(Time));
            }
            Command::CancelQueued(id) => subject.transfer_id = Some(Id(id)),
            Command::SetUrgent { id, is_urgent } => {
                (subject.transfer_id, subject.is_urgent) = (Some(Id(id)), Some(is_urgent))
            }
            Command::SetEncryptionKey(key) => subject.public_key = Some(key.to_string()),
            Command::SetReceiving(mode) => subject.receiving_mode = Some(mode.as_str().into()),
            Command::CreateHold(_) => subject.hold_id = Some(Id(write.id)),
            Command::Transfer(_)
            | Command::TransferGroup(_)
            | Command::PostHold { .. }
            | Command::PostHoldInCurrency(_)
            | Command::VoidHold(_)
            | Command::OfferPayment(_)
            | Command::AnswerPayment { .. }
            | Command::ReturnPayment(_)
            | Command::SendNotice(_)
            | Command::AddKey(_)
            | Command::AddKeyWithPermissions(_)
            | Command::Marker
            | Command::CancelId
            | Command::Tombstone => {}
        }
        (action, subject)
    }

    /// Returns the name of the action that has the effect of `imposed`, and its subject.
    pub(super) fn describe_restriction(imposed: &ImposedRestriction) -> (&'static str, Self) {
        let mut subject = Self {
            bank_id: Some(imposed.bank_id.0),
            ..Self::default()
        };
        let action = match imposed.restriction {
            Restriction::RevokeKey { public_key } => {
                subject.describe_governance(GovernanceAction::RevokeKey(public_key))
            }
            Restriction::RestrictBank {
                directions,
                is_confirmed,
            } => {
                let name = if is_confirmed {
                    "set_restriction"
                } else {
                    "restrict"
                };
                subject.describe_directions(name, directions)
            }
            Restriction::RevokeAllKeys { .. } => "revoke_all_keys",
            Restriction::SuspendBank { .. } => "suspend_bank",
            Restriction::ReleaseHolds { .. } | Restriction::EndAuthorizations { .. } => {
                "release_holds"
            }
            Restriction::LimitQuotas {
                bank_id,
                account_quota,
                hold_quota,
            } => subject.describe_governance(GovernanceAction::SetQuotas {
                bank_id,
                account_quota,
                hold_quota,
            }),
            Restriction::LimitCredit {
                account_id,
                minor_units,
            } => {
                let amount = Amount(minor_units.cast_signed());
                subject.account_id = Some(AccountNumber(account_id));
                subject.amount = imposed
                    .currency
                    .map(|currency| Decimal::from_amount(amount, currency));
                subject.currency = imposed.currency.map(CurrencyCode);
                "set_credit_limit"
            }
            Restriction::RetireKey {
                public_key,
                expires_at,
                ..
            } => {
                subject.public_key = Some(public_key.to_string());
                subject.valid_until = Some(Time(expires_at));
                "retire_key"
            }
            Restriction::BlockAccount {
                account_id,
                is_debit_blocked,
                is_credit_blocked,
                ..
            } => {
                subject.account_id = Some(AccountNumber(account_id));
                subject.is_debit_blocked = Some(is_debit_blocked);
                subject.is_credit_blocked = Some(is_credit_blocked);
                "set_account_blocks"
            }
        };
        (action, subject)
    }

    /// Returns the name of the action of a lapse, and its subject.
    pub(super) fn describe_lapse(restriction: BankRestriction) -> (&'static str, Self) {
        let mut subject = Self::default();
        (
            subject.describe_directions("restriction_lapsed", restriction),
            subject,
        )
    }

    /// Sets the fields of `restriction` and returns `name`.
    fn describe_directions(
        &mut self,
        name: &'static str,
        restriction: BankRestriction,
    ) -> &'static str {
        self.bank_id = Some(restriction.bank_id.0);
        self.is_debit_restricted = Some(restriction.has_debits);
        self.is_credit_restricted = Some(restriction.has_credits);
        name
    }

    /// Sets the fields of `action` and returns its name.
    fn describe_governance(&mut self, action: GovernanceAction) -> &'static str {
        let (name, bank_id) = match action {
            GovernanceAction::AdmitBank {
                bank_id,
                public_key,
            } => {
                self.public_key = Some(public_key.to_string());
                ("admit_bank", bank_id)
            }
            GovernanceAction::SetSuspended {
                bank_id,
                is_suspended,
            } => match is_suspended {
                true => ("suspend_bank", bank_id),
                false => ("reinstate_bank", bank_id),
            },
            GovernanceAction::SetQuotas {
                bank_id,
                account_quota,
                hold_quota,
            } => {
                (self.account_quota, self.hold_quota) = (Some(account_quota), Some(hold_quota));
                ("set_quotas", bank_id)
            }
            GovernanceAction::ReplaceKeys {
                bank_id,
                public_key,
            } => {
                self.public_key = Some(public_key.to_string());
                ("replace_keys", bank_id)
            }
            GovernanceAction::SetDirectoryEntry(entry) => {
                self.bic = entry.bic.map(String::from);
                self.account_id = entry.settlement_account.map(AccountNumber);
                ("set_directory_entry", entry.bank_id)
            }
            GovernanceAction::Delegate(delegation) => {
                let limit = delegation.role.get_daily_limit();
                self.public_key = Some(delegation.public_key.to_string());
                self.delegate_role = Some(delegation.role.as_str().into());
                self.valid_until = Some(Time(delegation.expires_at));
                self.amount = limit.map(|limit| Decimal::from_amount(limit.amount, limit.currency));
                self.currency = limit.map(|limit| CurrencyCode(limit.currency));
                ("delegate", delegation.delegate_id)
            }
            GovernanceAction::SetRestriction(restriction) => {
                return self.describe_directions("set_restriction", restriction);
            }
            GovernanceAction::ReleaseHolds(bank_id) => ("release_holds", bank_id),
            GovernanceAction::RevokeKey(public_key) => {
                self.public_key = Some(public_key.to_string());
                return "revoke_key";
            }
            GovernanceAction::ChangeReplicas(change) if change.rules_version.is_some() => {
                return "activate_rules";
            }
            GovernanceAction::ChangeReplicas(_) => return "change_replicas",
            GovernanceAction::ImportIds(_) => return "import_ids",
            GovernanceAction::AddCurrency(currency) => {
                self.currency = Some(CurrencyCode(currency));
                return "add_currency";
            }
            GovernanceAction::SetCreditLimit(terms) => {
                return self.describe_amount("set_credit_limit", terms);
            }
            GovernanceAction::Fund(terms) => return self.describe_amount("fund", terms),
            GovernanceAction::Defund(terms) => return self.describe_amount("defund", terms),
        };
        self.bank_id = Some(bank_id.0);
        name
    }

    /// Sets the fields of `terms` and returns `name`.
    fn describe_amount(&mut self, name: &'static str, terms: AccountAmount) -> &'static str {
        self.account_id = Some(AccountNumber(terms.account_id));
        self.amount = Some(Decimal::from_amount(terms.amount, terms.currency));
        self.currency = Some(CurrencyCode(terms.currency));
        name
    }
}
