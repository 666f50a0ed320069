//! Paths that name an open descriptor of this process, such as `/dev/stdout` and `/dev/fd/3`.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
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
    Ok(Some(
        match descriptor_path.file_name().and_then(|name| name.to_str()) {
            Some("1") => io::stdout().as_fd().try_clone_to_owned()?.into(),
            Some("2") => io::stderr().as_fd().try_clone_to_owned()?.into(),
            _ => File::options().append(true).open(path)?,
        },
    ))
}

fn is_descriptor_directory(path: &Path) -> bool {
    let process_path = Path::new("/proc/self").canonicalize();
    path == Path::new("/dev/fd")
        || (path.ends_with("fd") && process_path.is_ok_and(|prefix| path.starts_with(prefix)))
}
