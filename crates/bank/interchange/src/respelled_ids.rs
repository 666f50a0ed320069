//! Finds the payments that were submitted before with a simpler or a richer spelling of their ids, such as
//! `Lodz-1` and `Łódź-1`.
//!
//! A simplified id does not determine its original. So before a payment is sent, it leaves a marker for each
//! simplification of its id, derived from that and from its accounts and amount. Each payment looks up at most three.
//!
//! A look-up has the date of its payment. If that date makes it `too_old`, so is the payment under a new id.

use std::collections::{BTreeSet, HashSet};
use std::ops::Range;

use heronfield_client::ClientError;
use heronfield_protocol::{
    AccountId, Amount, Digest, OperationId, ResultCode, StoredWrite, TermsDigest, Timestamp,
    Transfer,
};
use tokio::task::coop::consume_budget;

use crate::execution::{get_result_code, get_stored_write, write_markers};
use crate::id_index::IndexedClient;
use crate::identity::{
    convert_to_id, list_lookup_spellings, list_simplified_spellings, may_be_simplified,
};
use crate::reencoded_ids::look_up_ids;

/// Joins a `MsgId` and an `EndToEndId`. No accepted id has it, and no simplification changes it.
pub(crate) const ID_SEPARATOR: &str = "\0";
/// Bounds the memory of the look-ups and markers.
const CHUNK_LENGTH: usize = 1 << 16;

/// The debited account, the credited account and the amount. A conversion changes the reference too.
pub(crate) type Movement = (AccountId, AccountId, Amount);

pub(crate) fn get_movement(transfer: &Transfer<'_>) -> Movement {
    (
        transfer.debit_account,
        transfer.credit_account,
        transfer.amount,
    )
}

/// A payment whose id is derived from text.
pub(crate) trait TextIdPayment {
    fn get_id_text(&self) -> &str;

    fn get_created_at(&self) -> Timestamp;

    /// Returns `None` if the payment cannot be executed.
    fn get_movement(&self) -> Option<Movement>;

    /// Returns the id that the payment has with `spelling` as the text of its id.
    fn derive_spelled_id(&self, spelling: &str) -> OperationId;

    fn get_id(&self) -> OperationId;
}

fn derive_marker_id(payment: &impl TextIdPayment, spelling: &str) -> Option<OperationId> {
    let (debit_account, credit_account, amount) = payment.get_movement()?;
    let fields = (spelling, debit_account.0, credit_account.0, amount.0);
    may_be_simplified(spelling)
        .then(|| convert_to_id(Digest::compute_encoded("heronfield/simplified-id", &fields)))
}

/// Identifies the payment that wrote a marker.
fn hash_id_text(payment: &impl TextIdPayment) -> TermsDigest {
    TermsDigest::hash_fields(&[payment.get_id_text()])
}

/// Returns those of `indexes` for whose payment one of `list_ids` is a write that satisfies `is_match`.
async fn find_matching_payments<P: TextIdPayment>(
    client: &IndexedClient,
    payments: &[P],
    mut indexes: impl Iterator<Item = usize>,
    list_ids: impl Fn(&P) -> Vec<OperationId>,
    is_match: impl Fn(&P, &StoredWrite) -> bool,
) -> Result<BTreeSet<usize>, ClientError> {
    let mut matching_indexes = BTreeSet::new();
    loop {
        let (mut chunk_indexes, mut ids) = (Vec::new(), Vec::new());
        while ids.len() < CHUNK_LENGTH
            && let Some(index) = indexes.next()
        {
            for id in list_ids(&payments[index]) {
                chunk_indexes.push(index);
                ids.push((id, payments[index].get_created_at()));
            }
            consume_budget().await;
        }
        if ids.is_empty() {
            return Ok(matching_indexes);
        }
        let answers = look_up_ids(client, ids).await?;
        for (index, answer) in chunk_indexes.into_iter().zip(answers) {
            if get_stored_write(&answer).is_some_and(|write| is_match(&payments[index], write)) {
                matching_indexes.insert(index);
            }
        }
    }
}

