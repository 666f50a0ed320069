//! Closes connections that make no progress, whatever their HTTP version.
//!
//! Progress is an authenticated request in its handler, or a part of its response that the connection
//! accepts. So neither pings nor anything that a caller without the token sends keep a connection.

use std::future::{Ready, ready};
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum_server::accept::Accept;
use http_body::{Frame, SizeHint};
use socket2::SockRef;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};
use tokio::time::{Instant, Interval, MissedTickBehavior, interval};

use super::admission::ConnectionService;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The timeout of a connection that has shown no token, while the limit on connections is reached.
const EVICTION_TIMEOUT: Duration = Duration::from_secs(2);
/// This many requests without the token need no budget, so that other callers cannot fail a probe.
const FREE_ANONYMOUS_REQUEST_COUNT: usize = 4;
/// The size of a response's frames, and of what the kernel and HTTP/2 may each hold unsent. Larger
/// buffers would hide the progress of a slow reader.
pub(super) const MAX_UNSENT_BYTES: usize = 32 << 10;

/// What the requests of one connection are doing.
#[derive(Default)]
pub(super) struct ConnectionActivity {
    has_progressed: AtomicBool,
    has_shown_token: AtomicBool,
    handler_count: AtomicUsize,
    anonymous_request_count: AtomicUsize,
    anonymous_permits: Mutex<Vec<OwnedSemaphorePermit>>,
    has_exceeded_budget: AtomicBool,
    /// The connection's share of the limit on connections.
    permit: Option<OwnedSemaphorePermit>,
}

impl ConnectionActivity {
    pub fn new(permit: Option<OwnedSemaphorePermit>) -> Self {
        Self {
            permit,
            ..Self::default()
        }
    }

    /// Counts a request against `budget` until the connection closes, unless the connection has shown
    /// the token. Closes the connection if `budget` is used up.
    pub fn charge_anonymous_request(&self, budget: &Arc<Semaphore>) {
        if self.has_shown_token.load(Ordering::Relaxed)
            || self.anonymous_request_count.fetch_add(1, Ordering::Relaxed)
                < FREE_ANONYMOUS_REQUEST_COUNT
        {
            return;
        }
        match budget.clone().try_acquire_owned() {
            Ok(permit) => self
                .anonymous_permits
                .lock()
                .expect("a push does not panic")
                .push(permit),
            Err(_) => self.has_exceeded_budget.store(true, Ordering::Relaxed),
        }
    }

    fn is_evictable(&self) -> bool {
        let is_exhausted =
            |permit: &OwnedSemaphorePermit| permit.semaphore().available_permits() == 0;
        !self.has_shown_token.load(Ordering::Relaxed)
            && self.permit.as_ref().is_none_or(is_exhausted)
    }

    /// Counts an authenticated request as in progress until the guard is dropped.
    pub fn start_request(self: Arc<Self>) -> RequestGuard {
        self.has_shown_token.store(true, Ordering::Relaxed);
        self.handler_count.fetch_add(1, Ordering::Relaxed);
        RequestGuard(self)
    }
}

pub(super) struct RequestGuard(Arc<ConnectionActivity>);

impl RequestGuard {
    /// Ends the handler. Each frame of its response `body` then counts as progress, and the body keeps
    /// `memory_permit` until it is sent.
    pub fn track_body(self, body: Body, memory_permit: OwnedSemaphorePermit) -> Body {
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
    _memory_permit: OwnedSemaphorePermit,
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

/// Wraps each connection in an [`IdleStream`] with the current value of the timeout.
#[derive(Clone)]
pub(super) struct IdleAcceptor(pub watch::Receiver<Duration>);

impl Accept<TcpStream, ConnectionService> for IdleAcceptor {
    type Stream = IdleStream;
    type Service = ConnectionService;
    type Future = Ready<io::Result<(Self::Stream, Self::Service)>>;

    fn accept(&self, stream: TcpStream, service: ConnectionService) -> Self::Future {
        let activity = service.activity.clone();
        let mut checks = interval(CHECK_INTERVAL);
        checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let result = SockRef::from(&stream).set_tcp_notsent_lowat(MAX_UNSENT_BYTES as u32);
        let result = result.and(stream.set_nodelay(true)).map(|()| IdleStream {
            stream,
            activity,
            timeout: self.0.clone(),
            checks,
            progressed_at: Instant::now(),
        });
        ready(result.map(|stream| (stream, service)))
    }
}

/// A socket whose operations fail once it has made no progress for `timeout`.
pub(super) struct IdleStream {
    stream: TcpStream,
    activity: Arc<ConnectionActivity>,
    timeout: watch::Receiver<Duration>,
    checks: Interval,
    progressed_at: Instant,
}

impl IdleStream {
    fn check_progress(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        if self.activity.has_exceeded_budget.load(Ordering::Relaxed) {
            return Err(io::ErrorKind::QuotaExceeded.into());
        }
        while self.checks.poll_tick(context).is_ready() {
            if self.activity.handler_count.load(Ordering::Relaxed) > 0
                || self.activity.has_progressed.swap(false, Ordering::Relaxed)
            {
                self.progressed_at = Instant::now();
            } else if self.progressed_at.elapsed() >= *self.timeout.borrow()
                || self.progressed_at.elapsed() >= EVICTION_TIMEOUT && self.activity.is_evictable()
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
        let result = Pin::new(&mut self.stream).poll_read(context, buffer);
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
        let result = Pin::new(&mut self.stream).poll_write_vectored(context, buffers);
        self.check_progress(context)?;
        result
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
