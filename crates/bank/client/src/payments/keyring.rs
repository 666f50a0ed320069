//! The secrets of a bank's encryption keys: one file `encryption-BANK-KEY.key` each, beside its signing key or, if
//! that is read-only, in `$STATE_DIRECTORY`.
//!
//! No file is ever changed or removed, so a rotated key still opens earlier payments. The first key derives
//! from the signing key, so machines that share only that file agree on it. It has a file too, and so
//! outlives the signing key.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use heronfield_files::{Access, create_file, find_state_directory, list_state_directories};
use heronfield_protocol::{BankId, Digest, EncryptionKey, SigningKey};
use hpke::kem::X25519HkdfSha256;
use hpke::{Kem, Serializable};
use parking_lot::Mutex;

/// One encryption key with its secret.
pub(super) struct KeyPair {
    /// The input of HPKE's `DeriveKeyPair`.
    pub seed: [u8; 32],
    pub private_key: <X25519HkdfSha256 as Kem>::PrivateKey,
    pub public_key: EncryptionKey,
}

impl KeyPair {
    fn from_seed(seed: [u8; 32]) -> Arc<Self> {
        let (private_key, public_key) = X25519HkdfSha256::derive_keypair(&seed);
        Arc::new(Self {
            seed,
            private_key,
            public_key: EncryptionKey(public_key.to_bytes().into()),
        })
    }
}

/// See the module documentation.
pub struct Keyring {
    key_file: PathBuf,
    name_prefix: String,
    first_seed: [u8; 32],
    /// Empty until the first use.
    key_pairs: Mutex<Vec<Arc<KeyPair>>>,
    /// The error of the last read of the files. It is logged only when it changes.
    last_error: Mutex<Option<String>>,
}

impl Keyring {
    /// Returns the keyring of the bank whose `signing_key` is in `key_file`. Performs no I/O.
    pub fn new(key_file: &Path, bank_id: BankId, signing_key: &SigningKey) -> Self {
        Self {
            key_file: key_file.to_owned(),
            name_prefix: format!("encryption-{bank_id}-"),
            first_seed: Digest::hash_bytes(
                "heronfield/encryption-seed",
                &signing_key.expose_seed(),
            )
            .0,
            key_pairs: Mutex::default(),
            last_error: Mutex::default(),
        }
    }

    /// Saves the key that derives from the signing key, unless it has a file, and returns it.
    pub fn save_first_key(&self) -> io::Result<EncryptionKey> {
        self.save_key(&self.derive_first_key())
    }

    /// Saves a new random key, and returns it.
    pub fn generate_key(&self) -> io::Result<EncryptionKey> {
        self.save_key(&KeyPair::from_seed(rand::random()))
    }

    /// Returns the file of `key`, or where it would be saved.
    pub fn get_key_path(&self, key: EncryptionKey) -> PathBuf {
        let name = format!("{}{key:.16}.key", self.name_prefix);
        let directories = list_state_directories(&self.key_file).into_iter();
        let saved_path = directories
            .map(|directory| directory.join(&name))
            .find(|path| path.exists());
        saved_path.unwrap_or_else(|| match find_state_directory(&self.key_file) {
            Ok(directory) => directory.join(&name),
            Err(_) => self.key_file.with_file_name(&name),
        })
    }

    pub(super) fn derive_first_key(&self) -> Arc<KeyPair> {
        KeyPair::from_seed(self.first_seed)
    }

    fn save_key(&self, key_pair: &KeyPair) -> io::Result<EncryptionKey> {
        let path = self.get_key_path(key_pair.public_key);
        if !path.exists() {
            match create_file(&path, Access::Private, hex::encode(key_pair.seed) + "\n") {
                Err(error) if error.kind() != io::ErrorKind::AlreadyExists => {
                    return Err(describe_error("create", &path, error));
                }
                _ => {}
            }
        }
        Ok(key_pair.public_key)
    }

    /// Returns the first result of `try_key`. Before it fails it reads the files again, because another
    /// process may have added one. An unreadable file is an error only then.
    pub(super) fn find_key<T>(
        &self,
        try_key: impl Fn(&Arc<KeyPair>) -> Option<T>,
    ) -> io::Result<Option<T>> {
        let key_pairs = self.key_pairs.lock().clone();
        if let Some(value) = key_pairs.iter().find_map(&try_key) {
            return Ok(Some(value));
        }
        let mut key_pairs = vec![self.derive_first_key()];
        let mut result = Ok(());
        for (index, directory) in list_state_directories(&self.key_file).iter().enumerate() {
            // A `$STATE_DIRECTORY` that was never created has no keys.
            if index == 0 || !matches!(directory.try_exists(), Ok(false)) {
                result = result.and(self.read_files(directory, &mut key_pairs));
            }
        }
        let message = result.as_ref().err().map(io::Error::to_string);
        if std::mem::replace(&mut *self.last_error.lock(), message.clone()) != message
            && let Some(error) = message
        {
            tracing::warn!(error, "an encryption key is unavailable");
        }
        let value = key_pairs.iter().find_map(try_key);
        *self.key_pairs.lock() = key_pairs;
        value.map_or(result.map(|()| None), |value| Ok(Some(value)))
    }

    fn read_files(&self, directory: &Path, key_pairs: &mut Vec<Arc<KeyPair>>) -> io::Result<()> {
        let describe_list_error = |error| describe_error("list", directory, error);
        let mut result = Ok(());
        for entry in directory.read_dir().map_err(describe_list_error)? {
            let entry = entry.map_err(describe_list_error)?;
            let name = entry.file_name().to_string_lossy().into_owned();
            if name.starts_with(&self.name_prefix) && name.ends_with(".key") {
                // The file has the format of a signing key's.
                let key = SigningKey::read_file(&entry.path());
                result = result
                    .and(key.map(|key| key_pairs.push(KeyPair::from_seed(key.expose_seed()))));
            }
        }
        result
    }
}

fn describe_error(operation: &str, path: &Path, error: io::Error) -> io::Error {
    io::Error::new(
        error.kind(),
        format!("cannot {operation} {}: {error}", path.display()),
    )
}
