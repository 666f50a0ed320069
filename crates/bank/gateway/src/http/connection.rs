//! One accepted connection, from its TLS handshake to its shutdown.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::BoxError;
use axum_server::accept::Accept;
use axum_server::tls_rustls::{RustlsAcceptor, RustlsConfig};
use hyper_util::rt::{TokioExecutor, TokioIo};
use hyper_util::server::conn::auto::Builder;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::watch;

use super::admission::{Admission, ConnectionService, MAX_HEADER_BYTES, MAX_HEADER_COUNT};
use super::anonymous::PacedStream;
use super::connection_limit::ConnectionPermit;
use super::idle::{ConnectionActivity, IdleStream, MAX_UNSENT_BYTES};
use super::pauses::RunPeriod;

/// Lets one HTTP/2 connection carry 20,000 requests per second at a latency of 200 ms.
const MAX_CONCURRENT_STREAMS: u32 = 4096;
/// A connection that has seen a pause is closed after this time, in which it answers the requests of its backlog.
const CLOSE_DELAY: Duration = Duration::from_millis(500);

/// What all connections share.
#[derive(Clone)]
pub(super) struct ConnectionContext {
    pub admission: Arc<Admission>,
    pub tls_config: Option<RustlsConfig>,
    pub idle_timeout: watch::Receiver<Duration>,
    pub is_stopping: watch::Receiver<bool>,
}

impl ConnectionContext {
    /// Serves `socket` until it closes. `permit` is its share of the limit on connections.
    pub async fn serve_socket(
        mut self,
        socket: TcpStream,
        permit: ConnectionPermit,
        period: RunPeriod,
    ) -> Result<(), BoxError> {
        let activity = Arc::new(ConnectionActivity::default());
        activity.socket.period.get_or_init(|| period);
        let stream = IdleStream::new(socket, permit, activity.clone(), self.idle_timeout.clone())?;
        let Some(config) = self.tls_config.take() else {
            return self.serve_http(stream, activity).await;
        };
        // The idle timeout of the socket also ends a handshake.
        let acceptor = RustlsAcceptor::new(config).handshake_timeout(Duration::MAX);
        let (stream, _) = tokio::select! {
            result = acceptor.accept(stream, ()) => result?,
            _ = self.is_stopping.wait_for(|&is_stopping| is_stopping) => return Ok(()),
        };
        self.serve_http(stream, activity).await
    }

    async fn serve_http(
        mut self,
        stream: impl AsyncRead + AsyncWrite + Unpin + 'static,
        activity: Arc<ConnectionActivity>,
    ) -> Result<(), BoxError> {
        let mut builder = Builder::new(TokioExecutor::new());
        builder
            .http1()
            .max_headers(2 * MAX_HEADER_COUNT)
            .max_buf_size(2 * MAX_HEADER_BYTES);
        builder
            .http2()
            .max_header_list_size(2 * MAX_HEADER_BYTES as u32)
            .max_concurrent_streams(MAX_CONCURRENT_STREAMS)
            // Every open request may be cancelled before the gateway has read it.
            .max_pending_accept_reset_streams(MAX_CONCURRENT_STREAMS as usize)
            .max_send_buf_size(MAX_UNSENT_BYTES);
        let stream = TokioIo::new(PacedStream {
            stream,
            authentication: activity.authentication.clone(),
        });
        let service = ConnectionService {
            admission: self.admission,
            activity: activity.clone(),
        };
        let mut connection = pin!(builder.serve_connection(stream, service));
        tokio::select! {
            result = &mut connection => return result,
            () = wait_until_outdated(&activity) => {}
            _ = self.is_stopping.wait_for(|&is_stopping| is_stopping) => {}
        }
        connection.as_mut().graceful_shutdown();
        connection.await
    }
}

/// Completes when the caller must open a new connection, because the writes of this one are dated before a pause.
/// One that has shown no token has no writes yet.
async fn wait_until_outdated(activity: &ConnectionActivity) {
    let period = activity.socket.period.get();
    period
        .expect("serve_socket has set it")
        .wait_for_end()
        .await;
    loop {
        tokio::time::sleep(CLOSE_DELAY).await;
        if activity.authentication.has_shown_token() {
            return;
        }
    }
}
