//! The compact encodings of operations, outcomes and records.

use heronfield_protocol::operation::{
    MAX_FINGERPRINTS, MAX_REFERENCE_BYTES, PayloadEncoder, decode_operations, encode_operations,
};
use heronfield_protocol::outcome::{MAX_OUTCOME_BYTES, decode_outcomes, encode_outcomes};
use heronfield_protocol::record::{decode_records, split_records};
use heronfield_protocol::*;
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};

const NOW: Timestamp = Timestamp(1_800_000_000_000_000);

fn build_transfer(reference_length: usize) -> Transfer<'static> {
    Transfer {
        debit_account: AccountId(1_500_000),
        credit_account: AccountId(70_000),
        amount: Amount(125_000),
        currency: Some(Currency::EUR),
        reference: Reference::new("r".repeat(reference_length)).unwrap(),
    }
}

fn build_record(reference_length: usize) -> Record<'static> {
    Record {
        sequence: 600_000_000,
        timestamp: NOW,
        event: Event::Write(WriteEvent {
            bank_id: BankId(1800),
            id: OperationId::from_u128(0x0102),
            age_us: 30_000,
            result: ResultCode::Ok,
            counterparty_id: Some(BankId(5)),
            terms_digest: None,
            details: None,
            command: Command::Transfer(build_transfer(reference_length)),
        }),
    }
}

fn build_operations() -> Vec<Operation<'static>> {
    let id = OperationId::from_u128(7);
    vec![
        Operation::build_write(id, NOW, Command::Transfer(build_transfer(35))),
        Operation::GetAccount(AccountId(u64::MAX)),
        Operation::GetTransfer {
            id,
            created_at: NOW,
        },
    ]
}

#[test]
fn decode_integers_at_every_length_boundary() {
    for value in (0..64).flat_map(|bit| [(1_u64 << bit) - 1, 1 << bit, u64::MAX >> bit]) {
        assert_eq!(u64::decode_exact(&value.encode_to_vec()), Ok(value));
        for signed in [value.cast_signed(), !value.cast_signed()] {
            assert_eq!(i64::decode_exact(&signed.encode_to_vec()), Ok(signed));
        }
    }
    assert!(u64::decode_exact(&[0b110, 0]).is_err(), "overlong 1");
}

#[test]
fn keep_the_record_format_stable() {
    let expected = concat!(
        "6b 10c0687804 8000809828176506 00 ", // length, sequence, timestamp, event tag
        "221c 00000000000000000000000000000102 045307 00 010b ", // bank, id, age, result, counterparty
        "00 041bb7 848b08 84841e 01455552 01", // command tag, accounts, amount, currency, reference
    );
    let bytes = build_record(0).encode_to_vec();
    assert_eq!(hex::encode(bytes), expected.replace(' ', ""));
    assert_eq!(build_record(35).encode_to_vec().len(), 89);
}

#[test]
fn split_and_decode_records_of_every_length() {
    let records: Vec<_> = (0..=MAX_REFERENCE_BYTES).map(build_record).collect();
    let mut bytes = Vec::new();
    records
        .iter()
        .for_each(|record| record.encode_into(&mut bytes));
    assert_eq!(
        decode_records(&bytes).collect::<Result<Vec<_>, _>>(),
        Ok(records.clone())
    );
    for (encoded, record) in split_records(&bytes).zip(&records) {
        assert_eq!(encoded.unwrap(), record.encode_to_vec());
        assert_eq!(
            record::RecordHeader::decode_prefix(encoded.unwrap()),
            Ok(record.get_header())
        );
    }
    bytes.extend([0; 100]);
    let mut digests = Vec::new();
    assert!(merkle::hash_records(&bytes, &mut digests).is_err());
    assert_eq!(digests.len(), records.len());
}

#[test]
fn encode_close_creation_times_briefly_and_undo_an_oversized_append() {
    let build_write = |created_at| {
        let command = Command::CloseAccount(AccountId(1));
        Operation::build_write(OperationId::default(), Timestamp(created_at), command)
    };
    let times = [1 << 50, 1 << 50, (1 << 50) + 900, u64::MAX, 0];
    let operations = times.map(build_write);
    let (mut encoder, mut lengths) = (PayloadEncoder::default(), Vec::new());
    for operation in operations.chunks(1) {
        let length = encoder.as_bytes().len();
        assert!(!encoder.try_append(&[build_write(7)], length));
        assert!(encoder.try_append(operation, usize::MAX));
        lengths.push(encoder.as_bytes().len() - length);
    }
    assert_eq!(lengths, [27, 20, 21, 28, 28]);
    let mut decoded = Vec::new();
    decode_operations(encoder.as_bytes(), times.len(), &mut decoded).unwrap();
    assert_eq!(decoded, operations);
}

