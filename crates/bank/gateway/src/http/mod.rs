//! The bank's HTTP API. The OpenAPI document is generated from the handlers and their types.
//!
//! Every write carries the caller's id, so a request
//! may be repeated against any gateway of the bank.

mod accounts;
mod admission;
mod anonymous;
mod authorization;
mod body;
mod caller_scope;
mod connection;
mod connection_limit;
mod days;
mod event_reader;
mod feed;
mod feed_event;
mod feed_pages;
mod feed_payment;
mod feed_subject;
mod governance;
mod groups;
mod holds;
mod idle;
mod inbox;
mod iso20022;
mod json_shape;
mod lists;
mod membership;
mod metrics;
mod orphaned_writes;
mod pauses;
mod payment_end;
mod payment_view;
mod payments;
mod permissions;
mod presence;
mod problem;
mod queue;
mod readiness;
mod scheme;
mod server;
mod shared_limit;
mod statements;
mod tokens;
mod transfers;
mod values;
mod writes;

use std::sync::Arc;

use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use heronfield_client::Client;
use heronfield_iso20022::LedgerCache;
use tokio::sync::watch;
use utoipa::OpenApi;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub use event_reader::{EventBatch, EventReader, describe_records};
pub use feed_event::FeedEvent;
pub use inbox::InboxMessage;
pub use payment_end::{EndRecord, read_write_end};
pub use payment_view::{PaymentStatus, PaymentView};
pub use queue::QueuedTransfer;
pub use scheme::{Delegate, MemberStatus, SchemePositions};
pub use server::{Server, ServerError, TlsFiles};
pub use statements::StatementEntry;
pub use tokens::{NamedToken, NamedTokens, TokenError, TokenFile, Tokens};

use self::metrics::Metrics;
use self::problem::Problem;
use self::readiness::ReadinessProbe;
use self::shared_limit::{SharedLimit, SharedPermit};
use self::tokens::Caller;

const MAX_STREAM_COUNT: usize = 256;

/// What the handlers share.
struct Gateway {
    client: Client,
    /// Off by default: a key that the holder of a stolen token adds would outlast that token.
    can_change_keys: bool,
    ledger_cache: LedgerCache,
    stream_limit: SharedLimit,
    is_stopping: watch::Receiver<bool>,
    metrics: Arc<Metrics>,
    readiness_probe: ReadinessProbe,
}

impl Gateway {
    /// A feed or an export outlives its admission, so their number has its own limit.
    fn acquire_stream_permit(&self, caller: &Caller) -> Result<SharedPermit, Problem> {
        self.stream_limit.acquire_permit(caller, 1).ok_or_else(|| {
            let detail = format!(
                "the token's share of {MAX_STREAM_COUNT} feeds and exports is already open"
            );
            Problem::new(StatusCode::SERVICE_UNAVAILABLE, "busy", detail)
        })
    }

    fn wait_for_shutdown(&self) -> impl Future<Output = ()> + use<> {
        let mut is_stopping = self.is_stopping.clone();
        async move { drop(is_stopping.wait_for(|&is_stopping| is_stopping).await) }
    }
}

type SharedGateway = axum::extract::State<Arc<Gateway>>;

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Heronfield gateway",
        description = "A member bank's access to the settlement ledger. Every write is idempotent: \
            repeat it unchanged until its status is `applied` or `rejected`."
    ),
    security(("token" = [])),
    components(schemas(Problem, FeedEvent, values::KeyText, values::MemberName))
)]
struct ApiDocument;

fn list_routes() -> OpenApiRouter<Arc<Gateway>> {
    OpenApiRouter::with_openapi(ApiDocument::openapi())
        .routes(routes!(transfers::create_transfer))
        .routes(routes!(transfers::create_transfer_batch))
        .routes(routes!(transfers::get_transfer))
        .routes(routes!(transfers::resolve_transfer))
        .routes(routes!(payments::send_payment))
        .routes(routes!(payments::get_payment))
        .routes(routes!(payments::accept_payment))
        .routes(routes!(payments::reject_payment))
        .routes(routes!(payments::return_payment))
        .routes(routes!(payments::recall_payment))
        .routes(routes!(payments::refuse_recall))
        .routes(routes!(
            payments::get_receiving_mode,
            payments::set_receiving_mode
        ))
        .routes(routes!(queue::list_queue))
        .routes(routes!(queue::cancel_queued_transfer))
        .routes(routes!(queue::set_queue_priority))
        .routes(routes!(groups::create_group))
        .routes(routes!(holds::create_hold, lists::list_holds))
        .routes(routes!(holds::get_hold))
        .routes(routes!(holds::post_hold))
        .routes(routes!(holds::void_hold))
        .routes(routes!(accounts::open_account, lists::list_accounts))
        .routes(routes!(accounts::get_account))
        .routes(routes!(accounts::set_account_blocks))
        .routes(routes!(accounts::close_account))
        .routes(routes!(accounts::get_position))
        .routes(routes!(statements::get_statement))
        .routes(routes!(statements::get_statement_page))
        .routes(routes!(statements::export_csv_statement))
        .routes(routes!(statements::export_camt053_statement))
        .routes(routes!(days::export_xml_day))
        .routes(routes!(days::export_csv_day))
        .routes(routes!(days::get_day_balances))
        .routes(routes!(statements::get_receipt))
        .routes(routes!(membership::find_bank))
        .routes(routes!(lists::list_keys))
        .routes(routes!(membership::add_key))
        .routes(routes!(membership::retire_key))
        .routes(routes!(governance::submit_proposal))
        .routes(routes!(scheme::list_positions))
        .routes(routes!(scheme::list_delegates))
        .routes(routes!(scheme::restrict_bank))
        .routes(routes!(scheme::create_funding))
        .routes(routes!(feed::follow_feed))
        .routes(routes!(feed_pages::read_feed_page))
        .routes(routes!(iso20022::submit_iso20022))
        .routes(routes!(inbox::read_inbox_page))
        .routes(routes!(readiness::get_readiness))
        .routes(routes!(metrics::get_metrics))
}

/// Generates the OpenAPI document.
pub fn build_openapi() -> utoipa::openapi::OpenApi {
    let mut document = list_routes().into_openapi();
    let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document
        .components
        .get_or_insert_default()
        .add_security_scheme("token", scheme);
    problem::add_problem_responses(&mut document);
    authorization::describe_required_roles(&mut document);
    document
}

/// Builds the API of the bank of `client`, and starts its background tasks.
fn build_router(
    client: Client,
    can_change_keys: bool,
    is_stopping: watch::Receiver<bool>,
    metrics: Arc<Metrics>,
) -> Router {
    tokio::spawn(feed::refresh_known_cursor(client.clone()));
    tokio::spawn(payments::set_up_encryption(client.clone()));
    let ledger_cache = LedgerCache::default();
    Router::from(list_routes())
        .route("/openapi.json", get(|| async { Json(build_openapi()) }))
        .with_state(Arc::new(Gateway {
            // A caller may give up unnoticed, and relies on the 404 of a look-up 30 s later.
            client: client
                .with_bounded_validity(presence::get_connected_time)
                .with_fair_queries(caller_scope::get_caller_id),
            can_change_keys,
            ledger_cache,
            stream_limit: SharedLimit::new(MAX_STREAM_COUNT),
            is_stopping,
            metrics,
            readiness_probe: ReadinessProbe::default(),
        }))
}
