//! Paths that name an open descriptor, such as `/dev/stdout`, `/dev/fd/3` and `/proc/1234/fd/1`.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use crate::get_parent;

/// The limit of Linux on the symbolic links in one path.
const MAX_LINK_COUNT: usize = 40;

/// Opens the descriptor that `path` names for writing after its content, or returns `None` if it
/// names none.
pub(crate) fn open_descriptor(path: &Path) -> io::Result<Option<File>> {
    let follow_link = |path: &_| Some(get_parent(path).join(std::fs::read_link(path).ok()?));
    let descriptor_path = std::iter::successors(Some(path.to_owned()), |path| follow_link(path))
        .take(MAX_LINK_COUNT)
        .find(|path| {
            get_parent(path)
                .canonicalize()
                .is_ok_and(|parent| is_descriptor_directory(&parent))
        });
    let Some(descriptor_path) = descriptor_path else {
        return Ok(None);
    };
    // A duplicate shares its offset with whatever else the process prints.
    let duplicate: File = match descriptor_path.file_name().and_then(|name| name.to_str()) {
        Some("2") => io::stderr().as_fd().try_clone_to_owned()?.into(),
        _ => io::stdout().as_fd().try_clone_to_owned()?.into(),
    };
    let [actual, expected] = [duplicate.metadata()?, path.metadata()?];
    match (actual.dev(), actual.ino()) == (expected.dev(), expected.ino()) {
        true => Ok(Some(duplicate)),
        false => File::options().append(true).open(path).map(Some),
    }
}

fn is_descriptor_directory(path: &Path) -> bool {
    path == Path::new("/dev/fd") || (path.starts_with("/proc") && path.ends_with("fd"))
}
