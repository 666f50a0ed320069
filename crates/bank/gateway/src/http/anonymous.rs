//! Bounds the memory of HTTP/2 requests on connections that have shown no token.
//!
//! Before each request that it dispatches, `h2` reads until the stream is pending, and allocates for
//! every request that it finds. Such a connection therefore gets its input in small reads, each only
//! after the requests of the last one were dispatched and charged to the budget.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// HTTP/2 keeps about 1.6 kB for each response that is not read, and does not tell when one has been.
pub(super) const MAX_ANONYMOUS_REQUEST_COUNT: usize = 16_384;
/// This many requests without the token need no budget, so that other callers cannot fail a probe.
const FREE_REQUEST_COUNT: usize = 4;
/// Holds at most 11 requests.
const MAX_READ_BYTES: usize = 128;

/// Whether one connection has shown the token, and what it has requested until then.
#[derive(Default)]
pub(super) struct Authentication {
    has_shown_token: AtomicBool,
    /// Whether the parser may hold a request that it has not dispatched.
    is_dispatching: AtomicBool,
    request_count: AtomicUsize,
    permits: Mutex<Vec<OwnedSemaphorePermit>>,
    has_exceeded_budget: AtomicBool,
}

impl Authentication {
    pub fn has_shown_token(&self) -> bool {
        self.has_shown_token.load(Ordering::Relaxed)
    }

    pub fn record_token(&self) {
        self.has_shown_token.store(true, Ordering::Relaxed);
    }

    /// Counts a request against `budget` until the connection closes, unless the connection has shown
    /// the token. Closes the connection if `budget` is used up. It must run on the connection's task.
    pub fn charge_anonymous_request(&self, budget: &Arc<Semaphore>) {
        self.is_dispatching.store(true, Ordering::Relaxed);
        if self.has_shown_token()
            || self.request_count.fetch_add(1, Ordering::Relaxed) < FREE_REQUEST_COUNT
        {
            return;
        }
        match budget.clone().try_acquire_owned() {
            Ok(permit) => self
                .permits
                .lock()
                .expect("a push does not panic")
                .push(permit),
            Err(_) => self.has_exceeded_budget.store(true, Ordering::Relaxed),
        }
    }
}

/// The plaintext of a connection, which is read in small steps until the token is shown.
pub(super) struct PacedStream<S> {
    pub stream: S,
    pub authentication: Arc<Authentication>,
}

impl<S: AsyncRead + Unpin> AsyncRead for PacedStream<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self {
            stream,
            authentication,
        } = self.get_mut();
        if authentication.has_shown_token() {
            return Pin::new(stream).poll_read(context, buffer);
        }
        if authentication.has_exceeded_budget.load(Ordering::Relaxed) {
            return Poll::Ready(Err(io::ErrorKind::QuotaExceeded.into()));
        }
        if authentication.is_dispatching.swap(false, Ordering::Relaxed) {
            context.waker().wake_by_ref();
            return Poll::Pending;
        }
        let mut bytes = [0; MAX_READ_BYTES];
        let mut chunk = ReadBuf::new(&mut bytes[..buffer.remaining().min(MAX_READ_BYTES)]);
        ready!(Pin::new(stream).poll_read(context, &mut chunk))?;
        buffer.put_slice(chunk.filled());
        authentication.is_dispatching.store(true, Ordering::Relaxed);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for PacedStream<S> {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(context, buffer)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(context, buffers)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}
