//! Opening tables, roots, snapshots and images.

use heronfield_ledger::*;
use heronfield_protocol::*;
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};

use crate::harness::*;

const SEED: HashSeed = HashSeed([5; 16]);

#[test]
fn refuse_invalid_opening_accounts() {
    let valid = build_opening_account(1);
    let other = build_opening_account(2);
    for (account, expected) in [
        (valid, "account_id 1 is used twice"),
        (
            OpeningAccount {
                bank_id: BankId(0),
                ..other
            },
            "bank_id 0, which is not a member",
        ),
        (
            OpeningAccount {
                bank_id: BankId(4),
                ..other
            },
            "bank_id 4, which is not a member",
        ),
        (
            OpeningAccount {
                credit_limit: Amount(-1),
                ..other
            },
            "negative credit_limit",
        ),
    ] {
        let error = build_tables(&Parameters::default(), [valid, account])
            .err()
            .unwrap();
        assert!(error.to_string().contains(expected), "{error}");
    }
}

#[test]
fn keep_a_snapshot_unchanged_while_the_tables_change() {
    let mut ledger =
        TestLedger::with_accounts(Parameters::default(), (1..=3000).map(build_opening_account));
    for chunk_height in 0..=MAX_CHUNK_HEIGHT {
        let (root, balance) = (ledger.follower.compute_root(), ledger.get_balance(2999));
        let old_snapshot = ledger.follower.take_snapshot(chunk_height);
        assert_eq!(
            ledger.submit_command(1, build_transfer_command(10, 2999, 1)),
            ResultCode::Ok
        );
        assert_ne!(ledger.follower.compute_root(), root);
        assert_eq!(
            ledger.follower.compute_root(),
            ledger.follower.fork_tables().compute_root()
        );

        let mut imported = import_snapshot(&old_snapshot, root, SEED);
        assert_eq!(imported.compute_root(), root);
        assert_eq!(
            imported.get_account(AccountId(2999)).unwrap().1.balance.0,
            balance
        );

        let new_snapshot = ledger.follower.take_snapshot(chunk_height);
        let [old, new] = [&old_snapshot, &new_snapshot]
            .map(|snapshot| snapshot.get_manifest().get_chunk_digests());
        let changed_count = old.iter().zip(new).filter(|(old, new)| old != new).count();
        assert_eq!(changed_count, if chunk_height < 5 { 2 } else { 1 });
    }
}

#[test]
fn refuse_wrong_and_missing_chunks() {
    let mut tables = TestLedger::default().follower;
    let (root, snapshot) = (tables.compute_root(), tables.take_snapshot(0));
    let mut importer = ImageImporter::new(snapshot.get_manifest().clone(), root).unwrap();
    let mut chunk = Vec::new();
    snapshot.read_chunk(0, &mut chunk);
    assert_eq!(chunk.len(), snapshot.get_manifest().get_chunk_length(0));
    let mut slots = Vec::from_iter(importer.iterate_slots());
    assert_eq!(
        slots.len(),
        snapshot.get_manifest().get_chunk_digests().len()
    );
    assert_eq!(slots[1].add_chunk(&chunk), Err(ImageError::Chunk(1)));
    assert_eq!(
        snapshot.get_manifest().verify_chunk(99, &chunk),
        Err(ImageError::Chunk(99))
    );
    assert_eq!(slots[0].add_chunk(&chunk[..255]), Err(ImageError::Chunk(0)));
    assert_eq!(slots[0].add_chunk(&chunk), Ok(()));
    chunk[9] ^= 1;
    assert_eq!(slots[0].add_chunk(&chunk), Err(ImageError::Chunk(0)));
    assert_eq!(
        importer.finish_import(SEED).err(),
        Some(ImageError::MissingChunk(1))
    );
}

#[test]
fn refuse_every_damaged_manifest() {
    let mut tables =
        build_tables(&Parameters::default(), (1..=100).map(build_opening_account)).unwrap();
    let (root, snapshot) = (tables.compute_root(), tables.take_snapshot(1));
    let mut random = StdRng::seed_from_u64(1);
    for _ in 0..5000 {
        let mut bytes = encode_value(snapshot.get_manifest());
        let index = random.random_range(0..bytes.len());
        bytes[index] ^= random.random_range(1..=255);
        if let Ok(manifest) = decode_value::<ImageManifest>(&bytes) {
            assert!(
                manifest
                    .verify_chunk(random.random_range(0..20), &[1; 1024])
                    .is_err()
            );
            assert_eq!(manifest.verify_root(root), Err(ImageError::Manifest(root)));
        }
    }
}
