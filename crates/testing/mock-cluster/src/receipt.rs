//! Receipts that the mock replicas' keys have certified.

use heronfield_protocol::merkle::{MerklePath, hash_leaf};
use heronfield_protocol::{
    Certificate, Compact, Event, Genesis, Receipt, Record, Signed, SigningKey, StateSummary,
    Timestamp, View,
};

pub fn build_consensus_key(replica_index: usize) -> SigningKey {
    SigningKey::from_seed([replica_index as u8 + 1; 32])
}

/// Returns the receipt of the only record of the history after the view reset `reset_number`. That number
/// is the sequence of the record.
pub fn build_receipt(genesis: &Genesis, reset_number: u32) -> Receipt {
    let record = Record {
        sequence: reset_number.into(),
        timestamp: Timestamp(1),
        event: Event::GenesisTimeCorrected(Timestamp(1)),
    };
    let (record, mut path) = (record.encode_to_vec(), MerklePath::default());
    path.push_siblings(&[hash_leaf(&record)], 0);
    let summary = StateSummary {
        record_count: 1,
        open_root: path.compute_ancestor(hash_leaf(&record), 0),
        ..StateSummary::default()
    };
    let committee = genesis.build_committee();
    let mut statement = genesis.build_checkpoint(&committee);
    (statement.number, statement.state_root) = (1, summary.compute_root());
    statement.block.view = View::for_reset(reset_number);
    let signatures = committee.list_replicas().take(5).map(|signer| {
        let key = build_consensus_key(signer.into());
        let vote = Signed::sign_statement(statement, signer, &key, &committee);
        (signer, vote.signature)
    });
    Receipt {
        format_version: Default::default(),
        record_index: 0,
        record,
        path,
        summary,
        epoch_proofs: Vec::new(),
        certificate: Certificate {
            statement,
            signatures: signatures.collect(),
        },
    }
}
