//! Detects a destination that is another name of the source, where a "copy" is the only one.

use std::collections::HashSet;
use std::fs::{self, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use heronfield_storage::{FileSystem, OpenMode, OsFileSystem};

use super::store::{DirectoryStore, Store};

/// Returns the device and inode numbers, which links and bind mounts preserve.
pub fn get_file_id(metadata: &Metadata) -> (u64, u64) {
    (metadata.dev(), metadata.ino())
}

/// Fails if the directory `path` can be reached from `data_directory`.
pub fn ensure_outside(path: &Path, data_directory: &Path) -> Result<()> {
    let metadata = path
        .metadata()
        .with_context(|| format!("cannot open {}", path.display()))?;
    let (mut visited_ids, mut unvisited_paths) = (HashSet::new(), vec![data_directory.to_owned()]);
    // An entry that cannot be read, such as `lost+found`, leads to no file of the replica.
    while let Some(directory) = unvisited_paths.pop() {
        if directory
            .metadata()
            .is_ok_and(|metadata| metadata.is_dir() && visited_ids.insert(get_file_id(&metadata)))
        {
            let entries = fs::read_dir(directory)
                .into_iter()
                .flatten()
                .map_while(Result::ok);
            let entries =
                entries.filter(|entry| !entry.file_type().is_ok_and(|kind| kind.is_file()));
            unvisited_paths.extend(entries.map(|entry| entry.path()));
        }
    }
    ensure!(
        !visited_ids.contains(&get_file_id(&metadata)),
        "{} is inside the data directory {}, directly or through a link or a mount, so it would hold no second copy",
        path.display(),
        data_directory.display()
    );
    Ok(())
}

/// Fails if a new file in `archive` appears in `store`. That also exposes a network file system, an
/// overlay or an object server on top of the archive, where file ids differ.
pub fn ensure_separate_storage(store: &dyn Store, archive: &DirectoryStore) -> Result<()> {
    let name = format!("probe-{:016x}.tmp", rand::random::<u64>());
    OsFileSystem.open_file(&archive.0.join(&name), OpenMode::Create)?;
    let is_visible = store.open_object(&name).map(|object| object.is_some());
    archive.remove_object(&name)?;
    ensure!(
        !is_visible?,
        "the store shows the files of {}, so pruning would delete the only copy",
        archive.0.display()
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn detect_a_store_that_shows_the_archive_and_remove_the_probe() {
        let directories = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [archive, store] = directories
            .each_ref()
            .map(|directory| DirectoryStore(directory.path().into()));
        ensure_separate_storage(&store, &archive).unwrap();
        ensure_separate_storage(&archive, &archive).unwrap_err();
        assert_eq!(fs::read_dir(&archive.0).unwrap().count(), 0);
    }
}
