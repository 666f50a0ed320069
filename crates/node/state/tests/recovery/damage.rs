//! Flipped bits, truncated and missing files, and wrong execution.

use std::path::Path;

use heronfield_simulated_disk::{ReadFault, SimulatedDisk};
use heronfield_state::StateCounter;
use heronfield_storage::OpenMode;

use crate::cluster::Cluster;
use crate::replica::{Behavior, read_synced_file};
use crate::workload::STATE_PATH;

#[derive(Clone, Copy, Debug)]
pub enum Damage {
    FlipFirstBit,
    FlipMiddleBit,
    Truncate,
    Remove,
    FailRead,
    FailOpen,
}

impl Damage {
    pub const ALL: [Self; 6] = [
        Self::FlipFirstBit,
        Self::FlipMiddleBit,
        Self::Truncate,
        Self::Remove,
        Self::FailRead,
        Self::FailOpen,
    ];
}

pub fn damage_file(disk: &SimulatedDisk, path: &Path, length: u64, damage: Damage) {
    match damage {
        Damage::FlipFirstBit => disk.flip_bit(path, 0),
        Damage::FlipMiddleBit => disk.flip_bit(path, length * 4),
        Damage::FailRead => disk.set_read_fault(path, Some(ReadFault::Byte(length / 2))),
        Damage::FailOpen => disk.set_read_fault(path, Some(ReadFault::Inode)),
        Damage::Remove => disk.mount_file_system().remove_file(path).unwrap(),
        Damage::Truncate => {
            let file = disk
                .mount_file_system()
                .open_file(path, OpenMode::ReadWrite)
                .unwrap();
            file.set_length(length / 3).unwrap();
        }
    }
}

pub fn start_idle_cluster(replica_count: usize) -> Cluster {
    let mut cluster = Cluster::start_replicas(replica_count);
    cluster.run_blocks(200);
    cluster.has_load = false;
    cluster.run_blocks(10);
    cluster
}

#[test]
fn fetch_only_the_damaged_file_at_start() {
    let mut cluster = start_idle_cluster(4);
    cluster.replicas[1].kill_process();
    let snapshot = cluster.replicas[1].disk.take_snapshot();
    for (path, length) in cluster.replicas[1].list_files(STATE_PATH, "") {
        for damage in Damage::ALL {
            let replica = &mut cluster.replicas[1];
            replica.kill_process();
            replica.disk.restore_snapshot(&snapshot);
            damage_file(&replica.disk, &path, length, damage);
            cluster.start_replica(1);
            cluster.wait_until_caught_up(1);
            let received_bytes = cluster.replicas[1].received_bytes;
            assert!(
                received_bytes < 5_000,
                "{damage:?} of {path:?}: {received_bytes}"
            );

            cluster.run_blocks(1);
            cluster.replicas[1].lose_power();
            cluster.start_replica(1);
            cluster.wait_until_caught_up(1);
            assert_eq!(
                cluster.replicas[1].received_bytes, 0,
                "{damage:?} of {path:?}"
            );
        }
    }
}

#[test]
fn fetch_only_the_damaged_chunk_of_the_last_image() {
    let mut cluster = start_idle_cluster(4);
    let replica = &mut cluster.replicas[1];
    replica.kill_process();
    let images = replica.list_files(STATE_PATH, "image-");
    damage_file(&replica.disk, &images[0].0, images[0].1, Damage::Remove);
    damage_file(
        &replica.disk,
        &images[1].0,
        images[1].1,
        Damage::FlipMiddleBit,
    );
    cluster.start_replica(1);
    cluster.wait_until_caught_up(1);
    let replica = &cluster.replicas[1];
    assert_eq!(replica.get_count(StateCounter::ImageFetched), 1);
    assert!(
        (replica.received_bytes as u64) < images[1].1,
        "{}",
        replica.received_bytes
    );
}

#[test]
fn repair_each_other_when_every_replica_starts_damaged() {
    let mut cluster = start_idle_cluster(7);
    for index in 0..7 {
        let replica = &mut cluster.replicas[index];
        replica.lose_power();
        let (path, length) = &replica.list_files(STATE_PATH, "segment-0")[3 * index];
        damage_file(&replica.disk, path, *length, Damage::FlipMiddleBit);
        cluster.start_replica(index);
    }
    for index in 0..7 {
        cluster.wait_until_caught_up(index);
        assert_eq!(
            cluster.replicas[index].get_count(StateCounter::SegmentFetched),
            1
        );
    }
}

