//! The WAL under power loss, torn writes, failed syncs and damage.

use std::path::{Path, PathBuf};

use heronfield_simulated_disk::{PowerLoss, ReadFault, SimulatedDisk};
use heronfield_storage::{
    OpenMode, SECTOR_SIZE, Wal, WalAppend, WalConfig, WalError, WalLoss, WalRecovery, read_file,
    replace_checksummed_file,
};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

const DIRECTORY: &str = "/data/wal";
const CONFIG: WalConfig = WalConfig {
    segment_size: 4 * SECTOR_SIZE as u64,
    prewritten_segment_count: 1,
};

fn make_append(height: u64, length: usize) -> WalAppend {
    let bytes = (0..length).map(|index| (index as u64 * 31 + height) as u8 | 1);
    let bytes = bytes.collect();
    WalAppend { height, bytes }
}

fn create_wal(disk: &SimulatedDisk) -> Result<Wal, WalError> {
    let first_append = make_append(0, 10);
    Wal::create_log(
        disk.mount_file_system(),
        DIRECTORY.as_ref(),
        CONFIG,
        &first_append.bytes,
    )
}

fn write_append(wal: &mut Wal, append: &WalAppend) -> Result<(), WalError> {
    let (head, tail) = append.bytes.split_at(append.bytes.len() / 3);
    wal.append_parts(&[head, &[], tail], append.height)
}

/// Creates a WAL with one further append for each of `lengths`, and returns all of its appends.
fn create_filled_wal(disk: &SimulatedDisk, lengths: &[usize]) -> (Wal, Vec<WalAppend>) {
    let mut wal = create_wal(disk).unwrap();
    let mut appends = vec![make_append(0, 10)];
    for (height, &length) in (1..).zip(lengths) {
        appends.push(make_append(height, length));
        write_append(&mut wal, appends.last().unwrap()).unwrap();
    }
    (wal, appends)
}

fn open_wal(disk: &SimulatedDisk) -> Result<WalRecovery, WalError> {
    Wal::open_log(disk.mount_file_system(), DIRECTORY.as_ref())
}

fn open_intact_wal(disk: &SimulatedDisk) -> (Wal, Vec<WalAppend>) {
    match open_wal(disk).unwrap() {
        WalRecovery::Intact { wal, appends, .. } => (*wal, appends),
        WalRecovery::Lost(loss) => panic!("expected an intact WAL: {loss}"),
    }
}

fn open_lost_wal(disk: &SimulatedDisk) -> WalLoss {
    match open_wal(disk).unwrap() {
        WalRecovery::Lost(loss) => loss,
        WalRecovery::Intact { appends, .. } => panic!("expected a loss: {} appends", appends.len()),
    }
}

fn get_segment_path(file_index: u64) -> PathBuf {
    Path::new(DIRECTORY).join(format!("segment-{file_index:06}"))
}

/// What the WAL must contain. The append at index `i` has height `i`.
struct Model {
    appends: Vec<WalAppend>,
    synced_count: usize,
    truncated_height: Option<u64>,
}

impl Model {
    fn new() -> Self {
        Self {
            appends: vec![make_append(0, 10)],
            synced_count: 1,
            truncated_height: None,
        }
    }

    /// Appends and truncates until `append_count` appends are done or one fails.
    fn run_workload(&mut self, wal: &mut Wal, seed: u64, append_count: usize) {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        for _ in 0..append_count {
            let height = self.appends.len() as u64;
            let max_length = [1, 5_000, 5_000, 40_000][random.random_range(0..4)];
            let append = make_append(height, random.random_range(0..max_length));
            self.appends.push(append.clone());
            if write_append(wal, &append).is_err() {
                return;
            }
            self.synced_count += 1;
            if random.random_bool(0.4) {
                let truncated_height = height.saturating_sub(random.random_range(0..3));
                wal.truncate_through(truncated_height);
                self.truncated_height = self.truncated_height.max(Some(truncated_height));
            }
        }
    }

