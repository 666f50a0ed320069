//! Which of the outcomes that need several preceding operations a run has had so far.

use std::collections::BTreeSet;

use heronfield_protocol::ResultCode::{BankRestricted, LimitExceeded, MissingRole, PaymentExpired};
use heronfield_protocol::{Command, Currency, Event, NoticeKind, PaymentEnd, ResultCode};
use heronfield_workload::settlement::classify_event;
use parking_lot::Mutex;

use super::driver::get_unfunded_account;
use super::member::AnsweredCall;

#[derive(Default)]
pub struct Coverage(Mutex<BTreeSet<&'static str>>);

impl Coverage {
    pub fn has_kind(&self, kind: &str) -> bool {
        self.0.lock().contains(kind)
    }

    pub fn add_event(&self, event: &Event<'_>) {
        let is_offset = matches!(event, Event::PaymentEnded(ended) if ended.end == PaymentEnd::Settled
            && ended.offer.debit_account == get_unfunded_account(ended.offer.bank_id));
        let kinds = [classify_event(event), is_offset.then_some("cycle_settled")];
        self.0.lock().extend(kinds.into_iter().flatten());
    }

    pub fn add_calls(&self, calls: &[AnsweredCall]) {
        self.0.lock().extend(calls.iter().filter_map(classify_call));
    }
}

fn classify_call(call: &AnsweredCall) -> Option<&'static str> {
    let result = call
        .answer
        .as_ref()
        .map_or_else(|&result| result, |outcome| outcome.result);
    Some(match (&call.get_write()?.command, result) {
        (&Command::AnswerPayment { refusal: None, .. }, ResultCode::Ok) => "offer_accepted",
        (Command::AnswerPayment { .. }, PaymentExpired) => "late_answer",
        (Command::SendNotice(notice), ResultCode::Ok) if notice.kind == NoticeKind::Recall => {
            "payment_recalled"
        }
        (Command::Fund(funding) | Command::Defund(funding), LimitExceeded) => {
            return (funding.terms.currency == Currency::EUR).then_some("daily_limit_exceeded");
        }
        (_, LimitExceeded) => "key_limit_exceeded",
        (Command::OfferPayment(_), MissingRole) => "missing_role",
        (_, BankRestricted) => "bank_restricted",
        _ => return None,
    })
}
