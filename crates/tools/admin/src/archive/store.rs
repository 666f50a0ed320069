//! Where exported segments are kept.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{ErrorKind, Read};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use heronfield_files::{create_temporary_directory, restrict_directory, restrict_files};
use heronfield_protocol::Digest;
use heronfield_storage::{FileSystem, OpenMode, OsFileSystem, create_directory_durably};

use super::overlap::{ensure_outside, get_file_id};
use super::s3::S3Store;
use super::store_identity::STORE_ID_PREFIX;
use crate::replica_files::ReplicaFiles;
use crate::{format_details_name, format_segment_name, parse_details_name, parse_segment_name};

/// A flat collection of named objects.
pub trait Store {
    /// Calls `visit_name` with the name of each object.
    fn list_names(&self, visit_name: &mut dyn FnMut(&str)) -> Result<()>;

    /// Returns the segments with a hash of their metadata, which changes when the object or that of
    /// its payment details does.
    fn list_versions(&self) -> Result<BTreeMap<u64, u64>>;

    /// Starts reading the object `name`, or returns `None` if there is none.
    fn open_object(&self, name: &str) -> Result<Option<Box<dyn Read>>>;

    /// Replaces the object `name`, atomically and durably.
    fn write_object(&self, name: &str, contents: &[u8]) -> Result<()>;

    /// Makes the existing object `name` durable, whoever has written it.
    fn sync_object(&self, _name: &str) -> Result<()> {
        Ok(())
    }

    /// Returns whether the object `name` is a symbolic link, or the same file as `local_path`.
    fn is_link(&self, _name: &str, _local_path: &Path) -> Result<bool> {
        Ok(false)
    }

    /// Returns whether the object `name` is `expected_contents`, or `None` if there is none.
    fn compare_object(&self, name: &str, expected_contents: &[u8]) -> Result<Option<bool>> {
        let Some(mut reader) = self.open_object(name)? else {
            return Ok(None);
        };
        for expected_chunk in expected_contents.chunks(super::CHUNK_BYTES) {
            if read_prefix(&mut reader, name, expected_chunk.len())? != expected_chunk {
                return Ok(Some(false));
            }
        }
        Ok(Some(read_prefix(&mut reader, name, 1)?.is_empty()))
    }

    /// Returns whether the store answers at all.
    fn is_responding(&self) -> bool {
        self.open_object(super::CLUSTER_ID_NAME).is_ok()
    }

    /// Returns the numbers of the objects that are named like segments.
    fn list_segments(&self) -> Result<BTreeSet<u64>> {
        self.list_segments_in(0..u64::MAX)
    }

    /// Like [`Self::list_segments`], but only the numbers in `range`, which bounds the memory.
    fn list_segments_in(&self, range: Range<u64>) -> Result<BTreeSet<u64>> {
        let mut numbers = BTreeSet::new();
        self.list_names(&mut |name| {
            numbers.extend(parse_segment_name(name).filter(|number| range.contains(number)));
        })?;
        Ok(numbers)
    }
}

/// Returns the version of an object that has `metadata`.
pub fn compute_version(metadata: &str) -> u64 {
    let digest = Digest::hash_bytes("heronfield/object_version", metadata.as_bytes());
    u64::from_le_bytes(digest.0.as_chunks().0[0])
}

/// Returns the next `max_bytes` of the object `name`, or fewer at its end.
pub fn read_prefix(reader: &mut dyn Read, name: &str, max_bytes: usize) -> Result<Vec<u8>> {
    let mut bytes = Vec::new();
    reader
        .take(max_bytes as u64)
        .read_to_end(&mut bytes)
        .with_context(|| format!("cannot read the object {name}"))?;
    Ok(bytes)
}

/// Where a store is.
#[derive(Debug)]
pub struct StoreLocation {
    /// A directory, or the URL of an S3 prefix.
    pub location: String,
    /// The region of an S3 store.
    pub region: String,
}

