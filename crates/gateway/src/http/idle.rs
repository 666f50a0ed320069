//! Closes connections that make no progress, whatever their HTTP version.
//!
//! Progress is an authenticated request in its handler, or a write to a connection that has had one.
//! So neither an unread response nor anything that a caller without the token sends keeps a connection.

use std::future::{Ready, ready};
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::task::{Context, Poll};
use std::time::Duration;

use axum::Extension;
use axum::middleware::AddExtension;
use axum_server::accept::Accept;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::{Instant, Interval, MissedTickBehavior, interval};
use tower_layer::Layer;

const CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// What the requests of one connection are doing. Each has it as an extension.
#[derive(Default)]
pub(super) struct ConnectionActivity {
    is_authenticated: AtomicBool,
    handler_count: AtomicUsize,
}

impl ConnectionActivity {
    /// Counts an authenticated request as in progress until the guard is dropped.
    pub fn start_request(self: Arc<Self>) -> RequestGuard {
        self.is_authenticated.store(true, Ordering::Relaxed);
        self.handler_count.fetch_add(1, Ordering::Relaxed);
        RequestGuard(self)
    }
}

pub(super) struct RequestGuard(Arc<ConnectionActivity>);

impl Drop for RequestGuard {
    fn drop(&mut self) {
        self.0.handler_count.fetch_sub(1, Ordering::Relaxed);
    }
}

/// Wraps each connection in an [`IdleStream`] with the current value of the timeout.
#[derive(Clone)]
pub(super) struct IdleAcceptor(pub watch::Receiver<Duration>);

impl<S> Accept<TcpStream, S> for IdleAcceptor {
    type Stream = IdleStream;
    type Service = AddExtension<S, Arc<ConnectionActivity>>;
    type Future = Ready<io::Result<(Self::Stream, Self::Service)>>;

    fn accept(&self, stream: TcpStream, service: S) -> Self::Future {
        let activity = Arc::<ConnectionActivity>::default();
        let service = Extension(activity.clone()).layer(service);
        let mut checks = interval(CHECK_INTERVAL);
        checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let result = stream.set_nodelay(true).map(|()| IdleStream {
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
        while self.checks.poll_tick(context).is_ready() {
            if self.activity.handler_count.load(Ordering::Relaxed) > 0 {
                self.progressed_at = Instant::now();
            } else if self.progressed_at.elapsed() >= *self.timeout.borrow() {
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
        if result.is_ready() && self.activity.is_authenticated.load(Ordering::Relaxed) {
            self.progressed_at = Instant::now();
        }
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
