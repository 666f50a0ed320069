//! The listening socket: TLS, timeouts and shutdown.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use axum::serve::Listener;
use axum_server::tls_rustls::RustlsConfig;
use heronfield_client::Client;
use heronfield_protocol::Timestamp;
use tokio::net::TcpSocket;
use tokio::sync::watch;

use super::admission::Admission;
use super::connection::ConnectionContext;
use super::connection_limit::ConnectionLimit;
use super::metrics::Metrics;
use super::pauses::{RunPeriod, has_queued_connections};
use super::{Tokens, build_router};

/// How long a connection may make no progress, in any of its states.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
/// When the ledger pauses, callers open many connections at once. One that overflows the backlog
/// waits a second for its retransmission.
const LISTEN_BACKLOG: u32 = 4096;
/// How long a connection may stay idle after a shutdown.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(15);

/// The gateway's TLS identity.
#[derive(Clone, Debug)]
pub struct TlsFiles {
    /// The certificate chain in PEM format.
    pub certificate_file: PathBuf,
    /// The private key in PEM format.
    pub key_file: PathBuf,
}

/// Why the server cannot start.
#[derive(Debug, thiserror::Error)]
#[allow(
    missing_docs,
    reason = "the messages document the variants and their fields"
)]
pub enum ServerError {
    #[error("{0} is not a loopback address, so a TLS certificate and key are required")]
    TlsRequired(SocketAddr),
    #[error("cannot load TLS certificate {} with key {}: {error}", files.certificate_file.display(), files.key_file.display())]
    Tls { files: TlsFiles, error: io::Error },
    #[error("cannot listen on {address}: {error}")]
    Listen {
        address: SocketAddr,
        error: io::Error,
    },
}

/// A bound socket that does not answer yet.
pub struct Server {
    listener: TcpListener,
    address: SocketAddr,
    tls_config: Option<RustlsConfig>,
}

impl Server {
    /// Binds `address`. Without `tls_files` it must be a loopback address.
    pub async fn bind_address(
        address: SocketAddr,
        tls_files: Option<TlsFiles>,
    ) -> Result<Self, ServerError> {
        check_encryption(address, tls_files.is_some())?;
        let tls_config = match tls_files {
            Some(files) => {
                let result =
                    RustlsConfig::from_pem_file(&files.certificate_file, &files.key_file).await;
                Some(result.map_err(|error| ServerError::Tls { files, error })?)
            }
            None => None,
        };
        let bind_listener = || {
            let socket = if address.is_ipv4() {
                TcpSocket::new_v4()
            } else {
                TcpSocket::new_v6()
            }?;
            socket.set_reuseaddr(true)?;
            socket.bind(address)?;
            let listener = socket.listen(LISTEN_BACKLOG)?.into_std()?;
            Ok(Self {
                address: listener.local_addr()?,
                listener,
                tls_config,
            })
        };
        bind_listener().map_err(|error| ServerError::Listen { address, error })
    }

    /// Returns the base URL, with the port that the system chose if port 0 was requested.
    pub fn get_url(&self) -> String {
        let scheme = if self.tls_config.is_some() {
            "https"
        } else {
            "http"
        };
        format!("{scheme}://{}", self.address)
    }

    /// Serves the API of the bank of `client` until `shutdown` completes and the requests in
    /// progress have ended. With `can_change_keys`, a token with all roles may also add and retire the bank's keys.
    /// The server and `client` together open at most `file_limit` files.
    pub async fn serve_api(
        self,
        client: Client,
        tokens: Tokens,
        can_change_keys: bool,
        file_limit: u64,
        shutdown: impl Future<Output = ()> + Send + 'static,
    ) -> io::Result<()> {
        heronfield_iso20022::get_time_zone(&client).map_err(io::Error::other)?;
        // An export writes nothing while it waits for the ledger.
        let call_timeout = client.get_limits().timeout;
        let min_idle_timeout = call_timeout.saturating_add(call_timeout / 2);
        let (timeout_sender, idle_timeout) = watch::channel(IDLE_TIMEOUT.max(min_idle_timeout));
        let mut listener = tokio::net::TcpListener::from_std(self.listener)?;
        let (stop_sender, is_stopping) = watch::channel(false);
        let replica_count = client.get_genesis().replicas.len();
        let connection_limit = Arc::new(ConnectionLimit::new(file_limit, replica_count));
        let metrics = Arc::new(Metrics::new(connection_limit.clone(), tokens.clone()));
        let abandoning_client = client.clone();
        let abandon_operations = Arc::new(move || abandoning_client.abandon_operations());
        let router = build_router(
            client,
            can_change_keys,
            is_stopping.clone(),
            metrics.clone(),
        );
        let context = ConnectionContext {
            admission: Arc::new(Admission::new(router, tokens, metrics, abandon_operations)),
            tls_config: self.tls_config,
            idle_timeout,
            is_stopping,
        };
        let accept_connections = async move {
            let mut period = RunPeriod::start_period(Timestamp::read_clock());
            // How many connections were accepted after the end of `period`. They may have arrived during the pause.
            let mut late_count = 0;
            loop {
                let (now, has_ended) = (Timestamp::read_clock(), period.has_ended());
                if has_ended && (late_count > LISTEN_BACKLOG || !has_queued_connections(&listener))
                {
                    (period, late_count) = (RunPeriod::start_period(now), 0);
                    continue;
                }
                let (socket, _) = tokio::select! {
                    // This retries after an error, such as a lack of descriptors.
                    connection = Listener::accept(&mut listener) => connection,
                    () = period.wait_for_end(), if !has_ended => continue,
                };
                late_count += u32::from(has_ended);
                let permit = connection_limit.acquire_permit().await;
                tokio::spawn(context.clone().serve_socket(socket, permit, period.clone()));
            }
        };
        tokio::select! {
            () = shutdown => {}
            _ = accept_connections => {}
        }
        stop_sender.send_replace(true);
        timeout_sender.send_replace(SHUTDOWN_TIMEOUT.max(min_idle_timeout));
        // Each open connection holds a receiver.
        timeout_sender.closed().await;
        Ok(())
    }
}

/// The token and the bank's data must not cross a network in clear text.
fn check_encryption(address: SocketAddr, has_tls: bool) -> Result<(), ServerError> {
    (has_tls || address.ip().is_loopback())
        .then_some(())
        .ok_or(ServerError::TlsRequired(address))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn require_tls_off_loopback() {
        for (text, is_loopback) in [
            ("127.0.0.1:1", true),
            ("[::1]:1", true),
            ("0.0.0.0:1", false),
            ("[::]:1", false),
        ] {
            let address = text.parse().unwrap();
            assert_eq!(
                check_encryption(address, false).is_ok(),
                is_loopback,
                "{text}"
            );
            assert!(check_encryption(address, true).is_ok(), "{text}");
        }
    }
}
