//! The roles and the limit of the key that has signed a request.

use heronfield_protocol::ResultCode::{LimitExceeded, MissingRole};
use heronfield_protocol::{
    BankId, Command, Currency, DelegateRole, NoticeKind, Operation, Permissions, Role,
    RulesVersion, Transfer, Write, WriteKind,
};

use crate::ledger_state::{LedgerState, Verdict, require_condition};

/// Returns the roles of which `operation` needs one.
fn list_sufficient_roles(operation: &Operation<'_>) -> &'static [Role] {
    use WriteKind::*;
    const WRITING_ROLES: &[Role] = &[Role::Answer, Role::Pay, Role::Administer];
    let command = match operation {
        Operation::Write(write) => &write.command,
        Operation::RequireWrite { .. } => return WRITING_ROLES,
        _ => return &[Role::Read],
    };
    let is_recall =
        matches!(command, Command::SendNotice(notice) if notice.kind == NoticeKind::Recall);
    match command.get_kind() {
        Marker | Tombstone => WRITING_ROLES,
        SendNotice if is_recall => &[Role::Pay],
        AnswerPayment | SendNotice | SetReceiving => &[Role::Answer],
        Transfer | TransferGroup | CreateHold | PostHold | VoidHold | OfferPayment
        | ReturnPayment | QueueTransfer | CancelQueued | SetUrgent | CancelId => &[Role::Pay],
        OpenAccount | SetAccountBlocks | CloseAccount | AddKey | RetireKey | SetEncryptionKey
        | Govern | Restrict | Fund | Defund => &[Role::Administer],
    }
}

impl LedgerState {
    fn get_signer(&self) -> Permissions {
        self.signer.expect("a request is being executed")
    }

    pub fn has_role_for(&self, bank_id: BankId, operation: &Operation<'_>) -> bool {
        if let Some(role) = self.get_delegate_role(bank_id) {
            let kinds: &[_] = match role {
                DelegateRole::Supervisor => &[],
                DelegateRole::Controller => &[WriteKind::Marker, WriteKind::Restrict],
                DelegateRole::Funder(_) => &[WriteKind::Marker, WriteKind::Fund, WriteKind::Defund],
            };
            return match operation {
                Operation::Write(write) => kinds.contains(&write.command.get_kind()),
                Operation::RequireWrite { .. } => !kinds.is_empty(),
                _ => true,
            };
        }
        let roles = Vec::from(self.get_signer().roles);
        let mut sufficient_roles = list_sufficient_roles(operation).iter();
        sufficient_roles.any(|role| roles.contains(role))
    }

    /// Fails if a key with `other` can do something that the signer cannot.
    pub fn require_permissions(&self, other: Permissions) -> Verdict {
        let signer = self.get_signer();
        let (own_roles, roles) = (Vec::from(signer.roles), Vec::from(other.roles));
        let can_pay_more = match (signer.max_amount, other.max_amount) {
            (None, _) => false,
            (Some(_), None) => true,
            (Some(own), Some(other)) => other.currency != own.currency || other.amount > own.amount,
        };
        let has_other_role = roles.iter().any(|role| !own_roles.contains(role));
        let is_stronger = has_other_role || roles.contains(&Role::Pay) && can_pay_more;
        require_condition(!is_stronger, MissingRole)
    }

    /// Checks that the signer may take the unused id of `write`.
    pub fn check_id(&self, write: &Write<'_>) -> Verdict {
        let is_uuid_v7 = write.id.0[6] >> 4 == 7 && write.id.0[8] >> 6 == 2;
        let notice_id = match &write.command {
            Command::SendNotice(notice) => {
                Some(notice.derive_message_id(write.terms_digest.as_ref()))
            }
            _ => None,
        };
        let can_pay = Vec::from(self.get_signer().roles).contains(&Role::Pay);
        require_condition(
            self.rules < RulesVersion::V5 || can_pay || is_uuid_v7 || notice_id == Some(write.id),
            MissingRole,
        )
    }

    pub fn check_limit(&self, bank_id: BankId, command: &Command<'_>) -> Verdict {
        let Some(limit) = self.get_signer().max_amount else {
            return Ok(());
        };
        let debits = self.list_debits(bank_id, command);
        let sum: i128 = debits.iter().map(|debit| i128::from(debit.0.max(0))).sum();
        let has_other_currency = debits.iter().any(|debit| debit.1 != limit.currency);
        require_condition(
            sum <= limit.amount.0.into() && !has_other_currency,
            LimitExceeded,
        )
    }

    /// Returns what `command` asks to pay or reserve on the authority of its signer.
    fn list_debits(&self, bank_id: BankId, command: &Command<'_>) -> Vec<(i64, Currency)> {
        let describe_transfer = |transfer: &Transfer<'_>| {
            let account = self.get_own_account(bank_id, transfer.debit_account).ok();
            let currency = transfer
                .currency
                .or(account.map(|account| account.currency));
            Vec::from_iter(currency.map(|currency| (transfer.amount.0, currency)))
        };
        match command {
            Command::Transfer(transfer) => describe_transfer(transfer),
            Command::CreateHold(hold) => describe_transfer(&hold.transfer),
            Command::OfferPayment(offer) => describe_transfer(&offer.transfer),
            Command::QueueTransfer(queued) => describe_transfer(&queued.transfer),
            Command::ReturnPayment(link) => describe_transfer(&link.transfer),
            Command::PostHoldInCurrency(posting) => {
                self.list_debits(bank_id, &posting.to_recorded_command())
            }
            &Command::PostHold {
                hold_id, amount, ..
            } => {
                let hold = self.get_hold(bank_id, hold_id);
                Vec::from_iter(hold.map(|hold| (amount.unwrap_or(hold.amount).0, hold.currency)))
            }
            Command::TransferGroup(group) => {
                let legs = group.legs.iter().filter(|leg| leg.hold_id.is_none());
                legs.map(|leg| (leg.amount.0, leg.currency)).collect()
            }
            _ => Vec::new(),
        }
    }
}
