//! `token`: the named tokens of a gateway.

use std::fs::File;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use heronfield_console::{Output, format_table};
use heronfield_gateway::http::NamedTokens;
use heronfield_protocol::Roles;
use serde_json::json;

const RELOAD_NOTE: &str = "A running gateway applies this on SIGHUP.";

/// The subcommands of `token`.
#[derive(Debug, Subcommand)]
pub enum TokenCommand {
    /// Print a new token, and add its hash to the file, which is created if it is missing
    #[command(
        after_help = "Example:\n  heronfield token create reporting --roles read --tokens tokens.toml"
    )]
    Create {
        /// The name by which the gateway's log identifies the holder
        name: String,
        /// A comma-separated list of read, answer, pay and administer. Each includes read
        #[arg(long)]
        roles: Roles,
        /// The file.
        #[command(flatten)]
        file: TokensOption,
    },
    /// Remove a token
    #[command(after_help = "Example:\n  heronfield token revoke reporting --tokens tokens.toml")]
    Revoke {
        /// Its name
        name: String,
        /// The file.
        #[command(flatten)]
        file: TokensOption,
    },
    /// List the names and roles of the tokens
    #[command(after_help = "Example:\n  heronfield token list --tokens tokens.toml")]
    List(TokensOption),
}

/// The file of named tokens.
#[derive(Debug, Args)]
pub struct TokensOption {
    /// The file that `gateway --tokens` reads
    #[arg(long = "tokens", value_name = "FILE")]
    path: PathBuf,
}

impl TokenCommand {
    /// Runs the subcommand and prints its result to `output`.
    pub fn run_command(self, output: &Output) -> Result<()> {
        match self {
            Self::Create { name, roles, file } => {
                let token = generate_token();
                file.update_tokens(|tokens| Ok(tokens.add_token(&name, roles, &token)?))?;
                eprintln!("The token is shown only once. {RELOAD_NOTE}");
                let result = json!({ "name": name, "roles": roles, "token": token });
                output.print_result(&result, &token)
            }
            Self::Revoke { name, file } => {
                file.update_tokens(|named| {
                    let removed = named.tokens.remove(&name).map(drop);
                    removed.with_context(|| format!("no token has the name {name:?}"))
                })?;
                let text = format_args!("Revoked {name}. {RELOAD_NOTE}");
                output.print_result(&json!({ "name": name }), text)
            }
            Self::List(file) => {
                let named = NamedTokens::read_file(&file.path).context(file.describe_file())?;
                let entries = named.tokens.iter().map(|(name, token)| (name, token.roles));
                let rows = entries
                    .clone()
                    .map(|(name, roles)| [name.clone(), roles.to_string()]);
                let list = entries.map(|(name, roles)| json!({ "name": name, "roles": roles }));
                let result = json!({ "tokens": Vec::from_iter(list) });
                output.print_result(&result, format_table(["NAME", "ROLES"], rows))
            }
        }
    }
}

impl TokensOption {
    fn describe_file(&self) -> String {
        format!("token file {}", self.path.display())
    }

    fn update_tokens(&self, update: impl FnOnce(&mut NamedTokens) -> Result<()>) -> Result<()> {
        let update_file = |path: &Path| {
            // Without the lock, a concurrent command could restore a revoked token. The file itself is replaced.
            let directory = File::open(std::path::absolute(path)?.with_file_name("."))?;
            directory.lock()?;
            let mut tokens = match path.try_exists()? {
                true => NamedTokens::read_file(path)?,
                false => NamedTokens::default(),
            };
            update(&mut tokens)?;
            anyhow::Ok(tokens.write_file(path)?)
        };
        update_file(&self.path).context(self.describe_file())
    }
}

/// Returns 256 random bits in hexadecimal, which makes a fast hash of them safe to store.
pub fn generate_token() -> String {
    hex::encode(rand::random::<[u8; 32]>())
}