#[test]
fn scrub_and_repair_without_leaving_service() {
    let mut cluster = start_idle_cluster(4);
    cluster.replicas[1].kill_process();
    cluster.replicas[1].config.scrub_bytes_per_second = 50_000_000;
    cluster.start_replica(1);
    cluster.wait_until_caught_up(1);
    let feed = cluster.replicas[1].feed;

    let replica = &cluster.replicas[1];
    let segments = replica.list_files(STATE_PATH, "segment-0");
    let image = replica.list_files(STATE_PATH, "image-").pop().unwrap();
    let damages = [
        (&segments[2], Damage::FlipMiddleBit),
        (&segments[5], Damage::Remove),
        (&segments[9], Damage::Truncate),
        (&image, Damage::FlipMiddleBit),
        (&image, Damage::FlipFirstBit),
        (&segments[3], Damage::FailRead),
        (&segments[4], Damage::FailOpen),
        (&image, Damage::FailRead),
        (&image, Damage::FailOpen),
    ];
    for (repair_count, ((path, length), damage)) in (1..).zip(damages) {
        let disk = cluster.replicas[1].disk.clone();
        let expected_contents = read_synced_file(&disk, path);
        damage_file(&disk, path, *length, damage);
        cluster.run_until(|cluster| cluster.replicas[1].alarms.contains_key("state_damaged"));
        cluster.run_until(|cluster| cluster.replicas[1].alarms.is_empty());
        assert_eq!(
            cluster.replicas[1].get_count(StateCounter::Repaired),
            repair_count
        );
        assert!(read_synced_file(&disk, path) == expected_contents);
    }
    assert_eq!(cluster.replicas[1].feed, feed);
}

#[test]
fn never_answer_from_a_damaged_segment() {
    let mut cluster = Cluster::start_replicas(4);
    cluster.run_blocks(60);
    let replica = &cluster.replicas[1];
    for (path, length) in replica.list_files(STATE_PATH, "segment-0") {
        (0..length)
            .step_by(40)
            .for_each(|offset| replica.disk.flip_bit(&path, offset * 8));
    }
    cluster.run_until(|cluster| cluster.replicas[1].feed.is_none());
    cluster.wait_until_caught_up(1);
    cluster.run_blocks(100);
    assert!(cluster.replicas[1].get_count(StateCounter::SegmentFetched) > 10);
}

#[test]
fn detect_and_repair_a_diverged_state() {
    let mut cluster = Cluster::start_replicas(4);
    for divergence_count in 1..=20 {
        cluster.replicas[1].corrupted_height = Some(cluster.chain.blocks.len() as u64 + 3);
        cluster.run_until(|cluster| {
            cluster.replicas[1].feed.is_none() && cluster.replicas[1].may_diverge
        });
        cluster.wait_until_caught_up(1);
        assert_eq!(
            cluster.replicas[1].get_count(StateCounter::Diverged),
            divergence_count
        );
        assert!(cluster.replicas[1].alarms.contains_key("state_diverged"));
    }
}

#[test]
fn discard_a_divergence_that_no_certificate_has_exposed() {
    let mut cluster = Cluster::start_replicas(4);
    for _ in 0..20 {
        cluster.wait_until_caught_up(1);
        cluster.replicas[1].corrupted_height = Some(cluster.chain.blocks.len() as u64 + 2);
        cluster.run_until(|cluster| cluster.replicas[1].may_diverge);
        cluster.replicas[1].is_connected = false;
        cluster.run_blocks(40);
        cluster.replicas[1].is_connected = true;
        cluster.run_until(|cluster| !cluster.replicas[1].may_diverge);
    }
    cluster.run_blocks(100);
    assert_eq!(cluster.replicas[1].get_count(StateCounter::Diverged), 20);
}

#[test]
fn rewrite_damaged_segment_roots_while_running() {
    let mut cluster = start_idle_cluster(4);
    cluster.replicas[1].kill_process();
    cluster.replicas[1].config.scrub_bytes_per_second = 50_000_000;
    cluster.start_replica(1);
    cluster.wait_until_caught_up(1);
    let (disk, path) = (
        cluster.replicas[1].disk.clone(),
        Path::new(STATE_PATH).join("segment-roots"),
    );
    let expected_contents = read_synced_file(&disk, &path);
    for damage in [Damage::FailRead, Damage::FlipMiddleBit, Damage::Remove] {
        damage_file(&disk, &path, expected_contents.len() as u64, damage);
        cluster.run_blocks(100);
        assert!(
            read_synced_file(&disk, &path) == expected_contents,
            "{damage:?}"
        );
    }
}

#[test]
fn repair_the_older_image_from_restarted_peers() {
    let mut cluster = start_idle_cluster(4);
    cluster.replicas[1].config.scrub_bytes_per_second = 50_000_000;
    for index in 0..4 {
        cluster.replicas[index].kill_process();
        cluster.start_replica(index);
        cluster.wait_until_caught_up(index);
    }
    let disk = cluster.replicas[1].disk.clone();
    let (path, length) = cluster.replicas[1]
        .list_files(STATE_PATH, "image-")
        .remove(0);
    let expected_contents = read_synced_file(&disk, &path);
    damage_file(&disk, &path, length, Damage::FlipMiddleBit);
    cluster.run_until(|cluster| cluster.replicas[1].get_count(StateCounter::Repaired) == 1);
    assert!(read_synced_file(&disk, &path) == expected_contents);
}