#[test]
fn refuse_a_malformed_payload_as_a_whole() {
    let operations = build_operations();
    let payload = encode_operations(&operations);
    let mut decoded = Vec::new();
    for length in 0..payload.len() {
        assert!(decode_operations(&payload[..length], operations.len(), &mut decoded).is_err());
    }
    assert!(decode_operations(&payload, operations.len() - 1, &mut decoded).is_err());
    assert_eq!(decoded, []);
    decode_operations(&payload, operations.len(), &mut decoded).unwrap();
    assert_eq!(decoded, operations);
}

#[test]
fn decode_outcomes_of_the_largest_size() {
    let fingerprints = vec![[0; 4]; MAX_FINGERPRINTS].try_into().unwrap();
    let stored_write = StoredWrite {
        held_transfer: None,
        created_at: Timestamp(u64::MAX),
        kind: WriteKind::Transfer,
        terms_digest: Some(TermsDigest::hash_fields(&[]).with_fingerprints(fingerprints)),
        has_moved_money: true,
        record_index: u64::MAX,
        sequence: u64::MAX,
        timestamp: Timestamp(u64::MAX),
        transfer: Some(Transfer {
            debit_account: AccountId(u64::MAX),
            credit_account: AccountId(u64::MAX),
            amount: Amount(i64::MIN),
            ..build_transfer(MAX_REFERENCE_BYTES)
        }),
    };
    let mut outcomes = vec![Outcome {
        detail: Detail::StoredWrite(Box::new(stored_write)),
        ..Outcome::new(ResultCode::Ok, 1 << 63)
    }];
    assert!(encode_outcomes(&outcomes).len() <= MAX_OUTCOME_BYTES);
    for (&result, sequence) in ResultCode::ALL.iter().zip([u64::MAX, 0, 5].iter().cycle()) {
        assert_eq!(result.as_str().parse(), Ok(result));
        outcomes.push(Outcome::new(result, *sequence));
    }
    let payload = encode_outcomes(&outcomes);
    assert_eq!(decode_outcomes(&payload, outcomes.len()), Ok(outcomes));
}

#[test]
fn accept_only_canonical_bytes_after_random_damage() {
    let mut random = StdRng::seed_from_u64(3);
    let mut samples: Vec<_> = build_operations()
        .iter()
        .map(Compact::encode_to_vec)
        .collect();
    samples.extend([0, 100].map(|length| build_record(length).encode_to_vec()));
    for _ in 0..200_000 {
        let mut bytes = samples[random.random_range(0..samples.len())].clone();
        for _ in 0..random.random_range(1..4) {
            let index = random.random_range(0..bytes.len());
            bytes[index] = random.random::<u8>() >> random.random_range(0..8);
        }
        if let Ok(operation) = Operation::decode_exact(&bytes) {
            assert_eq!(operation.encode_to_vec(), bytes);
        }
        if let Ok(record) = Record::decode_exact(&bytes) {
            assert_eq!(record.encode_to_vec(), bytes);
        }
        if let Ok(outcomes) = decode_outcomes(&bytes, 1) {
            assert_eq!(encode_outcomes(&outcomes), bytes);
        }
    }
}

#[test]
fn read_the_time_of_a_version_7_id_only() {
    let parse_id = |text: &str| text.parse::<OperationId>().unwrap();
    let created_at = parse_id("017f22e2-79b0-7cc3-98c4-dc0c0c07398f").get_created_at();
    assert_eq!(created_at, Some(Timestamp(1_645_557_742_000_000)));
    assert_eq!(
        parse_id("919108f7-52d1-4320-9bac-f847db4148a8").get_created_at(),
        None
    );
}

#[test]
fn refuse_a_reference_over_175_bytes_under_earlier_rules() {
    for (length, rules, expected) in [
        (175, RulesVersion::V3, true),
        (176, RulesVersion::V3, false),
        (456, RulesVersion::V4, true),
    ] {
        let command = Command::Transfer(build_transfer(length));
        let write = Operation::build_write(OperationId::from_u128(1), Timestamp(1), command);
        let payload = encode_operations(&[write]);
        let result = operation::decode_versioned_operations(rules, &payload, 1, &mut Vec::new());
        assert_eq!(result.is_ok(), expected, "length={length} rules={rules:?}");
    }
}
