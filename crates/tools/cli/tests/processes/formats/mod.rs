//! The files of format version 1 stay readable, and any other version is refused by name.

mod fixture;
mod id_import;
mod network;
mod payments;

use std::fs;

use heronfield_storage::{OsFileSystem, replace_checksummed_file};
use serde_json::json;

use crate::support::{BackgroundCommand, run_command};
use crate::view_reset::run_step;
use fixture::{AUDIT, Fixture, RUN_REPLICA, VERIFY_RECEIPT};

const UNKNOWN_VERSION: u32 = 99;
const REMEDY: &str = "a format changed; see crates/tools/cli/tests/fixtures/README.md";

#[test]
fn reproduce_certified_root_of_fixture() {
    let fixture = Fixture::copy_files();
    let mut expected = fixture.read_json("expected.json");
    // The release that wrote the fixture printed no epoch.
    expected["receipt"]["epoch"] = json!(0);
    for (command, name) in [(AUDIT, "audit"), (VERIFY_RECEIPT, "receipt")] {
        let result = run_command(fixture.get_root(), command);
        assert_eq!(result.exit_code, Some(0), "{REMEDY}: {result:#?}");
        assert_eq!(result.parse_json(), expected[name], "{REMEDY}");
    }
}

#[test]
fn start_replica_from_fixture() {
    let fixture = Fixture::copy_files();
    let expected = fixture.read_json("expected.json");
    let mut status = fixture.load_replica();
    // The height is beyond the stored checkpoint, so it comes from the WAL.
    assert_eq!(
        json!([status.height, status.view, status.state_root]),
        json!([
            expected["height"],
            expected["view"],
            expected["audit"]["state_root"]
        ]),
        "{REMEDY}"
    );
    // The free space of the test machine says nothing about the fixture.
    status.alarms.remove("disk_space");
    assert_eq!(status.alarms, [].into(), "{REMEDY}");
}

#[test]
fn raise_version_of_opened_data_directory() {
    let fixture = Fixture::copy_files();
    let read_version = || fs::read(fixture.get_root().join("data/identity")).unwrap()[0];
    assert_eq!(read_version(), 1);
    fixture.load_replica();
    assert_eq!(read_version(), 4);
}

/// A backup has no `identity`, so only this version keeps an older program from reading its records.
#[test]
fn mark_backup_with_version_of_data_directory() {
    let fixture = Fixture::copy_files();
    let read_version = |name| fs::read(fixture.get_root().join(name)).unwrap()[0];
    fixture.load_replica();
    run_command(
        fixture.get_root(),
        "backup create backup --config replica.toml",
    )
    .expect_success();
    assert_eq!(
        read_version("backup/state/checkpoint"),
        read_version("data/identity")
    );
}

#[test]
fn refuse_unknown_version_in_binary_file() {
    for name in ["identity", "wal/manifest", "state/checkpoint"] {
        let fixture = Fixture::copy_files();
        let path = fixture.get_root().join("data").join(name);
        replace_checksummed_file(&OsFileSystem, &path, UNKNOWN_VERSION, &()).unwrap();
        let contents = fs::read(&path).unwrap();
        run_command(fixture.get_root(), RUN_REPLICA)
            .expect_failure("has format version 99, but this program supports 1");
        assert_eq!(fs::read(&path).unwrap(), contents, "name={name}");
    }
}

#[test]
fn end_a_repeated_export_when_the_replica_has_a_later_format() {
    let fixture = Fixture::copy_files();
    let arguments = "archive export store --config replica.toml --follow 0.1";
    let export = BackgroundCommand::start_program(fixture.get_root(), arguments);
    let path = fixture.get_root().join("data/state/checkpoint");
    replace_checksummed_file(&OsFileSystem, &path, UNKNOWN_VERSION, &()).unwrap();
    export
        .wait_for_exit()
        .expect_failure("has format version 99");
}

#[test]
fn refuse_unknown_version_in_file_name() {
    for (name, commands) in [
        ("state/segment-0000000009.v99", &[RUN_REPLICA, AUDIT][..]),
        ("state/image-000000000000009.v99", &[RUN_REPLICA, AUDIT]),
        ("archive/segment-0000000009.v99", &[AUDIT]),
    ] {
        let fixture = Fixture::copy_files();
        fs::write(fixture.get_root().join("data").join(name), "").unwrap();
        for command in commands {
            run_command(fixture.get_root(), command)
                .expect_failure(&format!("{name} has format version 99"));
        }
    }
}

#[test]
fn refuse_unknown_version_in_json_file() {
    for (name, command) in [
        ("genesis.json", RUN_REPLICA),
        ("genesis.json", AUDIT),
        ("receipt.json", VERIFY_RECEIPT),
        (
            "proposal.json",
            "governance approve proposal.json --config operator.toml --output approval.json",
        ),
    ] {
        let fixture = Fixture::copy_files();
        let mut content = fixture.read_json(name);
        content["format_version"] = UNKNOWN_VERSION.into();
        content["later_field"] = true.into();
        fs::write(fixture.get_root().join(name), content.to_string()).unwrap();
        run_command(fixture.get_root(), command)
            .expect_failure("format_version is 99, but this program supports 1");
    }
}

/// The known issue: all operators must run a view reset with one release.
#[test]
#[should_panic(expected = "all operators must run")]
fn plan_a_view_reset_with_a_report_of_release_0_4() {
    // What release 0.4 has written for replica 0 of the fixture, without its data directory.
    const REPORT_HEX: &str = "6865726f6e6669656c642f72657365742d7265706f727404000000bccecb429df03712c135f9c9605745c70cfc4f6bdc48ccf9f9\
        d984c1f9a6172e1b5bbd08be977cfe805940b227ff704ddd4c5815ac9b913476ad78a1b880eb040000798e36ff1fbd48de000000\
        020000000000000000204aa9d1010000fd51c5a6abc6b598b6ddbb6d1dbc34e5de6fdf84f0308f8842194303f6155dfc00000000\
        000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000000100000000";
    let (cluster, _) = network::copy_network("format-4-network");
    let path = cluster.directory.get_root().join("report-0");
    fs::write(path, hex::decode(REPORT_HEX).unwrap()).unwrap();
    for index in [1, 2] {
        run_step(&cluster, index, &format!("report --output report-{index}")).expect_success();
    }
    run_step(&cluster, 1, "plan report-0 report-1 report-2").expect_success();
}
