//! Stops the writes of a revoked token that still wait in the SDK, which continues after their handlers have been dropped.

use std::future::pending;
use std::sync::Arc;

use heronfield_client::session::REQUEST_LIFETIME;
use tokio::runtime::Handle;

use super::tokens::Caller;

/// Makes the SDK give up its pending operations. The other tokens' callers then repeat theirs.
pub(super) type AbandonOperations = Arc<dyn Fn() + Send + Sync>;

/// Watches for the revocation of its token if it is dropped before [`Self::finish_write`].
pub(super) struct WriteGuard<'a>(pub Option<(&'a Caller, &'a AbandonOperations)>);

impl WriteGuard<'_> {
    pub fn finish_write(mut self) {
        self.0 = None;
    }
}

impl Drop for WriteGuard<'_> {
    fn drop(&mut self) {
        let (Some((caller, abandon_operations)), Ok(runtime)) = (self.0, Handle::try_current())
        else {
            return;
        };
        if caller.is_revoked() {
            return abandon_operations();
        }
        let (caller, abandon_operations) = (caller.clone(), abandon_operations.clone());
        runtime.spawn(tokio::time::timeout(REQUEST_LIFETIME, async move {
            caller.run_while_valid(pending::<()>()).await;
            abandon_operations();
        }));
    }
}
