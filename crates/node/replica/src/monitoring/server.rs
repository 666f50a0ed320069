//! The read-only HTTP server, on a thread of its own.

use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::thread::JoinHandle;
use std::time::Duration;

use crate::peer_table::PeerTable;
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::{CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, get};
use axum::{Json, Router};
use heronfield_protocol::SigningKey;
use heronfield_storage::FileSystem;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, oneshot};

use super::cluster_view::ClusterPoller;
use super::free_space::FreeSpaceMeter;
use super::status_metrics::register_status;
use super::{Metrics, SharedStatus};
use crate::{ReplicaConfig, ReplicaError};

/// Keeps HTTP clients from using up the replica's file descriptors.
const MAX_CONNECTION_COUNT: usize = 64;
/// An idle connection is closed after this time.
const HEADER_TIMEOUT: Duration = Duration::from_secs(10);
/// A connection carries one request, and ends after this time even if the response is unread.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(20);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// The ordering loop publishes the status at least ten times a second unless it is stuck.
const MAX_STATUS_AGE: Duration = Duration::from_secs(10);
const OPEN_METRICS_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// What the server reads.
pub(crate) struct MonitoringSources {
    pub metrics: Arc<Metrics>,
    pub status: Arc<SharedStatus>,
    pub peers: Arc<PeerTable>,
    pub file_system: Arc<dyn FileSystem>,
    /// The subdirectories of the data directory, by name. Each may have its own file system.
    pub directories: [(&'static str, PathBuf); 3],
    pub config: ReplicaConfig,

    pub tls_key: SigningKey,
}

struct ServerState {
    sources: MonitoringSources,
    cluster_poller: ClusterPoller,
    free_space_meters: [(&'static str, FreeSpaceMeter); 3],
}

/// Dropping it closes the socket and stops the thread.
pub(crate) struct MonitoringServer {
    pub local_address: SocketAddr,
    thread: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl MonitoringServer {
    /// Starts the server, unless the configuration has no `monitoring_address`.
    pub fn start_server(sources: MonitoringSources) -> Result<Option<Self>, ReplicaError> {
        let Some(address) = sources.config.monitoring_address.clone() else {
            return Ok(None);
        };
        let result = Self::spawn_thread(&address, sources);
        result
            .map(Some)
            .map_err(|cause| ReplicaError::Monitoring { address, cause })
    }

    fn spawn_thread(address: &str, sources: MonitoringSources) -> io::Result<Self> {
        let listener = std::net::TcpListener::bind(address)?;
        let local_address = listener.local_addr()?;
        listener.set_nonblocking(true)?;
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        let listener = {
            let _context = runtime.enter();
            TcpListener::from_std(listener)?
        };
        runtime.spawn(serve_connections(listener, build_routes(sources)?));
        let (stop_sender, stop_receiver) = oneshot::channel();
        let thread = std::thread::Builder::new()
            .name("monitoring".into())
            .spawn(move || {
                let _ = runtime.block_on(stop_receiver);
                runtime.shutdown_background();
            })?;
        Ok(Self {
            local_address,
            thread: Some((stop_sender, thread)),
        })
    }
}

impl Drop for MonitoringServer {
    fn drop(&mut self) {
        if let Some((stop_sender, thread)) = self.thread.take() {
            drop(stop_sender);
            // The panic hook has already reported a panic of the thread.
            let _ = thread.join();
        }
    }
}

async fn serve_connections(listener: TcpListener, routes: Router) {
    let permits = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
    while let Ok(permit) = permits.clone().acquire_owned().await {
        let Ok((stream, _)) = listener.accept().await else {
            tokio::time::sleep(ACCEPT_RETRY_DELAY).await;
            continue;
        };
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .keep_alive(false)
            .header_read_timeout(HEADER_TIMEOUT)
            .serve_connection(
                TokioIo::new(stream),
                TowerToHyperService::new(routes.clone()),
            );
        tokio::spawn(async move {
            if let Ok(Err(error)) = tokio::time::timeout(CONNECTION_TIMEOUT, connection).await {
                tracing::debug!(%error, "monitoring connection failed");
            }
            drop(permit);
        });
    }
}

fn build_routes(sources: MonitoringSources) -> io::Result<Router> {
    let cluster_poller = ClusterPoller::new(&sources).map_err(io::Error::other)?;
    let free_space_meters = sources
        .directories
        .clone()
        .map(|(name, path)| (name, FreeSpaceMeter::new(sources.file_system.clone(), path)));
    Ok(Router::new()
        .route(
            "/",
            serve_asset("text/html; charset=utf-8", include_str!("page/index.html")),
        )
        .route(
            "/page.css",
            serve_asset("text/css", include_str!("page/page.css")),
        )
        .route(
            "/page.js",
            serve_asset("text/javascript", include_str!("page/page.js")),
        )
        .route("/cluster.json", get(get_cluster_view))
        .route("/metrics", get(get_metrics))
        .route("/livez", get(get_liveness))
        .route("/readyz", get(get_readiness))
        .with_state(Arc::new(ServerState {
            sources,
            cluster_poller,
            free_space_meters,
        })))
}

fn serve_asset(
    content_type: &'static str,
    content: &'static str,
) -> MethodRouter<Arc<ServerState>> {
    let policy = "default-src 'self'; img-src data:";
    get(async move || {
        (
            [
                (CONTENT_TYPE, content_type),
                (CONTENT_SECURITY_POLICY, policy),
            ],
            content,
        )
    })
}

async fn get_liveness(State(state): State<Arc<ServerState>>) -> (StatusCode, String) {
    match state.sources.status.get_age() {
        age if age < MAX_STATUS_AGE => (StatusCode::OK, "live\n".into()),
        age => (
            StatusCode::SERVICE_UNAVAILABLE,
            format!("the ordering loop has not run for {age:.0?}\n"),
        ),
    }
}

async fn get_readiness(State(state): State<Arc<ServerState>>) -> (StatusCode, String) {
    let status = state.sources.status.get_status();
    let code = if status.is_ready {
        StatusCode::OK
    } else {
        StatusCode::SERVICE_UNAVAILABLE
    };
    (code, format!("{}\n", status.progress.phase.get_name()))
}

async fn get_metrics(State(state): State<Arc<ServerState>>) -> Result<Response, StatusCode> {
    let mut free_space = Vec::new();
    for (name, meter) in &state.free_space_meters {
        free_space.extend(meter.measure_free_space().await.map(|bytes| (*name, bytes)));
    }
    let MonitoringSources {
        metrics, status, ..
    } = &state.sources;
    let mut registry = Registry::with_prefix("heronfield");
    metrics.register_all(&mut registry);
    register_status(&mut registry, &status.get_status(), &free_space);
    registry.register(
        "steady_seconds",
        "Time since the replica was last not ready or committed nothing for a second",
        ConstGauge::new(status.get_steady_duration().as_secs_f64()),
    );
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &registry).map_err(report_error)?;
    Ok(([(CONTENT_TYPE, OPEN_METRICS_TYPE)], text).into_response())
}

async fn get_cluster_view(State(state): State<Arc<ServerState>>) -> Response {
    Json(state.cluster_poller.fetch_view().await).into_response()
}

fn report_error(error: impl std::fmt::Display) -> StatusCode {
    tracing::warn!(%error, "monitoring request failed");
    StatusCode::INTERNAL_SERVER_ERROR
}
