//! Measures a directory's free space without blocking the server's thread.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use heronfield_storage::FileSystem;
use tokio::sync::Mutex;

/// A scrape omits a directory that takes longer.
const MEASUREMENT_TIMEOUT: Duration = Duration::from_secs(1);

/// Measures one directory, never twice at a time, so a mount that hangs occupies one thread.
pub(super) struct FreeSpaceMeter {
    path: PathBuf,
    file_system: Arc<Mutex<Arc<dyn FileSystem>>>,
}

impl FreeSpaceMeter {
    pub fn new(file_system: Arc<dyn FileSystem>, path: PathBuf) -> Self {
        let file_system = Arc::new(Mutex::new(file_system));
        Self { path, file_system }
    }

    /// Returns `None` after an error or [`MEASUREMENT_TIMEOUT`].
    pub async fn measure_free_space(&self) -> Option<u64> {
        let measurement = async {
            let (guard, path) = (
                self.file_system.clone().lock_owned().await,
                self.path.clone(),
            );
            let task = tokio::task::spawn_blocking(move || guard.get_free_space(&path));
            task.await.ok()?.ok()
        };
        tokio::time::timeout(MEASUREMENT_TIMEOUT, measurement)
            .await
            .ok()?
    }
}
