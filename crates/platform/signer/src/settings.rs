//! The key file of a key in an HSM.

use std::io;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::time::Duration;

use heronfield_files::{Access, create_file};
use serde::{Deserialize, Serialize};

/// Where an Ed25519 key is in a PKCS#11 token. In a key file it is the TOML table `[pkcs11]`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Pkcs11Settings {
    /// The HSM vendor's shared library.
    pub module: PathBuf,
    /// The label of the token.
    pub token_label: String,
    /// The label of both the private and the public key.
    pub key_label: String,
    /// The file with the user's PIN.
    pub pin_file: PathBuf,
    /// The most signatures that one process requests. The SDK sends larger requests instead.
    pub max_signatures_per_second: Option<NonZeroU32>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyFile {
    pkcs11: Pkcs11Settings,
}

impl Pkcs11Settings {
    /// Returns `None` unless `path` is readable and has the table, so that no parse error can quote a secret.
    /// Relative paths start at its directory.
    pub(crate) fn read_file(path: &Path) -> Option<io::Result<Self>> {
        let text = std::fs::read_to_string(path).ok()?;
        let directory = path.parent().unwrap_or(Path::new(""));
        let parse_text = || {
            // The error's `Display` would quote the line, which may be a misplaced PIN.
            let KeyFile { pkcs11 } = toml::from_str(&text)
                .map_err(|error: toml::de::Error| io::Error::other(error.message().to_owned()))?;
            Ok(Self {
                module: std::path::absolute(directory.join(&pkcs11.module))?,
                pin_file: std::path::absolute(directory.join(&pkcs11.pin_file))?,
                ..pkcs11
            })
        };
        text.contains("[pkcs11]").then(parse_text)
    }

    /// Creates the key file at `path`, with absolute paths. Fails if it exists.
    pub fn write_file(&self, path: &Path) -> io::Result<()> {
        let pkcs11 = Self {
            module: std::path::absolute(&self.module)?,
            pin_file: std::path::absolute(&self.pin_file)?,
            ..self.clone()
        };
        let text = toml::to_string(&KeyFile { pkcs11 }).map_err(io::Error::other)?;
        create_file(path, Access::Private, text)
    }

    pub(crate) fn get_min_interval(&self) -> Duration {
        self.max_signatures_per_second
            .map_or(Duration::ZERO, |rate| Duration::from_secs(1) / rate.get())
    }
}

#[cfg(test)]
mod tests {
    use crate::Signer;

    #[test]
    fn name_the_cause_without_quoting_a_secret() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("bank.key");
        let fields = "[pkcs11]\nmodule = 'absent.so'\ntoken_label = 't'\nkey_label = 'k'\n";
        for (text, expected) in [
            ("271828 = abc".to_owned(), "64 hexadecimal digits"),
            (format!("{fields}pin = '271828'"), "unknown field `pin`"),
            (fields.to_owned(), "missing field `pin_file`"),
            (format!("{fields}pin_file = 'p'"), "absent.so"),
        ] {
            std::fs::write(&path, text).unwrap();
            let message = Signer::open_file(&path).unwrap_err().to_string();
            assert!(
                message.contains(expected) && message.contains("bank.key"),
                "{message}"
            );
            assert!(!message.contains("271828"), "{message}");
        }
    }
}
