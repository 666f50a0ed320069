//! What duplicates make execution read from the disk.

use heronfield_protocol::Parameters;

use crate::cluster::Cluster;
use crate::workload::STATE_PATH;

/// The replicas have no cache of written records, like one that has just restarted.
#[test]
fn read_each_recent_record_from_the_disk_about_once() {
    let parameters = Parameters {
        segment_record_count: 4096,
        retention_bytes: 1 << 30,
        ..Parameters::default()
    };
    let mut cluster = Cluster::start_with(4, parameters, 0);
    cluster.chain.operations_per_block = 200;
    cluster.run_blocks(300);
    let replica = &cluster.replicas[0];
    let segments = replica.list_files(STATE_PATH, "segment-0");
    let history_bytes: u64 = segments.iter().map(|(_, length)| length).sum();
    let read_bytes = replica.disk.get_statistics().read_bytes;
    assert!(
        (1..2 * history_bytes).contains(&read_bytes),
        "read_bytes={read_bytes}, history_bytes={history_bytes}"
    );
}
