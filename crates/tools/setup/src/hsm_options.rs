//! The options of `keys` that put a key into an HSM.

use std::num::NonZeroU32;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Args;
use heronfield_signer::{Pkcs11Settings, Signer};

/// All absent for a key in a file.
#[derive(Debug, Args)]
#[command(next_help_heading = "HSM options")]
pub struct HsmOptions {
    /// Keep the bank's or the operator's key in the HSM of this PKCS#11 library; its key file then holds no secret
    #[arg(long, value_name = "FILE", requires_all = ["token_label", "key_label", "pin_file"])]
    pkcs11_module: Option<PathBuf>,
    /// The label of the token
    #[arg(long, value_name = "LABEL", requires = "pkcs11_module")]
    token_label: Option<String>,
    /// The label of the Ed25519 key, which is generated unless the token has it
    #[arg(long, value_name = "LABEL", requires = "pkcs11_module")]
    key_label: Option<String>,
    /// The file with the user's PIN
    #[arg(long, value_name = "FILE", requires = "pkcs11_module")]
    pin_file: Option<PathBuf>,
    /// The most signatures that one process requests; it sends larger batches instead
    #[arg(long, value_name = "N", requires = "pkcs11_module")]
    max_signatures_per_second: Option<NonZeroU32>,
}

impl HsmOptions {
    /// Writes the key file at `path` if the options name an HSM, after checking that the key signs.
    pub(crate) fn create_key_file(self, path: &Path) -> Result<()> {
        let Some(settings) = self.build_settings() else {
            return Ok(());
        };
        let open_key = || {
            settings.generate_missing_key()?;
            Signer::open_pkcs11(&settings)
        };
        let public_key = open_key().context("cannot use the HSM")?.get_public_key();
        if !path.exists() {
            let result = settings.write_file(path);
            return result.with_context(|| format!("cannot create {}", path.display()));
        }
        ensure!(
            Signer::open_file(path)?.get_public_key() == public_key,
            "an interrupted run has left another key in {}; remove its directory",
            path.display()
        );
        Ok(())
    }

    fn build_settings(self) -> Option<Pkcs11Settings> {
        Some(Pkcs11Settings {
            module: Path::new(".").join(self.pkcs11_module?),
            token_label: self.token_label?,
            key_label: self.key_label?,
            pin_file: self.pin_file?,
            max_signatures_per_second: self.max_signatures_per_second,
        })
    }
}
