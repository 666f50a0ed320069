//! Where an id index is stored unless the bank chooses a directory.

use std::env;
use std::path::{Path, PathBuf};

/// Returns the candidates in order of preference, since the directory of `sibling_file` may be read-only.
pub fn list_default_directories(sibling_file: &Path) -> Vec<PathBuf> {
    let cache_directory = env::var_os("XDG_CACHE_HOME")
        .map(PathBuf::from)
        .or_else(|| Some(env::home_dir()?.join(".cache")));
    let user_id = rustix::process::geteuid().as_raw();
    // The index is opened on first use, when the working directory may be another.
    let sibling_file = std::path::absolute(sibling_file).unwrap_or(sibling_file.to_owned());
    let mut directories = vec![sibling_file.with_file_name("id-index")];
    directories.extend(cache_directory.map(|directory| directory.join("heronfield/id-index")));
    directories.push(env::temp_dir().join(format!("heronfield-id-index-{user_id}")));
    directories
}