#[test]
fn repair_other_files_while_no_peer_has_one() {
    let mut cluster = Cluster::start_replicas(4);
    cluster.replicas[1].kill_process();
    cluster.replicas[1].config.scrub_bytes_per_second = 50_000_000;
    cluster.start_replica(1);
    cluster.run_blocks(200);
    cluster.has_load = false;
    cluster.run_blocks(10);
    let disk = cluster.replicas[1].disk.clone();
    let images = cluster.replicas[1].list_files(STATE_PATH, "image-");
    let segments = cluster.replicas[1].list_files(STATE_PATH, "segment-0");
    for ((path, length), is_obtainable) in [
        (&images[0], false),
        (&segments[2], false),
        (&segments[5], true),
        (&images[1], true),
    ] {
        let expected_contents = read_synced_file(&disk, path);
        for index in (0..4).filter(|&index| index == 1 || !is_obtainable) {
            damage_file(&cluster.replicas[index].disk, path, *length, Damage::Remove);
        }
        let name = path.file_name().unwrap().to_str().unwrap();
        let is_reported = |cluster: &Cluster| {
            cluster.replicas[1]
                .alarms
                .get("state_damaged")
                .is_some_and(|text| text.contains(name))
        };
        cluster.run_until(is_reported);
        if is_obtainable {
            cluster.run_until(|cluster| !is_reported(cluster));
            assert!(read_synced_file(&disk, path) == expected_contents);
        }
    }
}

#[test]
fn reach_the_end_of_a_scrub_cycle_while_the_history_grows_faster() {
    let mut cluster = start_idle_cluster(4);
    cluster.replicas[1].kill_process();
    // Ten steps per second, of one segment each.
    cluster.replicas[1].config.scrub_bytes_per_second = 10 * (256 << 10);
    cluster.has_load = true;
    cluster.start_replica(1);
    cluster.wait_until_caught_up(1);
    cluster.run_blocks(50);
    let (disk, path) = (
        cluster.replicas[1].disk.clone(),
        Path::new(STATE_PATH).join("segment-roots"),
    );
    let expected_prefix = read_synced_file(&disk, &path);
    disk.flip_bit(&path, 0);
    let is_repaired = (0..30).any(|_| {
        cluster.run_blocks(50);
        read_synced_file(&disk, &path).starts_with(&expected_prefix)
    });
    assert!(is_repaired);
}

#[test]
fn keep_pending_repairs_across_a_state_transfer() {
    for prefix in ["segment-0", "image-"] {
        let mut cluster = Cluster::start_replicas(4);
        cluster.run_blocks(200);
        let image_count = cluster.replicas[1].get_count(StateCounter::ImageWritten);
        cluster.run_until(|cluster| {
            cluster.replicas[1].get_count(StateCounter::ImageWritten) > image_count
        });
        cluster.run_blocks(4);
        cluster.has_load = false;
        cluster.run_blocks(10);
        let disk = cluster.replicas[1].disk.clone();
        let mut files = cluster.replicas[1].list_files(STATE_PATH, prefix);
        let (path, length) = files.remove(if prefix == "image-" { 1 } else { 12 });
        let expected_contents = read_synced_file(&disk, &path);
        damage_file(&disk, &path, length, Damage::FlipMiddleBit);

        // A peer's request finds the damage, and no scrubber would find it again.
        cluster.replicas[0].behavior = Behavior::Refusing;
        cluster.replicas[3].behavior = Behavior::Refusing;
        cluster.replicas[2].replace_disk();
        cluster.replicas[2].behavior = Behavior::Refusing;
        cluster.start_replica(2);
        cluster.run_until(|cluster| cluster.replicas[1].alarms.contains_key("state_damaged"));
        cluster.replicas[2].kill_process();

        cluster.replicas[1].is_connected = false;
        (cluster.log_length, cluster.has_load) = (3, true);
        cluster.run_blocks(5);
        (cluster.replicas[1].is_connected, cluster.has_load) = (true, false);
        cluster.run_until(|cluster| cluster.replicas[1].feed.is_none());
        cluster.run_blocks(1);
        cluster.replicas[0].behavior = Behavior::Honest;
        cluster.replicas[3].behavior = Behavior::Honest;
        cluster.wait_until_caught_up(1);
        cluster.run_blocks(100);
        assert!(cluster.replicas[1].alarms.is_empty());
        assert!(
            read_synced_file(&disk, &path) == expected_contents,
            "{path:?}"
        );
    }
}
