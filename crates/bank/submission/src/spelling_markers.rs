//! Reads the markers that the release with format 3 wrote before it paid a text id with characters outside ASCII.
//!
//! It wrote one for each simpler spelling of that id, with the payment's accounts and amount. Their ids are part of the
//! format.

use std::collections::HashSet;

use heronfield_client::{CallResult, Client};
use heronfield_formats::identity::convert_to_id;
use heronfield_protocol::{Digest, OperationId, ResultCode, RulesVersion, TermsDigest};

use crate::duplicates::NewPayment;
use crate::execution::{get_result_code, get_stored_write};

/// Returns whether the network is older than release 0.5, so that an earlier program may have paid the bank's files.
pub fn has_earlier_releases(client: &Client) -> bool {
    client.get_genesis().get_rules_version() < RulesVersion::V5
}

/// Returns the id of the marker which says that `payment` was submitted under a richer spelling of `id_text`.
pub fn derive_spelling_id(id_text: &str, payment: &NewPayment) -> OperationId {
    let (_, debit_account, credit_account, amount) = payment.get_content_key();
    let fields = (id_text, debit_account, credit_account, amount);
    convert_to_id(Digest::compute_encoded("heronfield/simplified-id", &fields))
}

/// The digests of the markers that the ids of one file have left. Two spellings in one file are two payments.
pub struct OwnSpellings(HashSet<String>);

impl OwnSpellings {
    /// `id_texts` are the ids of the file.
    pub fn new(id_texts: impl Iterator<Item = impl AsRef<str>>) -> Self {
        let texts = id_texts.filter(|text| !text.as_ref().is_ascii());
        let digests = texts.map(|text| TermsDigest::hash_fields(&[text.as_ref()]).to_string());
        Self(digests.collect())
    }

    /// Returns whether the look-up `answer` has found a marker that another file has left, or may have. The look-up must
    /// have the latest date, under which only a used id is `too_old`.
    pub fn is_other_marker(&self, answer: &CallResult) -> bool {
        match get_stored_write(answer).and_then(|write| write.terms_digest.as_ref()) {
            Some(digest) => !self.0.contains(&digest.to_string()),
            None => matches!(
                get_result_code(answer),
                Some(ResultCode::IdUsed | ResultCode::TooOld)
            ),
        }
    }
}
