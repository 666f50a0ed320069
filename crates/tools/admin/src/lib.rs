//! What operators do to a replica's files from outside its process: backup, restore, archive export, audit and view reset.

pub mod archive;
mod offline;
mod replica_files;
pub mod view_reset;

pub use heronfield_state_files::reset_base::ResetBase;
pub use offline::{
    AuditReport, ImportOptions, MissingFiles, OfflineError, SplitState, StateInventory,
    StoredState, copy_unverified_files, format_details_name, format_index_name,
    format_segment_name, parse_details_name, parse_segment_name, withdraw_checkpoint,
};
pub use replica_files::ReplicaFiles;
