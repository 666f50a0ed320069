//! Every borsh type that is read from a socket or a disk: decoding never panics, and whatever decodes
//! has exactly one encoding.

#![no_main]

use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use heronfield_consensus::LogEntry;
use heronfield_ledger::ImageManifest;
use heronfield_protocol::credit::Demand;
use heronfield_protocol::receipt::Receipt;
use heronfield_protocol::{
    BankMessage, ClusterId, Committee, EpochProof, InlineRequests, PeerMessage, PublicKey,
    ReplicaStatus, Request, VerifiedRequest, decode_value, encode_value,
};
use heronfield_safety::VotingRecord;
use heronfield_state::TransferMessage;
use heronfield_state_files::certified::ClaimedState;
use heronfield_state_files::ids::IdManifest;

static COMMITTEE: LazyLock<Committee> =
    LazyLock::new(|| Committee::new(ClusterId::default(), vec![PublicKey([0; 32]); 4]));

/// Decodes a prefix of `bytes`, so that the fuzzer need not guess the exact length.
fn check_round_trip<T: BorshDeserialize + BorshSerialize>(bytes: &[u8]) -> Option<T> {
    let mut rest = bytes;
    let value = T::deserialize(&mut rest).ok()?;
    assert_eq!(encode_value(&value), bytes[..bytes.len() - rest.len()]);
    assert_eq!(decode_value::<T>(bytes).is_ok(), rest.is_empty());
    Some(value)
}

fn check_peer_message(message: PeerMessage) {
    let statements = message.list_statements();
    assert!(
        message
            .get_statement()
            .is_none_or(|statement| statements.contains(&statement))
    );
    match message {
        PeerMessage::EpochProof(proof) => drop(COMMITTEE.verify_successor(*proof)),
        PeerMessage::NewView(proof) => drop(proof.verify_signatures(&COMMITTEE)),
        PeerMessage::Timeout(timeout) => drop(timeout.evidence.verify_signatures(&COMMITTEE)),
        PeerMessage::Requests(requests)
        | PeerMessage::InlineRequests(InlineRequests { requests, .. }) => {
            VerifiedRequest::verify_batch(requests, ClusterId::default());
        }
        _ => {}
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((selector, bytes)) = input.split_first() else {
        return;
    };
    match selector % 11 {
        0 => drop(check_round_trip(bytes).map(check_peer_message)),
        1 => drop((
            check_round_trip::<BankMessage>(bytes),
            Demand::parse_frame(bytes),
        )),
        2 => drop(check_round_trip::<TransferMessage>(bytes)),
        3 => drop(check_round_trip::<(VotingRecord, LogEntry)>(bytes)),
        4 => drop(check_round_trip::<Receipt>(bytes)),
        5 => drop(check_round_trip::<ImageManifest>(bytes)),
        6 => drop(check_round_trip::<ClaimedState>(bytes)),
        7 => drop(check_round_trip::<IdManifest>(bytes)),
        // A status is never hashed or signed, and its map decodes from any order of the keys.
        8 => drop(ReplicaStatus::deserialize(&mut &*bytes)),
        9 => drop(
            check_round_trip::<Vec<EpochProof>>(bytes)
                .map(|proofs| COMMITTEE.follow_proofs(&proofs)),
        ),
        _ => {
            if let Ok(request) = Request::parse_bytes(bytes) {
                assert!(request.get_payload().len() < bytes.len());
                assert_eq!(Demand::parse_frame(bytes), None);
            }
        }
    }
});
