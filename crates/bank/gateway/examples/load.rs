//! Measures what the gateway adds to the latency of a transfer.
//!
//! Sends single transfers between accounts of one bank at a fixed rate, either through the SDK or
//! through a gateway, and measures each from its scheduled time:
//!
//! ```text
//! load RATE SECONDS DEBIT_ACCOUNT CREDIT_ACCOUNT sdk BANK_TOML
//! load RATE SECONDS DEBIT_ACCOUNT CREDIT_ACCOUNT http1|http2 HOST:PORT TOKEN_FILE
//! ```

use std::error::Error;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use axum::http::{Request, Response, StatusCode, header};
use heronfield_client::{BankConfig, Client, WriteId};
use heronfield_protocol::{AccountId, Amount, Command, Currency, Reference, ResultCode, Transfer};
use http_body_util::BodyExt;
use hyper::client::conn::{http1, http2};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::net::TcpStream;
use tokio::sync::Semaphore;

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

const WARM_UP: Duration = Duration::from_secs(2);
const HTTP1_CONNECTION_COUNT: usize = 2048;
const REFERENCE: &str = "INVOICE-2027-0000000000000000000001";

enum Target {
    Sdk(Client),
    Http(HttpTarget),
}

struct HttpTarget {
    address: String,
    authorization: String,
    connections: Connections,
}

enum Connections {
    /// The idle connections, and one permit for each.
    Http1(Mutex<Vec<http1::SendRequest<String>>>, Semaphore),
    Http2(http2::SendRequest<String>),
}

impl Connections {
    async fn open_connections(protocol: &str, address: &str) -> Result<Self> {
        let connect_socket = async || -> Result<_> {
            let stream = TcpStream::connect(address).await?;
            stream.set_nodelay(true)?;
            Ok(TokioIo::new(stream))
        };
        if protocol == "http2" {
            let (sender, connection) =
                http2::handshake(TokioExecutor::new(), connect_socket().await?).await?;
            tokio::spawn(connection);
            return Ok(Self::Http2(sender));
        }
        let mut senders = Vec::new();
        for _ in 0..HTTP1_CONNECTION_COUNT {
            let (sender, connection) = http1::handshake(connect_socket().await?).await?;
            tokio::spawn(connection);
            senders.push(sender);
        }
        Ok(Self::Http1(
            Mutex::new(senders),
            Semaphore::new(HTTP1_CONNECTION_COUNT),
        ))
    }
}

impl HttpTarget {
    async fn post_transfer(&self, body: String) -> Result<bool> {
        let request = Request::post(format!("http://{}/v1/transfers", self.address))
            .header(header::HOST, &self.address)
            .header(header::AUTHORIZATION, &self.authorization)
            .header(header::CONTENT_TYPE, "application/json")
            .body(body)?;
        match &self.connections {
            Connections::Http2(sender) => {
                read_response(sender.clone().send_request(request).await?).await
            }
            Connections::Http1(idle_senders, permits) => {
                let _permit = permits.acquire().await?;
                let mut sender = idle_senders
                    .lock()
                    .unwrap()
                    .pop()
                    .ok_or("a connection failed")?;
                sender.ready().await?;
                let result = read_response(sender.send_request(request).await?).await;
                idle_senders.lock().unwrap().push(sender);
                result
            }
        }
    }
}

async fn read_response(response: Response<hyper::body::Incoming>) -> Result<bool> {
    let is_applied = response.status() == StatusCode::OK;
    response.into_body().collect().await?;
    Ok(is_applied)
}

/// Transfers 0.01 EUR and returns whether it was applied.
async fn send_transfer(
    target: &Target,
    debit_account: AccountId,
    credit_account: AccountId,
) -> Result<bool> {
    let write_id = WriteId::generate_unique();
    match target {
        Target::Sdk(client) => {
            let (amount, currency, reference) =
                (Amount(1), Some(Currency::EUR), Reference::new(REFERENCE)?);
            let transfer = Transfer {
                debit_account,
                credit_account,
                amount,
                currency,
                reference,
            };
            let outcome = client
                .execute_operation(write_id.build_write(Command::Transfer(transfer)))
                .await?;
            Ok(outcome.result == ResultCode::Ok)
        }
        Target::Http(target) => {
            let body = serde_json::json!({
                "id": write_id.id,
                "debit_account": debit_account.to_string(),
                "credit_account": credit_account.to_string(),
                "amount": "0.01",
                "currency": "EUR",
                "reference": REFERENCE,
            });
            target.post_transfer(body.to_string()).await
        }
    }
}

async fn connect_target(arguments: &[&str]) -> Result<Target> {
    Ok(match arguments {
        ["sdk", config] => Target::Sdk(Client::connect_bank(&BankConfig::load_file(config)?)?),
        [protocol @ ("http1" | "http2"), address, token_file] => Target::Http(HttpTarget {
            address: (*address).to_owned(),
            authorization: format!("Bearer {}", std::fs::read_to_string(token_file)?.trim()),
            connections: Connections::open_connections(protocol, address).await?,
        }),
        _ => return Err("expected `sdk BANK_TOML` or `http1|http2 HOST:PORT TOKEN_FILE`".into()),
    })
}

fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let arguments: Vec<_> = arguments.iter().map(String::as_str).collect();
    let [rate, seconds, debit_account, credit_account, target @ ..] = &arguments[..] else {
        return Err("expected RATE SECONDS DEBIT_ACCOUNT CREDIT_ACCOUNT and a target".into());
    };
    let (debit_account, credit_account) = (debit_account.parse()?, credit_account.parse()?);
    let interval = Duration::from_secs(1) / rate.parse()?;
    let duration = WARM_UP + Duration::from_secs(seconds.parse()?);
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(4)
        .enable_all()
        .build()?;
    let target = Arc::new(runtime.block_on(connect_target(target))?);
    runtime.block_on(send_transfer(&target, debit_account, credit_account))?;

    let (sender, receiver) = std::sync::mpsc::channel();
    let started_at = Instant::now();
    for offset in (0..)
        .map(|index| interval * index)
        .take_while(|&offset| offset < duration)
    {
        let scheduled_at = started_at + offset;
        std::thread::sleep(scheduled_at.saturating_duration_since(Instant::now()));
        let (target, sender) = (target.clone(), sender.clone());
        runtime.spawn(async move {
            let is_applied = matches!(
                send_transfer(&target, debit_account, credit_account).await,
                Ok(true)
            );
            let latency_ms = if is_applied {
                scheduled_at.elapsed().as_secs_f64() * 1e3
            } else {
                f64::INFINITY
            };
            sender.send((offset >= WARM_UP).then_some(latency_ms))
        });
    }
    drop(sender);

    let mut latencies: Vec<f64> = receiver.iter().flatten().collect();
    latencies.sort_by(f64::total_cmp);
    let failed_count = latencies
        .iter()
        .filter(|latency| latency.is_infinite())
        .count();
    let [p50, p99, p999] = [500, 990, 999].map(|rank| latencies[latencies.len() * rank / 1000]);
    println!("p50 {p50:.2} ms, p99 {p99:.2} ms, p99.9 {p999:.2} ms, {failed_count} failed");
    Ok(())
}