impl StoreLocation {
    /// Opens the store, and makes an existing directory private.
    pub fn open_store(&self) -> Result<Box<dyn Store>> {
        Ok(match self.get_directory() {
            Some(directory) => {
                restrict_store(directory);
                Box::new(DirectoryStore(directory.into()))
            }
            None => Box::new(S3Store::open_url(&self.location, &self.region)?),
        })
    }

    /// Like [`Self::open_store`], but creates a missing directory, and refuses one inside
    /// `data_directory`, where pruning could delete the only copy.
    pub fn open_for_export(&self, data_directory: &Path) -> Result<Box<dyn Store>> {
        if let Some(directory) = self.get_directory() {
            create_directory_durably(&OsFileSystem, directory)?;
            ensure_outside(directory, data_directory)?;
        }
        self.open_store()
    }

    /// Fails if the store would be a new directory that a later mount could hide. An unmounted mount point looks like any
    /// directory, so the store or its parent must be known not to be one: a volume is mounted there, or the replica's
    /// `data_directory` is below it. A path that does not exist is no mount point.
    pub fn verify_new_directory(&self, data_directory: &Path) -> Result<()> {
        let Some(directory) = self.get_directory().map(std::path::absolute).transpose()? else {
            return Ok(());
        };
        if directory.join(super::CLUSTER_ID_NAME).exists() {
            return Ok(());
        }
        let remedy = "mount the volume or correct the path; if the path is right, export there once without --prune-above";
        let Some(existing) = directory.ancestors().take(2).find(|path| path.exists()) else {
            bail!(
                "nothing is pruned into {}, because its parent does not exist; {remedy}",
                directory.display()
            );
        };
        ensure_outside(existing, data_directory)?;
        let get_device = |path: &Path| path.metadata().map(|metadata| metadata.dev());
        let is_mount_point = get_device(existing)? != get_device(&existing.join(".."))?;
        let has_data_directory = data_directory
            .canonicalize()?
            .starts_with(existing.canonicalize()?);
        ensure!(
            is_mount_point || has_data_directory,
            "nothing is pruned into the new store {}, because {} may be a mount point and no volume is mounted there; {remedy}",
            directory.display(),
            existing.display()
        );
        Ok(())
    }

    /// Creates a missing directory together with the objects that `initialize_store` writes. If a failure left it
    /// empty, [`Self::verify_new_directory`] could not tell it from an unmounted mount point.
    pub fn create_directory(
        &self,
        initialize_store: impl FnOnce(&dyn Store) -> Result<()>,
    ) -> Result<()> {
        let Some(directory) = self.get_directory().map(std::path::absolute).transpose()? else {
            return Ok(());
        };
        let Some(parent) = directory.parent().filter(|_| !directory.exists()) else {
            return Ok(());
        };
        let create_atomically = || {
            let temporary = create_temporary_directory(parent, ".tmp-store-")?;
            initialize_store(&DirectoryStore(temporary.path().into()))?;
            OsFileSystem.rename_file(temporary.path(), &directory)?;
            anyhow::Ok(OsFileSystem.sync_directory(parent)?)
        };
        create_atomically()
            .with_context(|| format!("cannot create the store {}", directory.display()))
    }

    /// Returns the URL or the absolute path, without a trailing separator. Links are not resolved,
    /// because one to a missing mount may lead elsewhere.
    pub fn normalize_location(&self) -> Result<String> {
        let path = self.get_directory().map(std::path::absolute).transpose()?;
        let location = path.map_or(self.location.clone(), |path| path.display().to_string());
        Ok(location.trim_end_matches('/').to_owned())
    }

    /// Fails if the store is a directory whose volume is not mounted.
    pub fn verify_mount(&self, files: &ReplicaFiles) -> Result<()> {
        self.get_directory().map_or(Ok(()), |directory| {
            files.verify_destination_mount(directory)
        })
    }

