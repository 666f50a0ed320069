//! The process's limit on open files.

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use crate::TransportError;

/// Raises the soft limit on open files as far as possible, and returns the new limit.
///
/// # Errors
/// [`TransportError::FileLimit`] if the limit stays below `required_count`.
pub fn raise_file_limit(required_count: u64) -> Result<u64, TransportError> {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let old_limit = current.unwrap_or(u64::MAX);
    // A kernel may cap the soft limit below an unlimited hard limit.
    let limit = [maximum.unwrap_or(1 << 20), required_count]
        .into_iter()
        .filter(|candidate| *candidate > old_limit)
        .find(|candidate| {
            let current = Some(*candidate);
            setrlimit(Resource::Nofile, Rlimit { current, maximum }).is_ok()
        })
        .unwrap_or(old_limit);
    if limit < required_count {
        return Err(TransportError::FileLimit {
            required_count,
            limit,
        });
    }
    Ok(limit)
}