    fn check_recovery(&mut self, recovered: &[WalAppend]) {
        let first_height = recovered[0].height as usize;
        let end_height = first_height + recovered.len();
        assert!(end_height >= self.synced_count, "a synced append is lost");
        assert!(first_height as u64 <= self.truncated_height.map_or(0, |height| height + 1));
        assert!(recovered == &self.appends[first_height..end_height]);
        self.appends.truncate(end_height);
        self.synced_count = end_height;
    }
}

#[test]
fn keep_synced_appends_after_power_loss_at_every_operation() {
    for seed in 0..20 {
        for operation_count in 0.. {
            let disk = SimulatedDisk::new(seed * 1_000 + operation_count);
            let mut model = Model::new();
            let mut wal = create_wal(&disk).unwrap();
            disk.crash_after_operations(operation_count);
            model.run_workload(&mut wal, seed, 25);
            if !disk.has_crashed() {
                break;
            }
            disk.lose_power();
            let (mut wal, appends) = open_intact_wal(&disk);
            model.check_recovery(&appends);
            model.run_workload(&mut wal, seed + 1, 3);
            disk.lose_power();
            model.check_recovery(&open_intact_wal(&disk).1);
        }
    }
}

#[test]
fn keep_synced_appends_through_repeated_faults_including_during_recovery() {
    for seed in 0..100 {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
        let disk = SimulatedDisk::new(seed);
        let mut model = Model::new();
        create_wal(&disk).unwrap();
        for _ in 0..100 {
            disk.crash_after_operations(random.random_range(0..40));
            match open_wal(&disk) {
                Ok(WalRecovery::Intact {
                    mut wal, appends, ..
                }) => {
                    model.check_recovery(&appends);
                    if random.random_bool(0.2) {
                        disk.fail_next_sync();
                    }
                    model.run_workload(&mut wal, random.random(), 40);
                }
                Ok(WalRecovery::Lost(loss)) => panic!("seed={seed}: {loss}"),
                Err(_) => {}
            }
            match random.random() {
                true => disk.lose_power(),
                false => disk.kill_process(),
            }
        }
    }
}

#[test]
fn drop_append_torn_at_every_offset() {
    let template = SimulatedDisk::new(0);
    let (_, synced_appends) = create_filled_wal(&template, &[100]);
    let snapshot = template.take_snapshot();
    // Exactly fills two sectors, so that no byte of the write is zero padding.
    let torn_append = make_append(2, 2 * (SECTOR_SIZE - 48));
    for offset in 1..2 * SECTOR_SIZE {
        for power_loss in [PowerLoss::KeepPrefix(offset), PowerLoss::DropPrefix(offset)] {
            let disk = SimulatedDisk::new(0);
            disk.restore_snapshot(&snapshot);
            let (mut wal, _) = open_intact_wal(&disk);
            disk.crash_after_operations(1);
            write_append(&mut wal, &torn_append).unwrap_err();
            disk.lose_power_with(power_loss);

            let (mut wal, appends) = open_intact_wal(&disk);
            assert!(appends == synced_appends, "{power_loss:?}");
            write_append(&mut wal, &make_append(2, 7)).unwrap();
            let (_, appends) = open_intact_wal(&disk);
            assert_eq!(appends[2..], [make_append(2, 7)], "{power_loss:?}");
        }
    }
}

#[test]
fn never_combine_two_torn_appends() {
    let disk = SimulatedDisk::new(0);
    let (_, synced_appends) = create_filled_wal(&disk, &[]);
    let tears = [
        (1, PowerLoss::DropPrefix(SECTOR_SIZE)),
        (3, PowerLoss::KeepPrefix(SECTOR_SIZE)),
    ];
    for (byte, power_loss) in tears {
        let (mut wal, _) = open_intact_wal(&disk);
        disk.crash_after_operations(1);
        wal.append_parts(&[&[byte; 6_000]], 1).unwrap_err();
        disk.lose_power_with(power_loss);
    }
    assert_eq!(open_intact_wal(&disk).1, synced_appends);
}

