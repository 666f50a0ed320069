use std::collections::BTreeSet;
use std::fs;
use std::path::PathBuf;

use heronfield_storage::replace_file;
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::*;

struct TestDisk(tempfile::TempDir);

impl TestDisk {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn start_process(&self) -> FaultyFileSystem {
        FaultyFileSystem::new(self.0.path(), &self.get_path("journal"), Arc::default()).unwrap()
    }

    fn lose_power(&self, loss_probability: f64, seed: u64) {
        let mut random = StdRng::seed_from_u64(seed);
        apply_power_loss(&self.get_path("journal"), loss_probability, &mut random).unwrap();
    }

    fn read_file(&self, name: &str) -> Option<Vec<u8>> {
        fs::read(self.get_path(name)).ok()
    }
}

#[test]
fn keep_synced_and_drop_unsynced_changes_of_all_earlier_processes() {
    let disk = TestDisk::new();
    let first = disk.start_process();
    for name in ["overwritten", "truncated", "removed", "synced later"] {
        replace_file(&first, &disk.get_path(name), b"old").unwrap();
    }
    let open_file = |name| {
        first
            .open_file(&disk.get_path(name), OpenMode::ReadWrite)
            .unwrap()
    };
    open_file("overwritten").write_at(1, b"longer").unwrap();
    open_file("truncated").set_length(1).unwrap();
    open_file("synced later").write_at(0, b"new").unwrap();
    first.remove_file(&disk.get_path("removed")).unwrap();
    first.create_directory(&disk.get_path("directory")).unwrap();
    replace_file(&first, &disk.get_path("directory/file"), b"new").unwrap();
    first
        .open_file(&disk.get_path("created"), OpenMode::Create)
        .unwrap()
        .sync_data()
        .unwrap();
    drop(first);
    let second = disk.start_process();
    second
        .open_file(&disk.get_path("synced later"), OpenMode::Read)
        .unwrap()
        .sync_data()
        .unwrap();
    disk.lose_power(1.0, 0);
    for name in ["overwritten", "truncated", "removed"] {
        assert_eq!(disk.read_file(name).unwrap(), b"old", "name={name}");
    }
    assert_eq!(disk.read_file("synced later").unwrap(), b"new");
    assert!(!disk.get_path("created").exists() && !disk.get_path("directory").exists());
}

#[test]
fn tear_and_reorder_unsynced_writes() {
    let create_outcome = |seed| {
        let disk = TestDisk::new();
        let file_system = disk.start_process();
        replace_file(&file_system, &disk.get_path("file"), &[1; 1024]).unwrap();
        let file = file_system
            .open_file(&disk.get_path("file"), OpenMode::ReadWrite)
            .unwrap();
        file.write_at(512, &[2; 1024]).unwrap();
        disk.lose_power(0.5, seed);
        Vec::from_iter(disk.read_file("file").unwrap().into_iter().step_by(512))
    };
    let expected: [&[u8]; 6] = [
        &[1, 1],
        &[1, 2],
        &[1, 1, 0],
        &[1, 1, 2],
        &[1, 2, 0],
        &[1, 2, 2],
    ];
    assert_eq!(
        (0..64).map(create_outcome).collect::<BTreeSet<_>>(),
        expected.map(Vec::from).into()
    );
}

#[test]
fn keep_or_lose_unsynced_rename_atomically() {
    let create_outcome = |seed| {
        let disk = TestDisk::new();
        let file_system = disk.start_process();
        replace_file(&file_system, &disk.get_path("source"), &[2]).unwrap();
        replace_file(&file_system, &disk.get_path("destination"), &[1]).unwrap();
        file_system
            .rename_file(&disk.get_path("source"), &disk.get_path("destination"))
            .unwrap();
        disk.lose_power(0.5, seed);
        (disk.read_file("source"), disk.read_file("destination"))
    };
    let expected = [(Some(vec![2]), Some(vec![1])), (None, Some(vec![2]))];
    assert_eq!(
        (0..16).map(create_outcome).collect::<BTreeSet<_>>(),
        expected.into()
    );
}
