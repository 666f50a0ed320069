//! The real and the simulated file system behave alike, and the helpers survive power loss.

use std::io::ErrorKind;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use heronfield_simulated_disk::{PowerLoss, SimulatedDisk};
use heronfield_storage::{
    AlignedBuffer, DataDirectory, DataDirectoryError, FileSystem, Identity, OpenMode, OsFileSystem,
    SECTOR_SIZE, TimeoutFileSystem, Wal, WalConfig, WalLoss, WalRecovery, create_directory_durably,
    read_file, replace_file,
};

const IDENTITY: Identity = Identity {
    cluster_id: [7; 32],
    replica_index: 3,
};
const WAL_CONFIG: WalConfig = WalConfig {
    segment_size: 2 << 20,
    prewritten_segment_count: 1,
};

fn run_on_both_file_systems(check: impl Fn(Arc<dyn FileSystem>, &Path)) {
    check(Arc::new(OsFileSystem), tempfile::tempdir().unwrap().path());
    check(SimulatedDisk::new(0).mount_file_system(), Path::new("/"));
    let (root, timeout) = (tempfile::tempdir().unwrap(), Duration::from_secs(60));
    let timed = TimeoutFileSystem::new(Arc::new(OsFileSystem), root.path().into(), timeout);
    check(Arc::new(timed), root.path());
}

#[test]
fn read_and_write_at_offsets() {
    run_on_both_file_systems(|file_system, root| {
        let path = root.join("file");
        let file = file_system.open_file(&path, OpenMode::Create).unwrap();
        file.write_at(2, b"abc").unwrap();
        file.set_length(4).unwrap();
        file.sync_data().unwrap();
        assert_eq!(read_file(&*file_system, &path).unwrap().unwrap(), b"\0\0ab");
        let error = file.read_at(2, &mut [0; 3]).unwrap_err();
        assert!(error.is_end_of_file());
        assert!(
            error
                .to_string()
                .starts_with(&format!("cannot read {}", path.display()))
        );
        let read_only_file = file_system.open_file(&path, OpenMode::Read).unwrap();
        read_only_file.write_at(0, b"x").unwrap_err();
        assert!(file_system.get_free_space(root).unwrap() > 0);
    });
}

#[test]
fn mix_bulk_and_buffered_transfers_at_any_alignment() {
    run_on_both_file_systems(|file_system, root| {
        let file = file_system
            .open_file(&root.join("file"), OpenMode::Create)
            .unwrap();
        let length = (2 << 20) + SECTOR_SIZE;
        let (mut expected, mut actual) = (AlignedBuffer::new(length), AlignedBuffer::new(length));
        for (byte, offset) in [(1, 0), (2, 1), (3, SECTOR_SIZE)] {
            expected[offset..].fill(byte);
            file.write_bulk_at(offset as u64, &expected[offset..])
                .unwrap();
            file.read_at(0, &mut actual).unwrap();
            assert!(actual[..] == expected[..], "offset={offset}");
        }
        file.write_at(length as u64 - 1, &[9, 9]).unwrap();
        expected[length - 1] = 9;
        file.read_bulk_at(0, &mut actual).unwrap();
        assert!(actual[..] == expected[..]);
        let error = file
            .read_bulk_at(SECTOR_SIZE as u64, &mut actual)
            .unwrap_err();
        assert!(error.is_end_of_file(), "{error}");
    });
}

#[test]
fn rename_link_and_remove_entries() {
    run_on_both_file_systems(|file_system, root| {
        let directory = root.join("a/b");
        create_directory_durably(&*file_system, &directory).unwrap();
        let [first, second, third] = ["1", "2", "3"].map(|name| directory.join(name));
        replace_file(&*file_system, &first, b"old").unwrap();
        file_system.create_hard_link(&first, &second).unwrap();
        let error = file_system.create_hard_link(&first, &second).unwrap_err();
        assert_eq!(error.cause.kind(), ErrorKind::AlreadyExists);
        file_system.open_file(&first, OpenMode::Create).unwrap();
        file_system.rename_file(&second, &third).unwrap();
        assert_eq!(file_system.list_directory(&directory).unwrap(), ["1", "3"]);

        let file = file_system.open_file(&third, OpenMode::Read).unwrap();
        file_system.remove_file(&third).unwrap();
        file_system.sync_directory(&directory).unwrap();
        assert_eq!(file.get_length().unwrap(), 3);
        assert!(file_system.remove_file(&third).unwrap_err().is_not_found());
    });
}

