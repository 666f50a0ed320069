//! Creates and opens the data directory that a replica's configuration names.

use std::sync::Arc;

use heronfield_protocol::Genesis;
use heronfield_recovery::create_voting_record;
use heronfield_storage::{DataDirectory, FileSystem, Identity, OsFileSystem};

use crate::{ReplicaConfig, ReplicaError};

/// Creates the data directory of a new replica, with the empty voting record that nothing else
/// creates. The directory stays locked until the result is dropped.
pub fn initialize_data_directory(
    config: &ReplicaConfig,
    genesis: &Genesis,
) -> Result<DataDirectory, ReplicaError> {
    let (file_system, identity) = (Arc::new(OsFileSystem), build_identity(config, genesis));
    let directory =
        DataDirectory::create_for_replica(&*file_system, &config.data_directory, identity)?;
    let (wal_config, committee) = (config.wal.build_config(), genesis.build_committee());
    create_voting_record(
        file_system,
        &directory.get_wal_path(),
        wal_config,
        &committee,
    )
    .map_err(ReplicaError::WalCreation)?;
    Ok(directory)
}

/// Locks the data directory until the result is dropped. It never creates a voting record.
pub fn open_data_directory(
    file_system: &dyn FileSystem,
    config: &ReplicaConfig,
    genesis: &Genesis,
) -> Result<DataDirectory, ReplicaError> {
    let identity = build_identity(config, genesis);
    Ok(DataDirectory::open_for_replica(
        file_system,
        &config.data_directory,
        identity,
    )?)
}

fn build_identity(config: &ReplicaConfig, genesis: &Genesis) -> Identity {
    Identity {
        cluster_id: genesis.compute_cluster_id().0.0,
        replica_index: config.index.0.into(),
    }
}
