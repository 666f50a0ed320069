//! `heronfield gateway`: the bank's HTTP API.

use std::io;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use heronfield_console::Output;
use heronfield_console::system::{
    ignore_reload_signals, raise_file_limit, watch_termination_signals,
};
use heronfield_files::{Access, create_file};
use heronfield_gateway::http::{self, Server, TlsFiles, Token};

use crate::bank::ConnectionOptions;

const MIN_OPEN_FILE_COUNT: u64 = 256;

/// The arguments of `gateway`.
#[derive(Debug, clap::Args)]
#[command(mut_arg("config", |config| config.required(false).required_unless_present("print_openapi")))]
pub struct GatewayArguments {
    #[command(flatten)]
    connection: Option<ConnectionOptions>,
    /// The address to listen on. Any but a loopback address requires TLS
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:8400")]
    listen: String,
    /// The bearer token, generated if the file is missing [default: gateway.token beside --config]
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// Let the token add and retire the bank's keys; an added key outlasts the token
    #[arg(long = "allow-key-changes")]
    can_change_keys: bool,
    /// The TLS certificate chain, in PEM format
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_certificate: Option<PathBuf>,
    /// The TLS private key, in PEM format
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_key: Option<PathBuf>,
    /// HTTP threads; each carries about 10,000 requests/s [default: one per three cores, at least 2]
    #[arg(long = "threads", value_name = "COUNT", value_parser = clap::value_parser!(u8).range(1..))]
    thread_count: Option<u8>,
    /// Print the OpenAPI document and exit
    #[arg(long)]
    print_openapi: bool,
}

/// Serves the API until SIGINT or SIGTERM.
pub fn run_gateway(arguments: GatewayArguments, output: &Output) -> Result<()> {
    let Some(connection) = arguments.connection.filter(|_| !arguments.print_openapi) else {
        let document = http::build_openapi();
        return output.print_result(&document, document.to_pretty_json()?);
    };
    ignore_reload_signals()?;
    let file_limit = raise_file_limit(MIN_OPEN_FILE_COUNT)?;
    let client = connection.open_connection()?.client;
    let token_file = arguments
        .token_file
        .unwrap_or_else(|| connection.config.with_file_name("gateway.token"));
    let token =
        load_token(&token_file).with_context(|| format!("token file {}", token_file.display()))?;
    let tls_files =
        arguments
            .tls_certificate
            .zip(arguments.tls_key)
            .map(|(certificate_file, key_file)| TlsFiles {
                certificate_file,
                key_file,
            });
    build_runtime(arguments.thread_count)?.block_on(async {
        let shutdown = watch_termination_signals()?;
        let server =
            Server::bind_address(resolve_address(&arguments.listen).await?, tls_files).await?;
        let (url, token_file) = (server.get_url(), token_file.display().to_string());
        output.print_result(
            &serde_json::json!({ "url": url, "token_file": token_file }),
            format_args!("Listening on {url}; the bearer token is in {token_file}"),
        )?;
        Ok(server
            .serve_api(
                client,
                token,
                arguments.can_change_keys,
                file_limit,
                shutdown,
            )
            .await?)
    })
}

fn build_runtime(thread_count: Option<u8>) -> Result<tokio::runtime::Runtime> {
    // With a thread per core, one reply wakes threads on every core, which lengthens the latency tail.
    let core_count = std::thread::available_parallelism().map_or(1, NonZeroUsize::get);
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(thread_count.map_or(core_count.div_ceil(3).max(2), usize::from))
        .enable_all()
        .build()
        .context("cannot start the async runtime")
}

async fn resolve_address(text: &str) -> Result<SocketAddr> {
    let address = tokio::net::lookup_host(text)
        .await
        .map(|mut addresses| addresses.next());
    address
        .ok()
        .flatten()
        .with_context(|| format!("--listen {text:?} is not a resolvable HOST:PORT"))
}

fn load_token(path: &Path) -> Result<Token> {
    if !path.try_exists()? {
        generate_token_file(path)?;
    }
    Ok(Token::parse_text(&std::fs::read_to_string(path)?)?)
}

/// The file has mode 600. If two gateways start at once, both use the token of the first.
fn generate_token_file(path: &Path) -> io::Result<()> {
    let token = hex::encode(rand::random::<[u8; 32]>());
    match create_file(path, Access::Private, token + "\n") {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
        _ => Ok(()),
    }
}