/// Returns those of `indexes` whose payment has an id without a known outcome.
pub(crate) async fn select_new_payments<P: TextIdPayment>(
    client: &IndexedClient,
    payments: &[P],
    indexes: BTreeSet<usize>,
) -> Result<BTreeSet<usize>, ClientError> {
    let (candidates, list_ids) = (indexes.clone().into_iter(), |payment: &P| {
        vec![payment.get_id()]
    });
    let used_indexes =
        find_matching_payments(client, payments, candidates, list_ids, |_, _| true).await?;
    Ok(&indexes - &used_indexes)
}

/// Returns the indexes in `range` of the new `payments` that may repeat another spelling of their ids. Two
/// spellings among all `payments` are two payments.
pub(crate) async fn find_respelled_payments<P: TextIdPayment>(
    client: &IndexedClient,
    payments: &[P],
    range: Range<usize>,
) -> Result<BTreeSet<usize>, ClientError> {
    let own_digests = HashSet::<_>::from_iter(
        payments
            .iter()
            .filter(|payment| !payment.get_id_text().is_ascii())
            .map(|payment| hash_id_text(payment).to_string()),
    );
    let list_marker_ids = |payment: &P| {
        let spellings = list_lookup_spellings(payment.get_id_text()).into_iter();
        Vec::from_iter(spellings.filter_map(|spelling| derive_marker_id(payment, &spelling)))
    };
    let is_of_other_id = |_: &P, marker: &StoredWrite| {
        marker
            .terms_digest
            .as_ref()
            .is_some_and(|digest| !own_digests.contains(&digest.to_string()))
    };
    let mut indexes = find_matching_payments(
        client,
        payments,
        range.clone(),
        list_marker_ids,
        is_of_other_id,
    )
    .await?;
    if !own_digests.is_empty() {
        // A simplified id has left no marker.
        let own_ids = HashSet::<_>::from_iter(payments.iter().map(P::get_id));
        let list_ids = |payment: &P| {
            let spellings = list_simplified_spellings(payment.get_id_text()).into_iter();
            let ids = spellings.map(|spelling| payment.derive_spelled_id(&spelling));
            Vec::from_iter(ids.filter(|id| !own_ids.contains(id)))
        };
        let has_same_movement = |payment: &P, write: &StoredWrite| {
            write
                .transfer
                .as_ref()
                .is_some_and(|transfer| payment.get_movement() == Some(get_movement(transfer)))
        };
        indexes.extend(
            find_matching_payments(client, payments, range, list_ids, has_same_movement).await?,
        );
    }
    select_new_payments(client, payments, indexes).await
}

/// Writes the markers of `payments`, which belong to a file whose payments are dated `min_created_at` or later.
///
/// A marker is `id_conflict` if another spelling wrote it first, and stays `too_old` if only its id is known.
pub(crate) async fn write_spelling_markers(
    client: &IndexedClient,
    payments: &[impl TextIdPayment],
    min_created_at: Timestamp,
) -> Result<(), ClientError> {
    let non_ascii_payments = Vec::from_iter(
        payments
            .iter()
            .filter(|payment| !payment.get_id_text().is_ascii()),
    );
    for chunk in non_ascii_payments.chunks(CHUNK_LENGTH) {
        let mut markers = Vec::new();
        for &payment in chunk {
            for spelling in list_simplified_spellings(payment.get_id_text()) {
                let id = derive_marker_id(payment, &spelling);
                markers.extend(id.map(|id| (id, Some(hash_id_text(payment)))));
            }
            consume_budget().await;
        }
        for answer in write_markers(client, &markers, min_created_at).await {
            if get_result_code(&answer) != Some(ResultCode::TooOld) {
                answer?;
            }
        }
    }
    Ok(())
}
