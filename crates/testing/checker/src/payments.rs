//! Checks what the two banks of each payment saw of its life.

use super::violation::{ViolationKind, Violations};

/// A final state of a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum EndState {
    /// The money has moved.
    Settled,
    /// The payee or the ledger refused it.
    Refused,
    /// It had no answer in time.
    Expired,
}

/// Something that a bank has learned about a payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Observation {
    /// The payer's write has its outcome: a state, or `None` for an offer that awaits its answer.
    /// A repeat of the write reports the end of an offer too.
    Sent(Option<EndState>),
    /// The ledger has rejected the payer's write.
    Rejected,
    /// The payee has answered, and was told the final `state`.
    Answered {
        /// Whether it asked to accept.
        is_acceptance: bool,
        /// The state that the call returned.
        state: EndState,
    },
    /// A feed has the record that makes the payment final.
    Ended {
        /// Whether the feed is the payer's.
        is_payer: bool,
        /// The index of the record.
        record_index: u64,
        /// What it says.
        state: EndState,
    },
    /// A feed or a call has shown a settled return at this record index.
    Returned(u64),
}

/// The number of payments in each final state, and of the returned ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, serde::Serialize)]
pub struct PaymentCounts {
    /// Settled payments, returned or not.
    pub settled_count: u64,
    /// Refused payments.
    pub refused_count: u64,
    /// Expired payments.
    pub expired_count: u64,
    /// Returned payments.
    pub returned_count: u64,
}

/// Checks `observations`, each after the number of its payment. The feeds must have been read to their end.
pub fn check_payments(
    observations: &mut [(u64, Observation)],
    violations: &mut Violations,
) -> PaymentCounts {
    observations.sort_unstable();
    let mut counts = PaymentCounts::default();
    for payment in observations.chunk_by(|first, second| first.0 == second.0) {
        let facts = Vec::from_iter(payment.iter().map(|entry| entry.1));
        let state = find_end_state(&facts);
        let mut returns = Vec::from_iter(
            facts
                .iter()
                .filter(|fact| matches!(fact, Observation::Returned(_))),
        );
        returns.dedup();
        let mut report = |kind| {
            violations.add_violation(kind, format_args!("payment {} has {facts:?}", payment[0].0))
        };
        match state {
            None => report(ViolationKind::PaymentStates),
            Some(EndState::Settled) => counts.settled_count += 1,
            Some(EndState::Refused) => counts.refused_count += 1,
            Some(EndState::Expired) => counts.expired_count += 1,
        }
        if returns.len() > usize::from(state == Some(EndState::Settled)) {
            report(ViolationKind::WrongReturn);
        }
        counts.returned_count += returns.len() as u64;
    }
    counts
}

/// Returns the one state that all of the sorted `facts` of a payment allow.
fn find_end_state(facts: &[Observation]) -> Option<EndState> {
    let (sent_state, facts) = match facts {
        // A rejected write is in no feed.
        [Observation::Rejected] => return Some(EndState::Refused),
        [Observation::Sent(sent_state), facts @ ..] => (*sent_state, facts),
        _ => return None,
    };
    let (mut ends, mut answers) = (Vec::new(), Vec::new());
    for &fact in facts {
        match fact {
            Observation::Sent(_) | Observation::Rejected => return None,
            Observation::Answered {
                is_acceptance,
                state,
            } => answers.push((is_acceptance, state)),
            Observation::Ended {
                is_payer,
                record_index,
                state,
            } => ends.push((is_payer, (record_index, state))),
            Observation::Returned(_) => {}
        }
    }
    let state = match ends[..] {
        [(false, end), (true, payer_end)] if end == payer_end => end.1,
        _ => return None,
    };
    let is_explained = match (sent_state, state) {
        (Some(sent_state), _) if sent_state != state => false,
        (None, EndState::Settled) => answers.iter().any(|answer| answer.0),
        (_, EndState::Refused) => !answers.is_empty(),
        (Some(_), EndState::Settled) | (_, EndState::Expired) => true,
    };
    (is_explained && answers.iter().all(|answer| answer.1 == state)).then_some(state)
}

#[cfg(test)]
mod tests {
    use EndState::{Expired, Refused, Settled};
    use Observation::{Answered, Rejected, Returned, Sent};

    use super::*;

    #[test]
    fn report_each_history_without_exactly_one_end_or_with_a_second_return() {
        let end = |is_payer, record_index, state| Observation::Ended {
            is_payer,
            record_index,
            state,
        };
        let offer = |state| vec![Sent(None), end(true, 5, state), end(false, 5, state)];
        let accept = |state| {
            vec![Answered {
                is_acceptance: true,
                state,
            }]
        };
        let repeat = |sent_state, state| {
            vec![
                Sent(Some(sent_state)),
                end(true, 5, state),
                end(false, 5, state),
            ]
        };
        let (states, returns) = (
            Some(ViolationKind::PaymentStates),
            Some(ViolationKind::WrongReturn),
        );
        for (facts, expected_kind) in [
            (
                [offer(Settled), accept(Settled), vec![Returned(9); 3]].concat(),
                None,
            ),
            ([offer(Expired), accept(Expired)].concat(), None),
            (vec![Rejected], None),
            (vec![Sent(Some(Refused))], states),
            (
                [&[Rejected], &offer(Refused)[1..], &accept(Refused)].concat(),
                states,
            ),
            (repeat(Expired, Expired), None),
            ([repeat(Refused, Refused), accept(Refused)].concat(), None),
            (repeat(Refused, Refused), states),
            (repeat(Expired, Settled), states),
            (vec![Sent(Some(Expired))], states),
            (vec![Sent(None)], states),
            (offer(Settled), states),
            (offer(Refused), states),
            ([offer(Expired), accept(Settled)].concat(), states),
            (
                [offer(Expired), vec![end(true, 6, Expired)]].concat(),
                states,
            ),
            (
                vec![Sent(None), end(true, 5, Expired), end(false, 6, Expired)],
                states,
            ),
            (
                [
                    offer(Settled),
                    accept(Settled),
                    vec![Returned(9), Returned(10)],
                ]
                .concat(),
                returns,
            ),
            ([offer(Expired), vec![Returned(9)]].concat(), returns),
        ] {
            let mut violations = Violations::default();
            check_payments(
                &mut Vec::from_iter(facts.iter().map(|&fact| (0, fact))),
                &mut violations,
            );
            assert_eq!(
                violations.iter().next().map(|violation| violation.kind),
                expected_kind,
                "{facts:?}"
            );
        }
    }
}
