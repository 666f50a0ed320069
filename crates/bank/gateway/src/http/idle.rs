//! Closes connections that make no progress, whatever their HTTP version.
//!
//! Progress is an authenticated request in its handler, or a part of its response that the connection
//! accepts. So neither pings nor anything that a caller without the token sends keep a connection.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll};
use std::time::Duration;

use axum::body::{Body, Bytes};
use http_body::{Frame, SizeHint};
use parking_lot::Mutex;
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval};

use super::anonymous::Authentication;
use super::connection_limit::ConnectionPermit;
use super::presence::CallerSocket;
use super::shared_limit::SharedPermit;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The timeout of a connection that has shown no token, while the limit on connections is reached.
const EVICTION_TIMEOUT: Duration = Duration::from_secs(2);
/// The size of a response's frames, and of what the kernel and HTTP/2 may each hold unsent. Larger
/// buffers would hide the progress of a slow reader.
pub(super) const MAX_UNSENT_BYTES: usize = 32 << 10;

/// What the requests of one connection are doing.
#[derive(Default)]
pub(super) struct ConnectionActivity {
    has_progressed: AtomicBool,
    handler_count: AtomicUsize,
    pub authentication: Arc<Authentication>,
    pub socket: CallerSocket,
    /// The connection counts toward the share of the first token that it has shown.
    pub token_permit: OnceLock<SharedPermit>,
}

impl ConnectionActivity {
    /// Counts an authenticated request as in progress until the guard is dropped.
    pub fn start_request(self: Arc<Self>) -> RequestGuard {
        self.handler_count.fetch_add(1, Ordering::Relaxed);
        RequestGuard(self)
    }
}

pub(super) struct RequestGuard(Arc<ConnectionActivity>);

impl RequestGuard {
    /// Ends the handler. Each frame of its response `body` then counts as progress, and the body keeps
    /// `memory_permit` until it is sent.
    pub fn track_body(self, body: Body, memory_permit: SharedPermit) -> Body {
        Body::new(TrackedBody {
            body,
            remaining_data: Bytes::new(),
            activity: self.0.clone(),
            _memory_permit: memory_permit,
        })
    }
}

impl Drop for RequestGuard {
    fn drop(&mut self) {
        self.0.has_progressed.store(true, Ordering::Relaxed);
        self.0.handler_count.fetch_sub(1, Ordering::Relaxed);
    }
}

/// The server asks for a frame only when it has room for it.
struct TrackedBody {
    body: Body,
    remaining_data: Bytes,
    _memory_permit: SharedPermit,
    activity: Arc<ConnectionActivity>,
}

impl http_body::Body for TrackedBody {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        if self.remaining_data.is_empty() {
            match std::task::ready!(Pin::new(&mut self.body).poll_frame(context)?)
                .map(Frame::into_data)
            {
                Some(Ok(data)) => self.remaining_data = data,
                Some(Err(trailers)) => return Poll::Ready(Some(Ok(trailers))),
                None => return Poll::Ready(None),
            }
        }
        self.activity.has_progressed.store(true, Ordering::Relaxed);
        let length = self.remaining_data.len().min(MAX_UNSENT_BYTES);
        Poll::Ready(Some(Ok(Frame::data(self.remaining_data.split_to(length)))))
    }

    fn is_end_stream(&self) -> bool {
        self.remaining_data.is_empty() && self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint() + SizeHint::with_exact(self.remaining_data.len() as u64)
    }
}

/// A socket whose operations fail once it has made no progress for `timeout`.
pub(super) struct IdleStream {
    stream: Arc<Mutex<TcpStream>>,
    activity: Arc<ConnectionActivity>,
    timeout: watch::Receiver<Duration>,
    checks: Interval,
    progressed_at: Instant,
    permit: ConnectionPermit,
}

impl IdleStream {
    pub fn new(
        stream: TcpStream,
        permit: ConnectionPermit,
        activity: Arc<ConnectionActivity>,
        timeout: watch::Receiver<Duration>,
    ) -> io::Result<Self> {
        SockRef::from(&stream).set_tcp_notsent_lowat(MAX_UNSENT_BYTES as u32)?;
        stream.set_nodelay(true)?;
        let stream = Arc::new(Mutex::new(stream));
        activity
            .socket
            .stream
            .get_or_init(|| Arc::downgrade(&stream));
        let mut checks = interval(CHECK_INTERVAL);
        checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Ok(Self {
            stream,
            activity,
            timeout,
            checks,
            progressed_at: Instant::now(),
            permit,
        })
    }

    fn is_evictable(&self) -> bool {
        !self.activity.authentication.has_shown_token()
            && self.permit.was_limit_reached(EVICTION_TIMEOUT)
    }

    fn check_progress(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        while self.checks.poll_tick(context).is_ready() {
            if self.activity.handler_count.load(Ordering::Relaxed) > 0
                || self.activity.has_progressed.swap(false, Ordering::Relaxed)
            {
                self.progressed_at = Instant::now();
            } else if self.progressed_at.elapsed() >= *self.timeout.borrow()
                || self.progressed_at.elapsed() >= EVICTION_TIMEOUT && self.is_evictable()
            {
                return Err(io::ErrorKind::TimedOut.into());
            }
        }
        Ok(())
    }
}

impl AsyncRead for IdleStream {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let result = self
            .activity
            .socket
            .poll_read(&mut self.stream.lock(), context, buffer);
        self.check_progress(context)?;
        result
    }
}

impl AsyncWrite for IdleStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(buffer)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffers: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let result = Pin::new(&mut *self.stream.lock()).poll_write_vectored(context, buffers);
        self.check_progress(context)?;
        result
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.lock().is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.stream.lock()).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.stream.lock()).poll_shutdown(context)
    }
}
