//! The start that a refused statement names.

use std::fs;

use heronfield_interchange::statement_export::{StatementError, open_statement};
use heronfield_protocol::{AccountId, Timestamp};
use pollster::block_on;

use super::{FIRST_SEGMENT_NAME, start_expiring_cluster};
use crate::support::wait_until;

#[test]
fn name_earliest_start_that_archives_serve() {
    let (mut cluster, _) = start_expiring_cluster();
    cluster.wait_for_new_checkpoint();
    let paths = Vec::from_iter((0..7).map(|index| {
        let directory = cluster.directory.get_data_directory(index);
        directory.join("archive").join(FIRST_SEGMENT_NAME)
    }));
    wait_until("every replica has archived the segment", || {
        paths.iter().all(|path| path.exists())
    });
    cluster.kill_replicas(0..7);
    paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    cluster.restart_replicas(0..7);

    let client = cluster.connect_bank(1);
    let open_from = |from| block_on(open_statement(&client, AccountId(1), from, None));
    let get_named_start = |from| match open_from(from).err() {
        Some(StatementError::StartUnavailable(start)) => start,
        error => panic!("expected StartUnavailable for from={from:?}, got error={error:?}"),
    };
    let start = get_named_start(None);
    assert_eq!(get_named_start(Some(Timestamp(start.0 - 1))), start);
    let mut statement = open_from(Some(start)).unwrap();
    while block_on(statement.read_entries()).unwrap().is_some() {}
}