    fn get_directory(&self) -> Option<&Path> {
        (!self.location.contains("://")).then(|| Path::new(&self.location))
    }
}

/// Makes an existing store private. If `directory` also holds something else, only its segments
/// become private.
pub fn restrict_store(directory: &Path) {
    let is_segment = |name: &str| {
        let name = name.trim_end_matches(".tmp");
        parse_segment_name(name)
            .or(parse_details_name(name))
            .is_some()
    };
    let restrict_entries = || {
        let is_dedicated = OsFileSystem.list_directory(directory)?.iter().all(|name| {
            [super::CLUSTER_ID_NAME, "lost+found"].contains(&name.trim_end_matches(".tmp"))
                || name.starts_with(STORE_ID_PREFIX)
                || is_segment(name)
        });
        if is_dedicated {
            restrict_directory(directory)?;
        }
        anyhow::Ok(restrict_files(directory, is_segment)?)
    };
    if let Err(error) = restrict_entries() {
        tracing::warn!(%error, path = %directory.display(), "cannot make the store private");
    }
}

/// A directory with one file per object.
pub struct DirectoryStore(pub PathBuf);

impl DirectoryStore {
    /// Removes the object `name` if it exists.
    pub fn remove_object(&self, name: &str) -> Result<()> {
        match OsFileSystem.remove_file(&self.0.join(name)) {
            Err(error) if error.is_not_found() => Ok(()),
            result => Ok(result?),
        }
    }
}

impl Store for DirectoryStore {
    fn list_names(&self, visit_name: &mut dyn FnMut(&str)) -> Result<()> {
        let names = OsFileSystem.list_directory(&self.0)?;
        names.iter().for_each(|name| visit_name(name));
        Ok(())
    }

    fn list_versions(&self) -> Result<BTreeMap<u64, u64>> {
        let read_version = |number| {
            // The read of a file without metadata reports the cause.
            let [version, details_version] =
                [format_segment_name, format_details_name].map(|format_name| {
                    let file = self.0.join(format_name(number)).metadata().ok()?;
                    let fields = Some((file.ino(), file.len(), file.ctime(), file.ctime_nsec()));
                    Some(compute_version(&format!("{fields:?}")))
                });
            (number, version.unwrap_or(0) ^ details_version.unwrap_or(0))
        };
        Ok(self
            .list_segments()?
            .into_iter()
            .map(read_version)
            .collect())
    }

    fn sync_object(&self, name: &str) -> Result<()> {
        OsFileSystem
            .open_file(&self.0.join(name), OpenMode::Read)?
            .sync_data()?;
        Ok(OsFileSystem.sync_directory(&self.0)?)
    }

    fn open_object(&self, name: &str) -> Result<Option<Box<dyn Read>>> {
        let path = self.0.join(name);
        match fs::File::open(&path) {
            Ok(file) => Ok(Some(Box::new(file))),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error).with_context(|| format!("cannot read {}", path.display())),
        }
    }

    fn write_object(&self, name: &str, contents: &[u8]) -> Result<()> {
        // A running replica may be writing the same segment of its archive, through `NAME.tmp`.
        let temporary_path = self.0.join(format!("{name}.tmp.tmp"));
        let file = OsFileSystem.open_file(&temporary_path, OpenMode::Create)?;
        file.write_bulk_at(0, contents)?;
        file.sync_data()?;
        OsFileSystem.rename_file(&temporary_path, &self.0.join(name))?;
        Ok(OsFileSystem.sync_directory(&self.0)?)
    }

    fn is_link(&self, name: &str, local_path: &Path) -> Result<bool> {
        let path = self.0.join(name);
        let stored = path
            .symlink_metadata()
            .with_context(|| format!("cannot read {}", path.display()))?;
        let local = match local_path.metadata() {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(stored.is_symlink()),
            result => result.with_context(|| format!("cannot read {}", local_path.display()))?,
        };
        Ok(stored.is_symlink() || get_file_id(&stored) == get_file_id(&local))
    }
}
