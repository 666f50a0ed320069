//! A bank's or an operator's private key. Its key file holds either the secret, or the [`Pkcs11Settings`]
//! with which an HSM signs.

mod call_thread;
mod login;
mod module;
mod pkcs11;
mod settings;
mod worker;

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::Duration;

use heronfield_primitives::keys::Message;
use heronfield_primitives::{ClusterId, Digest, PublicKey, Signature, SigningKey};
use heronfield_transport::{Cancellation, Identity, TransportError};
use parking_lot::Mutex;

pub use self::login::RejectedPin;
use self::pkcs11::Pkcs11Device;
pub use self::settings::Pkcs11Settings;
pub use self::worker::{DeviceKey, SigningDevice, SigningLane};

const LOCAL_KEY_DOMAIN: &str = "heronfield/local-key";

/// The users of one HSM key in this process share its session and its rate limit.
static OPEN_KEYS: Mutex<OpenKeys> = Mutex::new(BTreeMap::new());

type OpenKeys = BTreeMap<Pkcs11Settings, (SigningKey, Weak<DeviceKey>)>;

/// A private key. Clones share it.
#[derive(Clone, Debug)]
pub struct Signer {
    local_key: SigningKey,
    device_key: Option<Arc<DeviceKey>>,
}

impl From<SigningKey> for Signer {
    fn from(local_key: SigningKey) -> Self {
        Self {
            local_key,
            device_key: None,
        }
    }
}

impl Signer {
    /// The default time for an HSM to initialize its module, log in, and find or generate a key.
    pub const OPEN_TIMEOUT: Duration = Duration::from_secs(10);

    /// Reads a key file. If it names an HSM, this logs in and checks its signatures.
    pub fn open_file(path: &Path) -> io::Result<Self> {
        Self::open_with_timeout(path, Self::OPEN_TIMEOUT)
    }

    /// Like [`Self::open_file`], with `timeout` instead of [`Self::OPEN_TIMEOUT`].
    pub fn open_with_timeout(path: &Path, timeout: Duration) -> io::Result<Self> {
        let open_key = |settings: io::Result<_>| Self::open_token_key(&settings?, timeout);
        match Pkcs11Settings::read_file(path).map(open_key) {
            None => SigningKey::read_file(path).map(Self::from),
            Some(result) => result.map_err(|error| {
                login::add_context(&format!("cannot use key file {}", path.display()), error)
            }),
        }
    }

    /// Opens the key that `settings` name. It fails after [`Self::OPEN_TIMEOUT`] if the HSM does not respond.
    pub fn open_pkcs11(settings: &Pkcs11Settings) -> io::Result<Self> {
        Self::open_token_key(settings, Self::OPEN_TIMEOUT)
    }

    fn open_token_key(settings: &Pkcs11Settings, timeout: Duration) -> io::Result<Self> {
        let find_signer = |open_keys: &OpenKeys| {
            let (local_key, device_key) = open_keys.get(settings)?;
            Some(Self {
                local_key: local_key.clone(),
                device_key: Some(device_key.upgrade()?),
            })
        };
        if let Some(signer) = find_signer(&OPEN_KEYS.lock()) {
            return Ok(signer);
        }
        let device = Pkcs11Device::open_key(settings, timeout)?;
        let signer = Self::from_device(device, settings.get_min_interval())?
            .share_local_key(|public_key, seed| settings.share_seed(public_key, seed, timeout))?;
        let mut open_keys = OPEN_KEYS.lock();
        if let Some(earlier_signer) = find_signer(&open_keys) {
            return Ok(earlier_signer);
        }
        let device_key = signer.device_key.as_ref().map(Arc::downgrade);
        let entry = (signer.local_key.clone(), device_key.unwrap_or_default());
        open_keys.insert(settings.clone(), entry);
        Ok(signer)
    }

    /// Signs with `device`, which starts a signature at most once per `min_interval`.
    pub fn from_device(device: impl SigningDevice, min_interval: Duration) -> io::Result<Self> {
        let device_key = DeviceKey::start_thread(device, min_interval)?;
        Ok(Self {
            local_key: SigningKey::from_seed(derive_local_seed(&device_key)?),
            device_key: Some(Arc::new(device_key)),
        })
    }

