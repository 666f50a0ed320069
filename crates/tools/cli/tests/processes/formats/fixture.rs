//! A disposable copy of the committed fixture.

use std::fs;
use std::path::{Path, PathBuf};

use heronfield::status::{ClusterMonitor, ReplicaReport};
use heronfield_protocol::status::Phase;
use heronfield_replica::ReplicaConfig;
use heronfield_setup::cluster::PortReservation;
use serde_json::Value;
use tempfile::TempDir;

use crate::support::{BackgroundCommand, list_entries, wait_until};

pub const RUN_REPLICA: &str = "replica run --config replica.toml";
pub const AUDIT: &str = "audit data --genesis genesis.json --accounts-file accounts.csv";
pub const VERIFY_RECEIPT: &str = "receipt verify receipt.json --genesis genesis.json";

pub fn get_fixture_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("tests/fixtures")
        .join(name)
}

pub struct Fixture {
    root: TempDir,
    config: ReplicaConfig,
    _ports: PortReservation,
}

impl Fixture {
    /// Copies the fixture and moves every address in its configuration to a reserved port.
    pub fn copy_files() -> Self {
        let root = TempDir::new().unwrap();
        copy_path(&get_fixture_path("format-1"), root.path());
        let ports = PortReservation::reserve_ports().unwrap();
        let config_path = root.path().join("replica.toml");
        let mut config = ReplicaConfig::read_file(&config_path).unwrap();
        for (replica, port) in config.replicas.iter_mut().zip(ports.get_base_port()..) {
            replica.address = format!("127.0.0.1:{port}");
        }
        config.listen_address = config.replicas[0].address.clone();
        config.write_file(&config_path).unwrap();
        Self {
            root,
            config,
            _ports: ports,
        }
    }

    pub fn get_root(&self) -> &Path {
        self.root.path()
    }

    pub fn read_json(&self, name: &str) -> Value {
        serde_json::from_slice(&fs::read(self.get_root().join(name)).unwrap()).unwrap()
    }

    /// Runs the replica until it has verified its state and waits for peers, and returns its status.
    /// No peer runs, so nothing is repaired: the status comes from the fixture alone.
    pub fn load_replica(&self) -> ReplicaReport {
        let mut replica = BackgroundCommand::start_program(self.get_root(), RUN_REPLICA);
        let monitor = ClusterMonitor::open_replica(&self.config).unwrap();
        let mut status = ReplicaReport::default();
        wait_until("the replica has verified its state", || {
            replica.expect_running();
            status = monitor.fetch_report().unwrap().replicas.remove(0);
            let phase = status.recovery.map(|progress| progress.phase);
            status.state_root.is_some() && phase == Some(Phase::Handshake)
        });
        status
    }
}

/// Copies the file or the directory tree `source` to `destination`.
pub fn copy_path(source: &Path, destination: &Path) {
    if source.is_file() {
        fs::copy(source, destination).unwrap();
        return;
    }
    fs::create_dir_all(destination).unwrap();
    for path in list_entries(source) {
        copy_path(&path, &destination.join(path.file_name().unwrap()));
    }
}
