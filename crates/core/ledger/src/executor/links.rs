//! Finds the [link records](heronfield_protocol::Event::Link) that the operations of a block need.

use heronfield_protocol::{BankId, Command, Operation, OperationId, PaymentLink};

use super::decoded_block::{Candidate, CandidateKind, DecodedBlock, Step};
use super::{Executor, HistoryReader};

/// Returns the link that `operation` of `sender_id` reads, or that would make it a second return.
#[inline]
pub(super) fn get_link(sender_id: BankId, operation: &Operation<'_>) -> Option<PaymentLink> {
    match operation {
        Operation::FindLink(link) => link.has_party(sender_id).then_some(*link),
        Operation::Write(write) => match &write.command {
            Command::ReturnPayment(payment_return) => Some(payment_return.get_link(sender_id)),
            _ => None,
        },
        _ => None,
    }
}

/// Like [`get_link`], as a key of the id index.
pub(super) fn get_link_key(
    sender_id: BankId,
    operation: &Operation<'_>,
) -> Option<(BankId, OperationId)> {
    get_link(sender_id, operation).map(|link| (PaymentLink::NAMESPACE, link.derive_id()))
}

/// Returns whether the answer to an operation with `step` depends on its link. A repeated write has its own record.
pub(super) fn needs_link(step: Step) -> bool {
    matches!(step, Step::Absent(..) | Step::NoId)
}

/// Adds the candidates of each link, from the retained history and from the filters of the id index.
pub(super) fn add_link_candidates(
    block: &mut DecodedBlock<'_>,
    executor: &Executor,
    reader: &impl HistoryReader,
) {
    let (mut operation_indexes, mut keys) = (Vec::new(), Vec::new());
    for request in block.requests.iter().filter(|request| request.has_link) {
        let sender_id = request.content.header.bank_id;
        for index in request.operation_indexes.clone() {
            if needs_link(block.steps[index])
                && let Some(key) = get_link_key(sender_id, &block.operations[index])
            {
                operation_indexes.push(index);
                keys.push(key);
            }
        }
    }
    let tables = &executor.tables;
    for (&operation_index, &(bank_id, id)) in operation_indexes.iter().zip(&keys) {
        let retained_indexes = tables.get_first_retained_index()..tables.get_record_count();
        let record_indexes = executor
            .index
            .list_end_candidates(bank_id, id, retained_indexes);
        block
            .candidates
            .extend(record_indexes.into_iter().map(|record_index| Candidate {
                operation_index,
                kind: CandidateKind::Link,
                record_index,
            }));
    }
    if !keys.is_empty() && reader.get_first_id_index().is_some() {
        let key_indexes = reader.filter_expired_ids(&keys);
        block
            .candidates
            .extend(key_indexes.into_iter().map(|key_index| Candidate {
                operation_index: operation_indexes[key_index],
                kind: CandidateKind::ExpiredLink,
                record_index: 0,
            }));
    }
}
