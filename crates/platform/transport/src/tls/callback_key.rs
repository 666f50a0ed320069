//! An Ed25519 key for rustls whose signatures come from a callback.

use std::sync::Arc;
use std::{fmt, io};

use rustls::sign::{Signer, SigningKey};
use rustls::{Error, SignatureAlgorithm, SignatureScheme};

type SignBytes = dyn Fn(&[u8]) -> io::Result<[u8; 64]> + Send + Sync;

#[derive(Clone)]
pub(super) struct CallbackKey(pub Arc<SignBytes>);

impl SigningKey for CallbackKey {
    fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
        offered
            .contains(&self.scheme())
            .then(|| Box::new(self.clone()) as _)
    }

    fn algorithm(&self) -> SignatureAlgorithm {
        SignatureAlgorithm::ED25519
    }
}

impl Signer for CallbackKey {
    fn sign(&self, message: &[u8]) -> Result<Vec<u8>, Error> {
        self.0(message)
            .map(Vec::from)
            .map_err(|error| Error::General(error.to_string()))
    }

    fn scheme(&self) -> SignatureScheme {
        SignatureScheme::ED25519
    }
}

impl fmt::Debug for CallbackKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("CallbackKey")
    }
}
