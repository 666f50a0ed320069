//! Creates every file and directory of the product, so that modes, owners and syncs have one rule.
//!
//! Keys and banks' data have mode 0600 in directories of mode 0700, whatever the umask.

mod descriptor;
mod output_file;
mod owner;
mod permissions;
mod state_directory;
mod sync;

use std::path::Path;

pub use output_file::{Access, OutputFile, create_file, replace_file};
pub use owner::transfer_file;
pub use permissions::{
    build_private_options, create_private_directories, create_private_directory,
    create_private_file, create_temporary_directory, restrict_directory, restrict_files,
    transfer_empty_directory,
};
pub use state_directory::{find_state_directory, list_state_directories};
pub use sync::{defer_syncs, sync_file_system};

/// Returns the directory that holds `path`.
fn get_parent(path: &Path) -> &Path {
    match path.parent() {
        Some(parent) if parent.as_os_str().is_empty() => Path::new("."),
        parent => parent.unwrap_or(path),
    }
}