    /// If the device randomizes its signatures, takes the local key from `share_seed`, which returns the first
    /// seed that any process has passed to it.
    fn share_local_key(
        mut self,
        share_seed: impl FnOnce(PublicKey, [u8; 32]) -> io::Result<[u8; 32]>,
    ) -> io::Result<Self> {
        let seed = self.local_key.expose_seed();
        if let Some(device_key) = &self.device_key
            && derive_local_seed(device_key)? != seed
        {
            match share_seed(device_key.get_public_key(), seed) {
                Ok(shared_seed) => self.local_key = SigningKey::from_seed(shared_seed),
                Err(error) => tracing::warn!(
                    %error,
                    "the HSM randomizes signatures and stores no seed, so each machine needs the encryption key files"
                ),
            }
        }
        Ok(self)
    }

    /// Returns the public key.
    pub fn get_public_key(&self) -> PublicKey {
        self.get_device_key().map_or_else(
            || self.local_key.get_public_key(),
            DeviceKey::get_public_key,
        )
    }

    /// Returns the key from which MAC keys and the first encryption key derive: the private key itself, or for
    /// an HSM one that only its users can compute. The ledger knows no signature of the latter.
    pub fn get_local_key(&self) -> &SigningKey {
        &self.local_key
    }

    /// Returns `None` if the private key is in memory.
    pub fn get_device_key(&self) -> Option<&DeviceKey> {
        self.device_key.as_deref()
    }

    /// Signs `message`. With an HSM this blocks, for a few seconds at most.
    pub fn sign_message(&self, message: &Message) -> io::Result<Signature> {
        match &self.device_key {
            None => Ok(self.local_key.sign_message(message)),
            Some(key) => key.sign_bytes(message.encode_bytes()),
        }
    }
}

/// Hashes a signature that is never published.
fn derive_local_seed(device_key: &DeviceKey) -> io::Result<[u8; 32]> {
    let message = Message::new(LOCAL_KEY_DOMAIN, ClusterId::default(), Digest::default());
    let signature = device_key.sign_bytes(message.encode_bytes())?;
    Ok(Digest::hash_bytes(LOCAL_KEY_DOMAIN, &signature.0).0)
}

/// A key that can authenticate a connection.
pub trait TlsKey {
    /// Returns the identity that proves possession of the key.
    fn build_identity(&self) -> Result<Identity, TransportError>;

    /// Returns what ends the queries under this key early, if its owner may withdraw it while they run.
    fn get_cancellation(&self) -> Option<&Cancellation> {
        None
    }
}

impl TlsKey for SigningKey {
    fn build_identity(&self) -> Result<Identity, TransportError> {
        Identity::from_seed(&self.expose_seed())
    }
}

impl TlsKey for Signer {
    fn build_identity(&self) -> Result<Identity, TransportError> {
        let Some(key) = self.device_key.clone() else {
            return self.local_key.build_identity();
        };
        let public_key = key.get_public_key().0;
        let sign_bytes = move |bytes: &[u8]| Ok(key.sign_bytes(bytes.to_vec())?.0);
        Ok(Identity::from_callback(public_key, sign_bytes))
    }
}

#[cfg(test)]
mod tests {
    use aws_lc_rs::digest::{SHA512, digest};
    use curve25519_dalek::{EdwardsPoint, Scalar};

    use super::*;

    /// Has the private scalar 7, and takes each nonce from a counter.
    struct RandomizingDevice(u64);

    impl SigningDevice for RandomizingDevice {
        fn get_public_key(&self) -> PublicKey {
            PublicKey(EdwardsPoint::mul_base(&7u8.into()).compress().0)
        }

        fn sign_bytes(&mut self, bytes: &[u8]) -> io::Result<Signature> {
            self.0 += 1;
            let commitment = EdwardsPoint::mul_base(&self.0.into()).compress().0;
            let hash = digest(
                &SHA512,
                &[&commitment, &self.get_public_key().0, bytes].concat(),
            );
            let challenge = Scalar::from_bytes_mod_order_wide(hash.as_ref().try_into().unwrap());
            let response = Scalar::from(self.0) + challenge * Scalar::from(7u8);
            Ok(Signature(
                [commitment, response.to_bytes()]
                    .concat()
                    .try_into()
                    .unwrap(),
            ))
        }
    }

    #[test]
    fn agree_on_the_local_key_of_a_device_that_randomizes_signatures() {
        let mut stored_seed = None;
        let [first, second] = [100, 200].map(|nonce| {
            let signer = Signer::from_device(RandomizingDevice(nonce), Duration::ZERO).unwrap();
            let signer = signer.share_local_key(|_, seed| Ok(*stored_seed.get_or_insert(seed)));
            signer.unwrap().get_local_key().get_public_key()
        });
        assert_eq!(first, second);
    }
}
