//! `heronfield gateway`: the bank's HTTP API.

use std::io;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use heronfield_console::Output;
use heronfield_console::system::{
    handle_reload_signals, raise_file_limit, watch_termination_signals,
};
use heronfield_files::{Access, create_file};
use heronfield_gateway::http::{self, Server, TlsFiles, TokenFile, Tokens};

use crate::bank::ConnectionOptions;
use crate::token::generate_token;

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
    /// One bearer token with all roles, generated if the file is missing [default: gateway.token beside --config]
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// The named tokens of `heronfield token create`; --token-file is then not used. SIGHUP reads either file again
    #[arg(long = "tokens", value_name = "FILE")]
    named_tokens_file: Option<PathBuf>,
    /// Let a token with all roles add and retire the bank's keys; an added key outlasts the token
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
    let file_limit = raise_file_limit(MIN_OPEN_FILE_COUNT)?;
    let client = connection.connect_service()?;
    let token_file = match (arguments.named_tokens_file, arguments.token_file) {
        (Some(path), _) => TokenFile::Named(path),
        (None, Some(path)) => TokenFile::Single(path),
        (None, None) => TokenFile::Single(connection.config.with_file_name("gateway.token")),
    };
    let token_path = token_file.get_path().display().to_string();
    let tokens = load_tokens(token_file).with_context(|| format!("token file {token_path}"))?;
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
        let url = server.get_url();
        output.print_result(
            &serde_json::json!({ "url": url, "token_file": token_path }),
            format_args!("Listening on {url}; the token file is {token_path}"),
        )?;
        Ok(server
            .serve_api(
                client,
                tokens,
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

/// Loads `file` now and on each SIGHUP.
fn load_tokens(file: TokenFile) -> Result<Tokens> {
    if let TokenFile::Single(path) = &file
        && !path.try_exists()?
    {
        generate_token_file(path)?;
    }
    let tokens = Tokens::default();
    tokens.load_file(&file)?;
    let shared_tokens = tokens.clone();
    handle_reload_signals(Some(move || match shared_tokens.load_file(&file) {
        Ok(token_count) => tracing::info!(token_count, "tokens reloaded"),
        Err(error) => {
            let path = file.get_path().display();
            tracing::error!(%path, %error, "cannot reload the tokens; the previous ones stay valid")
        }
    }))?;
    Ok(tokens)
}

/// The file has mode 600. If two gateways start at once, both use the token of the first.
fn generate_token_file(path: &Path) -> io::Result<()> {
    match create_file(path, Access::Private, generate_token() + "\n") {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => Err(error),
        _ => Ok(()),
    }
}
