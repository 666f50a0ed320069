//! Tells the store that earlier exports have used from another one at its location, such as the
//! empty mount point of an unmounted disk.
//!
//! The store holds a random id per replica, and `export-stores` in the state directory holds that id
//! per location.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use heronfield_archive::EXPORT_STORES_NAME;
use heronfield_files::{Access, replace_file};
use heronfield_protocol::ReplicaIndex;

use super::store::{Store, read_prefix};

/// The name of the object with the id, without the replica's index.
pub const STORE_ID_PREFIX: &str = "store-id-";
const MAX_ID_BYTES: usize = 64;

/// The recorded id of the store at one location.
pub struct StoreIdentity {
    path: PathBuf,
    object_name: String,
    location: String,
    ids_by_location: BTreeMap<String, String>,
}

impl StoreIdentity {
    /// Reads the ids in `state_path`. `location` is a URL or an absolute path.
    pub fn read_ids(state_path: &Path, index: ReplicaIndex, location: String) -> Result<Self> {
        let path = state_path.join(EXPORT_STORES_NAME);
        let read_file = || match std::fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(BTreeMap::new()),
            result => anyhow::Ok(serde_json::from_slice(&result?)?),
        };
        Ok(Self {
            ids_by_location: read_file().with_context(|| {
                format!(
                    "cannot read {}; mount the store and delete that file",
                    path.display()
                )
            })?,
            path,
            object_name: format!("{STORE_ID_PREFIX}{}", index.0),
            location,
        })
    }

    /// Returns whether an earlier export has recorded an id for the location.
    pub fn is_recorded(&self) -> bool {
        self.ids_by_location.contains_key(&self.location)
    }

    /// Returns whether an earlier export has recorded an id for any location.
    pub fn has_any_location(&self) -> bool {
        !self.ids_by_location.is_empty()
    }

    /// Fails if `store` is new although earlier exports have used another location, as after a typing error.
    pub fn verify_location(&self, store: &dyn Store) -> Result<()> {
        let Some(other) = self
            .ids_by_location
            .keys()
            .next()
            .filter(|_| !self.is_recorded())
        else {
            return Ok(());
        };
        ensure!(
            store.open_object(super::CLUSTER_ID_NAME)?.is_some(),
            "nothing is pruned into the new store {}, because earlier exports have used {other}; correct the \
             location, or export there once without --prune-above",
            self.location
        );
        Ok(())
    }

    /// Fails if the location has a recorded id that `store` does not hold.
    pub fn verify_store(&self, store: &dyn Store) -> Result<()> {
        let Some(id) = self.ids_by_location.get(&self.location) else {
            return Ok(());
        };
        ensure!(
            store.compare_object(&self.object_name, id.as_bytes())? == Some(true),
            "{} is not the store of the earlier exports: its object {} is missing or differs; mount \
             the store, or delete {} if it was replaced on purpose",
            self.location,
            self.object_name,
            self.path.display()
        );
        Ok(())
    }

    /// Records the id of `store` for the location, after giving it one if it has none.
    pub fn record_store(&mut self, store: &dyn Store) -> Result<()> {
        let name = &self.object_name;
        let stored_id = store
            .open_object(name)?
            .map(|mut reader| read_prefix(&mut reader, name, MAX_ID_BYTES))
            .transpose()?
            .and_then(|bytes| String::from_utf8(bytes).ok())
            .filter(|id| (1..MAX_ID_BYTES).contains(&id.len()));
        let id = match stored_id {
            Some(id) => id,
            None => {
                let id = format!("{:032x}", rand::random::<u128>());
                store.write_object(name, id.as_bytes())?;
                id
            }
        };
        self.ids_by_location.insert(self.location.clone(), id);
        let contents = serde_json::to_vec(&self.ids_by_location)?;
        // Pruning is the remedy for a full disk. The next export records the id.
        if let Err(error) = replace_file(&self.path, Access::Private, contents) {
            tracing::warn!(%error, path = %self.path.display(), "cannot record the id of the store");
        }
        Ok(())
    }
}