#[test]
fn ignore_valid_sectors_inside_a_payload() {
    let other_disk = SimulatedDisk::new(0);
    create_filled_wal(&other_disk, &[1, 1, 1]);
    let sectors = read_file(&*other_disk.mount_file_system(), &get_segment_path(0));
    let sectors = sectors.unwrap().unwrap();
    for padding_length in 0..SECTOR_SIZE {
        let disk = SimulatedDisk::new(0);
        let (mut wal, synced_appends) = create_filled_wal(&disk, &[]);
        disk.crash_after_operations(1);
        let parts = [
            &vec![0; padding_length],
            &sectors[2 * SECTOR_SIZE..][..SECTOR_SIZE],
        ];
        wal.append_parts(&parts, 1).unwrap_err();
        disk.lose_power_with(PowerLoss::DropPrefix(SECTOR_SIZE));
        assert_eq!(open_intact_wal(&disk).1, synced_appends);
    }
}

#[test]
fn report_flipped_bit_in_any_append_but_the_newest() {
    let disk = SimulatedDisk::new(0);
    let (_, appends) = create_filled_wal(&disk, &[100, 9_000, 0, 100]);
    let snapshot = disk.take_snapshot();
    for position in 0..7 {
        for byte_index in (0..64).chain([2_000, 4_095]) {
            disk.restore_snapshot(&snapshot);
            let offset = position % 4 * SECTOR_SIZE as u64 + byte_index;
            disk.flip_bit(&get_segment_path(position / 4), offset * 8);
            match position {
                6 => assert!(open_intact_wal(&disk).1 == appends[..4]),
                _ => assert_eq!(open_lost_wal(&disk), WalLoss::DamagedSector { position }),
            }
        }
    }
}

#[test]
fn report_any_missing_or_truncated_file() {
    let disk = SimulatedDisk::new(0);
    assert_eq!(open_lost_wal(&disk), WalLoss::Missing);
    create_filled_wal(&disk, &[9_000, 9_000, 9_000]);
    let snapshot = disk.take_snapshot();
    let files = disk.list_files(DIRECTORY.as_ref());
    assert_eq!(files.len(), 4);
    for (path, length) in files {
        disk.restore_snapshot(&snapshot);
        let file = disk
            .mount_file_system()
            .open_file(&path, OpenMode::ReadWrite)
            .unwrap();
        for new_length in [length - 1, length / 2, 0] {
            file.set_length(new_length).unwrap();
            open_lost_wal(&disk);
        }
        disk.mount_file_system().remove_file(&path).unwrap();
        open_lost_wal(&disk);
    }
}

#[test]
fn never_open_as_empty_after_power_loss_during_creation() {
    for seed in 0..50 {
        for operation_count in 0.. {
            let disk = SimulatedDisk::new(seed);
            let (_, old_appends) = create_filled_wal(&disk, &[9_000, 9_000]);
            disk.crash_after_operations(operation_count);
            let is_complete = create_wal(&disk).is_ok();
            disk.lose_power();
            match open_wal(&disk).unwrap() {
                WalRecovery::Intact { appends, .. } => assert!(
                    appends == [make_append(0, 10)] || (!is_complete && appends == old_appends)
                ),
                WalRecovery::Lost(loss) => assert!(!is_complete && loss == WalLoss::Missing),
            }
            if is_complete {
                break;
            }
        }
    }
}

#[test]
fn sync_recovered_append_of_killed_process() {
    let disk = SimulatedDisk::new(0);
    let (mut wal, _) = create_filled_wal(&disk, &[]);
    disk.crash_after_operations(1);
    write_append(&mut wal, &make_append(1, 100)).unwrap_err();
    disk.kill_process();
    assert_eq!(open_intact_wal(&disk).1.len(), 2);
    disk.lose_power_with(PowerLoss::DropAll);
    assert_eq!(open_intact_wal(&disk).1.len(), 2);
}

