//! Changes to the files of a replica's data directory.

use std::fs::{self, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

pub use heronfield_simulated_disk::Damage;
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use walkdir::WalkDir;

/// The sticky bit marks a file on which the faulty replica's reads fail. Like a bad sector, it stays
/// with the inode.
pub(crate) const UNREADABLE_MODE_BIT: u32 = 0o1000;

/// Returns the non-empty files below `directory`, relative to it and sorted.
pub fn list_files(directory: &Path) -> Vec<PathBuf> {
    // A running replica may remove a file at any moment.
    let entries = WalkDir::new(directory)
        .sort_by_file_name()
        .into_iter()
        .flatten();
    entries
        .filter(|entry| {
            entry
                .metadata()
                .is_ok_and(|metadata| metadata.is_file() && metadata.len() > 0)
        })
        .filter_map(|entry| Some(entry.path().strip_prefix(directory).ok()?.to_owned()))
        .collect()
}

/// Damages a random file whose relative path contains `pattern`, and returns that path.
pub(super) fn damage_file(
    directory: &Path,
    damage: Damage,
    pattern: &str,
    random: &mut StdRng,
) -> io::Result<Option<PathBuf>> {
    let mut candidates = list_files(directory);
    candidates.retain(|path| path.to_string_lossy().contains(pattern));
    let Some(relative_path) = candidates.choose(random) else {
        return Ok(None);
    };
    let path = directory.join(relative_path);
    let metadata = fs::metadata(&path)?;
    if metadata.nlink() > 1 {
        // The replicas of a test network share sealed files.
        let copy_path = path.with_added_extension("copy");
        fs::copy(&path, &copy_path)?;
        fs::rename(copy_path, &path)?;
    }
    let file = File::options().read(true).write(true).open(&path)?;
    let offset = random.random_range(0..metadata.len());
    match damage {
        Damage::FlipBit => {
            let mut byte = [0];
            file.read_exact_at(&mut byte, offset)?;
            file.write_all_at(&[byte[0] ^ (1 << random.random_range(0..8))], offset)?;
        }
        Damage::Truncate => file.set_len(offset)?,
        Damage::FailRead => file.set_permissions(Permissions::from_mode(
            metadata.mode() | UNREADABLE_MODE_BIT,
        ))?,
        Damage::Remove => fs::remove_file(&path)?,
    }
    Ok(Some(relative_path.clone()))
}

/// Makes `directory` an empty directory.
pub(super) fn clear_directory(directory: &Path) -> io::Result<()> {
    match fs::remove_dir_all(directory) {
        Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
        _ => fs::create_dir(directory),
    }
}

/// Makes `destination` a copy of the directory `source`.
pub fn copy_directory(source: &Path, destination: &Path) -> io::Result<()> {
    clear_directory(destination)?;
    for entry in WalkDir::new(source).min_depth(1) {
        let entry = entry?;
        let path = destination.join(
            entry
                .path()
                .strip_prefix(source)
                .map_err(io::Error::other)?,
        );
        if entry.file_type().is_dir() {
            fs::create_dir(path)?;
        } else {
            fs::copy(entry.path(), path)?;
        }
    }
    Ok(())
}
