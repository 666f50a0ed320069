//! Tells the SDK whose query it runs, so that the tokens get equal shares of the bank's queries.

use axum::body::Body;
use futures_util::{StreamExt, stream};

use super::tokens::Caller;

tokio::task_local! {
    static CALLER_ID: Option<u64>;
}

/// Returns the id of the named token whose handler or response is running.
pub(super) fn get_caller_id() -> Option<u64> {
    CALLER_ID.try_get().unwrap_or_default()
}

impl Caller {
    /// A token without a name is the gateway's only one, and shares nothing.
    fn derive_id(&self) -> Option<u64> {
        let id = u64::from_le_bytes(self.hash.0.as_chunks().0[0]);
        self.name.is_some().then_some(id)
    }

    /// Makes the queries of `handler` count for this token.
    pub(super) fn scope_handler<F: Future>(
        &self,
        handler: F,
    ) -> impl Future<Output = F::Output> + use<F> {
        CALLER_ID.scope(self.derive_id(), handler)
    }

    /// The same for a feed or an export, whose queries run after its handler has returned.
    pub(super) fn scope_body(&self, body: Body) -> Body {
        let (caller_id, mut chunks) = (self.derive_id(), body.into_data_stream());
        Body::from_stream(stream::poll_fn(move |context| {
            CALLER_ID.sync_scope(caller_id, || chunks.poll_next_unpin(context))
        }))
    }
}