#[test]
fn refuse_appends_after_failed_sync_or_full_disk() {
    for is_full in [false, true] {
        let disk = SimulatedDisk::new(0);
        let (mut wal, appends) = create_filled_wal(&disk, &[100]);
        match is_full {
            true => disk.set_capacity(Some(disk.get_used_space())),
            false => disk.fail_next_sync(),
        }
        let error = write_append(&mut wal, &make_append(2, 20_000)).unwrap_err();
        assert!(error.to_string().contains("segment-000001"), "{error}");
        disk.clear_faults();
        assert!(matches!(
            wal.append_parts(&[], 2),
            Err(WalError::Failed { .. })
        ));
        assert_eq!(open_intact_wal(&disk).1, appends);
    }
}

#[test]
fn truncate_only_a_prefix_and_never_the_newest_append() {
    let disk = SimulatedDisk::new(0);
    let mut wal = create_wal(&disk).unwrap();
    for height in [1, 5, 2] {
        wal.append_parts(&[], height).unwrap();
    }
    wal.truncate_through(4);
    assert_eq!(wal.get_retained_size(), 2 * SECTOR_SIZE as u64);
    wal.truncate_through(u64::MAX);
    wal.append_parts(&[], 3).unwrap();
    let (_, appends) = open_intact_wal(&disk);
    assert_eq!(appends, [make_append(2, 0), make_append(3, 0)]);
}

#[test]
fn use_one_write_and_one_sync_per_append_in_steady_state() {
    let disk = SimulatedDisk::new(0);
    let mut wal = create_wal(&disk).unwrap();
    let mut append_range = |heights: std::ops::Range<u64>| {
        for height in heights {
            write_append(&mut wal, &make_append(height, 100)).unwrap();
            wal.truncate_through(height.saturating_sub(10));
        }
        (disk.get_statistics().operation_count, wal.get_total_size())
    };
    let (operation_count, total_size) = append_range(1..100);
    assert_eq!(
        append_range(100..1_100),
        (operation_count + 2_000, total_size)
    );
}

#[test]
fn refuse_unknown_format_version() {
    let disk = SimulatedDisk::new(0);
    create_wal(&disk).unwrap();
    let path = Path::new(DIRECTORY).join("manifest");
    replace_checksummed_file(&*disk.mount_file_system(), &path, 99, &()).unwrap();
    let error = open_wal(&disk).unwrap_err();
    assert!(error.to_string().contains("format version 99"), "{error}");
}

#[test]
fn report_a_loss_for_any_unreadable_sector_but_not_for_a_denied_permission() {
    let disk = SimulatedDisk::new(1);
    let (mut wal, _) = create_filled_wal(&disk, &[9000; 5]);
    // The first files become unused.
    wal.truncate_through(4);
    write_append(&mut wal, &make_append(6, 10)).unwrap();
    let (_, expected_appends) = open_intact_wal(&disk);
    for (path, length) in disk.list_files(DIRECTORY.as_ref()) {
        let faults = (0..length).step_by(SECTOR_SIZE).map(ReadFault::Byte);
        for fault in faults.chain([ReadFault::Inode]) {
            disk.set_read_fault(&path, Some(fault));
            let loss = open_lost_wal(&disk);
            assert!(
                matches!(
                    loss,
                    WalLoss::UnreadableSegment { .. } | WalLoss::DamagedManifest
                ),
                "path={path:?} fault={fault:?}: {loss}"
            );
        }
        disk.set_read_fault(&path, Some(ReadFault::Permission));
        assert!(
            matches!(open_wal(&disk), Err(WalError::Io(_))),
            "path={path:?}"
        );
        disk.set_read_fault(&path, None);
        assert_eq!(open_intact_wal(&disk).1, expected_appends);
    }
}
