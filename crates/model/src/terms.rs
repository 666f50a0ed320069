//! The part of a command that a retry must repeat.

use heronfield_protocol::{AccountId, Command, Compact, Currency, Reference, Transfer};

#[derive(Clone)]
pub struct Terms {
    /// The encoded command, without references, timeouts, approvals and `currency`.
    encoding: Vec<u8>,
    /// Of a transfer or a hold.
    debit_account: Option<AccountId>,
    currency: Option<Currency>,
}

impl Terms {
    pub fn new(command: &Command<'_>) -> Self {
        let (mut command, mut debit_account, mut currency) = (command.clone(), None, None);
        let mut strip_transfer = |transfer: &mut Transfer<'_>| {
            transfer.reference = Reference::default();
            (debit_account, currency) = (Some(transfer.debit_account), transfer.currency.take());
        };
        match &mut command {
            Command::Transfer(transfer) => strip_transfer(transfer),
            Command::CreateHold(hold) => {
                strip_transfer(&mut hold.transfer);
                hold.timeout_us = 0;
            }
            Command::PostHold { reference, .. } => *reference = Reference::default(),
            Command::TransferGroup(group) => group.reference = Reference::default(),
            _ => {}
        }
        let encoding = match command {
            // No other command starts with this byte.
            Command::Govern(governance) => {
                [vec![u8::MAX], governance.action.encode_to_vec()].concat()
            }
            command => command.encode_to_vec(),
        };
        Self {
            encoding,
            debit_account,
            currency,
        }
    }

    /// Gives a transfer or hold that names no currency that of its debit account.
    pub fn infer_currency(&mut self, find_currency: impl FnOnce(AccountId) -> Option<Currency>) {
        self.currency = self.currency.or(self.debit_account.and_then(find_currency));
    }

    pub fn is_repeated_by(&self, other: &Self) -> bool {
        let currencies = self.currency.zip(other.currency);
        self.encoding == other.encoding && currencies.is_none_or(|(first, second)| first == second)
    }
}
