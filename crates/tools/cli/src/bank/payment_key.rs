//! `payment key`: the key to which other banks encrypt details.

use anyhow::Result;
use clap::{Args, Subcommand};
use heronfield_client::Client;
use heronfield_console::Output;
use heronfield_protocol::EncryptionKey;
use hex::FromHex;
use serde_json::json;

use super::ConnectionOptions;
use super::payment::run_call;

/// The subcommands of `payment key`.
#[derive(Debug, Subcommand)]
pub enum KeyCommand {
    /// Publish the bank's first key unless it has one, and check that its secret is here
    #[command(after_help = "Example:\n  heronfield payment key setup --config bank.toml")]
    Setup(ConnectionOptions),
    /// Save a new key without publishing it, so that its file can first be copied to the bank's other machines
    #[command(after_help = "Example:\n  heronfield payment key generate --config bank.toml")]
    Generate(ConnectionOptions),
    /// Publish a new key; keep the files of earlier keys, which open earlier payments
    #[command(after_help = "Example:\n  heronfield payment key rotate --config bank.toml")]
    Rotate(RotateArguments),
}

/// The arguments of `payment key rotate`.
#[derive(Debug, Args)]
pub struct RotateArguments {
    /// A key from `payment key generate` [default: a new one]
    #[arg(long, value_name = "HEX", value_parser = |text: &str| <[u8; 32]>::from_hex(text).map(EncryptionKey))]
    public_key: Option<EncryptionKey>,
    #[command(flatten)]
    connection: ConnectionOptions,
}

impl KeyCommand {
    pub(super) fn run_command(self, output: &Output) -> Result<()> {
        let print_key = |client: &Client, key| {
            output.print_fields(&json!({ "encryption_key": key, "key_file": client.get_keyring().get_key_path(key) }))
        };
        match self {
            Self::Setup(connection) => run_call(&connection, async |client| {
                print_key(client, client.set_up_encryption().await?)
            }),
            Self::Generate(connection) => run_call(&connection, async |client| {
                print_key(client, client.get_keyring().generate_key()?)
            }),
            Self::Rotate(RotateArguments {
                public_key,
                connection,
            }) => run_call(&connection, async |client| {
                let key = public_key.map_or_else(|| client.get_keyring().generate_key(), Ok)?;
                client.publish_encryption_key(key).await?;
                print_key(client, key)
            }),
        }
    }
}