#[test]
fn recover_append_larger_than_a_segment() {
    run_on_both_file_systems(|file_system, root| {
        let payload: Vec<u8> = (0..5_000_000).map(|index| (index % 251) as u8).collect();
        let mut wal = Wal::create_log(file_system.clone(), root, WAL_CONFIG, b"first").unwrap();
        wal.append_parts(&[&payload], 1).unwrap();
        let WalRecovery::Intact { appends, .. } = Wal::open_log(file_system, root).unwrap() else {
            panic!("expected an intact WAL");
        };
        assert!(
            appends
                .iter()
                .map(|append| &append.bytes[..])
                .eq([b"first", &payload[..]])
        );
    });
}

#[test]
fn refuse_locked_foreign_or_initialized_data_directory() {
    run_on_both_file_systems(|file_system, root| {
        let open_directory =
            |identity| DataDirectory::open_for_replica(&*file_system, root, identity);
        let directory =
            DataDirectory::create_for_replica(&*file_system, root, IDENTITY, b"first").unwrap();
        assert!(matches!(
            open_directory(IDENTITY),
            Err(DataDirectoryError::Locked { .. })
        ));
        directory.finish_creation(&*file_system).unwrap();
        drop(directory);
        for (cluster_id, replica_index) in [([7; 32], 4), ([8; 32], 3)] {
            let result = open_directory(Identity {
                cluster_id,
                replica_index,
            });
            assert!(matches!(
                result,
                Err(DataDirectoryError::ForeignIdentity { .. })
            ));
        }
        let result = DataDirectory::create_for_replica(&*file_system, root, IDENTITY, b"first");
        assert!(matches!(result, Err(DataDirectoryError::NotEmpty { .. })));
        assert!(!open_directory(IDENTITY).unwrap().was_adopted());
    });
}

#[test]
fn adopt_directory_without_identity_as_lost_disk() {
    run_on_both_file_systems(|file_system, root| {
        let path = root.join("data");
        // First a missing directory, then one with a WAL and a damaged identity file.
        for _ in 0..2 {
            let directory =
                DataDirectory::open_for_replica(&*file_system, &path, IDENTITY).unwrap();
            assert!(directory.was_adopted());
            let wal_path = directory.get_wal_path();
            let recovery = Wal::open_log(file_system.clone(), &wal_path).unwrap();
            assert!(matches!(recovery, WalRecovery::Lost(WalLoss::Missing)));
            Wal::create_log(file_system.clone(), &wal_path, WAL_CONFIG, b"").unwrap();
            replace_file(&*file_system, &path.join("identity"), b"damaged").unwrap();
        }
    });
}

#[test]
fn replace_file_atomically_under_power_loss() {
    let path = Path::new("/file");
    for seed in 0..100 {
        for operation_count in 0..=5 {
            let disk = SimulatedDisk::new(seed);
            replace_file(&*disk.mount_file_system(), path, b"old").unwrap();
            disk.crash_after_operations(operation_count);
            let is_complete = replace_file(&*disk.mount_file_system(), path, &[1; 2_000]).is_ok();
            assert_eq!(is_complete, operation_count == 5);
            disk.lose_power();
            let contents = read_file(&*disk.mount_file_system(), path)
                .unwrap()
                .unwrap();
            assert!(contents == [1; 2_000] || (!is_complete && contents == b"old"));
        }
    }
}

#[test]
fn lose_unsynced_data_and_entries_on_simulated_disk() {
    let disk = SimulatedDisk::new(0);
    let file_system = disk.mount_file_system();
    let unsynced_file = file_system
        .open_file(Path::new("/a"), OpenMode::Create)
        .unwrap();
    file_system.sync_directory(Path::new("/")).unwrap();
    unsynced_file.write_at(0, b"data").unwrap();
    let unlisted_file = file_system
        .open_file(Path::new("/b"), OpenMode::Create)
        .unwrap();
    unlisted_file.sync_data().unwrap();
    disk.lose_power_with(PowerLoss::DropAll);
    assert_eq!(disk.list_files(Path::new("/")), [("/a".into(), 0)]);
    unsynced_file.sync_data().unwrap_err();
}

#[test]
fn replace_a_lost_wal_on_a_file_system_of_its_own() {
    let directory = tempfile::tempdir().unwrap();
    let root = directory.path();
    std::fs::create_dir(root.join("lost+found")).unwrap();
    for name in ["README", "segment-000009", "manifest.tmp"] {
        std::fs::write(root.join(name), "old").unwrap();
    }
    Wal::create_log(Arc::new(OsFileSystem), root, WAL_CONFIG, b"first").unwrap();
    assert_eq!(
        OsFileSystem.list_directory(root).unwrap(),
        ["README", "lost+found", "manifest", "segment-000000"]
    );
}
