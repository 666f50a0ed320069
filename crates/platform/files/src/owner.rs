//! Decides the owner of every new file and directory, so that a command which runs as another user
//! leaves nothing that a running service cannot open.

use std::fs::{File, Metadata};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::Path;

use crate::get_parent;
use crate::permissions::open_entry;

pub(crate) const STICKY_BIT: u32 = 0o1000;
const GROUP_READ_BIT: u32 = 0o040;
const OTHER_READ_BIT: u32 = 0o004;

/// Sets the owner of `entry`, which was just created for `path`, and returns the mode bits that it must
/// add to its own. `replaced` describes the private file that it will replace.
///
/// A replacement keeps the readers of that file, or fails. Anything else that root creates belongs to the
/// owner of its directory.
pub(crate) fn assign_owner(
    entry: &File,
    path: &Path,
    replaced: Option<&Metadata>,
) -> io::Result<u32> {
    let read_bits = |file: &Metadata| file.mode() & (GROUP_READ_BIT | OTHER_READ_BIT);
    let Some(replaced) =
        replaced.filter(|file| file.uid() != 0 || read_bits(file) == GROUP_READ_BIT)
    else {
        if is_root() {
            let parent = get_parent(path).metadata()?;
            if parent.uid() != 0 && parent.mode() & STICKY_BIT == 0 {
                // This fails on a file system without owners, where it is not needed.
                let _ = copy_owner(&parent, entry);
            }
        }
        return Ok(0);
    };
    let current = entry.metadata()?;
    let group_bits = match read_bits(replaced) {
        GROUP_READ_BIT => GROUP_READ_BIT,
        _ => 0,
    };
    let changes_user = current.uid() != replaced.uid();
    let changes_group = group_bits != 0 && current.gid() != replaced.gid();
    if changes_user || changes_group {
        let result = match changes_user && is_shared_directory(get_parent(path), replaced)? {
            true => Err(io::Error::other("any user could have created it there")),
            false => copy_owner(replaced, entry),
        };
        result.map_err(|cause| build_owner_error(replaced, cause))?;
    }
    Ok(group_bits)
}

/// Makes the private file `path` readable to the service that owns its directory, or fails. An earlier
/// release or another user may have written it.
pub fn transfer_file(path: &Path) -> io::Result<()> {
    let parent = get_parent(path).metadata()?;
    if parent.uid() == 0 || path.symlink_metadata()?.uid() == parent.uid() {
        return Ok(());
    }
    let change_owner = |file: File| match file.metadata()?.nlink() {
        1 => copy_owner(&parent, &file),
        // The directory's owner could have linked any file of root there.
        _ => Err(io::Error::other("it has several links")),
    };
    open_entry(path)
        .and_then(change_owner)
        .map_err(|cause| build_owner_error(&parent, cause))
}

fn build_owner_error(owner: &Metadata, cause: io::Error) -> io::Error {
    let text = format!(
        "cannot give the file to uid={} gid={}: {cause}; run the command as that user",
        owner.uid(),
        owner.gid()
    );
    io::Error::new(ErrorKind::PermissionDenied, text)
}

/// Returns whether `directory` is one like /tmp, in which the owner of `file` has no special right.
fn is_shared_directory(directory: &Path, file: &Metadata) -> io::Result<bool> {
    let metadata = directory.metadata()?;
    Ok(metadata.mode() & STICKY_BIT != 0 && metadata.uid() != file.uid())
}

pub(crate) fn copy_owner(source: &Metadata, entry: &File) -> io::Result<()> {
    fchown(entry, Some(source.uid()), Some(source.gid()))
}

pub(crate) fn is_root() -> bool {
    rustix::process::geteuid().is_root()
}

#[cfg(test)]
mod tests {
    use std::fs::{self, Permissions};
    use std::os::unix::fs::{PermissionsExt, chown};

    use super::*;
    use crate::{Access, create_file, create_private_directory, create_private_file, replace_file};

    const SERVICE_ID: u32 = 65534;

    fn set_owner(path: &Path, (uid, gid, mode): (u32, u32, u32)) {
        chown(path, Some(uid), Some(gid)).unwrap();
        fs::set_permissions(path, Permissions::from_mode(mode)).unwrap();
    }

    fn get_owner(path: &Path) -> (u32, u32, u32) {
        let metadata = path.metadata().unwrap();
        (metadata.uid(), metadata.gid(), metadata.mode() & 0o7777)
    }

    #[test]
    fn keep_the_readers_of_a_file_that_root_replaces() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("tokens.toml");
        create_file(&path, Access::Private, "old").unwrap();
        let own_ids = get_owner(&path);
        let mut owners = vec![(own_ids.0, own_ids.1, 0o640)];
        if is_root() {
            owners.extend([(SERVICE_ID, SERVICE_ID, 0o600), (0, SERVICE_ID, 0o640)]);
        }
        for owner in owners {
            set_owner(&path, owner);
            replace_file(&path, Access::Private, "new").unwrap();
            assert_eq!(get_owner(&path), owner);
        }
        if is_root() {
            set_owner(&path, (SERVICE_ID, SERVICE_ID, 0o600));
            set_owner(directory.path(), (0, 0, 0o1777));
            let error = replace_file(&path, Access::Private, "secret").unwrap_err();
            assert!(error.to_string().contains("uid=65534"), "{error}");
            assert_eq!(fs::read_to_string(&path).unwrap(), "new");
        }
    }

    #[test]
    fn give_new_entries_to_the_owner_of_a_directory_of_any_mode() {
        for (mode, is_shared) in [(0o700, false), (0o755, false), (0o1777, true)] {
            let directory = tempfile::tempdir().unwrap();
            let (own_uid, own_gid, _) = get_owner(directory.path());
            let ids = match is_root() {
                true => (SERVICE_ID, SERVICE_ID),
                false => (own_uid, own_gid),
            };
            set_owner(directory.path(), (ids.0, ids.1, mode));
            let paths = ["a", "b", "c"].map(|name| directory.path().join(name));
            create_private_file(&paths[0]).unwrap();
            create_private_directory(&paths[1]).unwrap();
            replace_file(&paths[2], Access::Private, "new").unwrap();
            let expected_uid = if is_shared { own_uid } else { ids.0 };
            assert_eq!(
                paths.each_ref().map(|path| get_owner(path).0),
                [expected_uid; 3]
            );
            set_owner(&paths[0], (own_uid, own_gid, 0o600));
            transfer_file(&paths[0]).unwrap();
            assert_eq!(get_owner(&paths[0]).0, ids.0);
        }
    }
}
