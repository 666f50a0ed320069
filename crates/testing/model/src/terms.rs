//! The part of a command that a retry must repeat.

use std::mem::take;

use heronfield_protocol::{
    AccountId, Command, Compact, Currency, Reference, RulesVersion, TermsDigest, Transfer, Write,
    WriteKind,
};

#[derive(Clone)]
pub struct Terms {
    /// The encoded command, without references, timeouts, approvals and `currency`.
    encoding: Vec<u8>,
    /// Of a transfer or a hold.
    debit_account: Option<AccountId>,
    currency: Option<Currency>,
    /// The next three are terms from rules version 2.
    reference: String,
    timeout_us: u64,
    pub digest: Option<TermsDigest>,
    /// Set for an offer and a queued transfer, which have the encoding of their transfer.
    pub waiting_kind: Option<WriteKind>,
}

impl Terms {
    pub fn new(write: &Write<'_>) -> Self {
        let (mut command, mut debit_account, mut currency) = (write.command.clone(), None, None);
        if let Command::PostHoldInCurrency(posting) = &command {
            command = posting.to_recorded_command();
        }
        let waiting_kind = Some(command.get_kind())
            .filter(|kind| matches!(kind, WriteKind::OfferPayment | WriteKind::QueueTransfer));
        command = match command {
            Command::OfferPayment(offer) => Command::Transfer(offer.transfer),
            Command::QueueTransfer(queued) => Command::Transfer(queued.transfer),
            command => command,
        };
        let take_text = |reference: &mut Reference<'_>| take(reference).as_str().to_owned();
        let mut strip_transfer = |transfer: &mut Transfer<'_>| {
            (debit_account, currency) = (Some(transfer.debit_account), transfer.currency.take());
            take_text(&mut transfer.reference)
        };
        let (reference, timeout_us) = match &mut command {
            Command::Transfer(transfer) => (strip_transfer(transfer), 0),
            Command::ReturnPayment(link) => (strip_transfer(&mut link.transfer), 0),
            Command::CreateHold(hold) => (
                strip_transfer(&mut hold.transfer),
                take(&mut hold.timeout_us),
            ),
            Command::PostHold { reference, .. } => (take_text(reference), 0),
            Command::TransferGroup(group) => (take_text(&mut group.reference), 0),
            _ => (String::new(), 0),
        };
        let encoding = match command {
            // No other command starts with this byte.
            Command::Govern(governance) => {
                [vec![u8::MAX], governance.action.encode_to_vec()].concat()
            }
            command => command.encode_to_vec(),
        };
        Self {
            encoding,
            waiting_kind,
            debit_account,
            currency,
            reference,
            timeout_us,
            digest: write.terms_digest.clone(),
        }
    }

    /// Gives a transfer or hold that names no currency that of its debit account.
    pub fn infer_currency(&mut self, find_currency: impl FnOnce(AccountId) -> Option<Currency>) {
        self.currency = self.currency.or(self.debit_account.and_then(find_currency));
    }

    pub fn has_other_fingerprints(&self, write: &Write<'_>) -> bool {
        is_contradiction(
            self.digest.as_ref().map(TermsDigest::get_fingerprints),
            write
                .terms_digest
                .as_ref()
                .map(TermsDigest::get_fingerprints),
        )
    }

    pub fn is_repeated_by(&self, other: &Self, rules: RulesVersion) -> bool {
        let format_digest = |terms: &Self| terms.digest.as_ref().map(TermsDigest::to_string);
        let has_other_details = self.reference != other.reference
            || self.timeout_us != other.timeout_us
            || is_contradiction(format_digest(self), format_digest(other));
        self.encoding == other.encoding
            && (self.waiting_kind.is_none() || self.waiting_kind == other.waiting_kind)
            && !is_contradiction(self.currency, other.currency)
            && (rules == RulesVersion::V1 || !has_other_details)
    }
}

fn is_contradiction<T: PartialEq>(first: Option<T>, second: Option<T>) -> bool {
    first.is_some() && second.is_some() && first != second
}
