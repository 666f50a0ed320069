//! TLS 1.3 configuration with Ed25519 raw public keys (RFC 7250) and no session resumption.

mod callback_key;
mod exit_guard;

use std::io;
use std::sync::{Arc, LazyLock};

use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::client::{AlwaysResolvesClientRawPublicKeys, Resumption};
use rustls::crypto::{CryptoProvider, aws_lc_rs, verify_tls13_signature_with_raw_key};
use rustls::pki_types::{CertificateDer, PrivatePkcs8KeyDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::server::{AlwaysResolvesServerRawPublicKeys, NoServerSessionStorage};
use rustls::sign::CertifiedKey;
use rustls::{
    CertificateError, ClientConfig, DigitallySignedStruct, DistinguishedName, Error,
    PeerIncompatible, ServerConfig, SignatureScheme,
};

use self::callback_key::CallbackKey;
use crate::TransportError;

/// An Ed25519 public key in the encoding of RFC 8032.
pub type RawPublicKey = [u8; 32];

/// As [`crate::DialOptions::remote_key`], accepts any listener. It is a point of small order, which is nobody's key.
/// Use it only for answers that verify themselves.
pub const ANY_REMOTE_KEY: RawPublicKey = [0; 32];

/// The DER prefix of an Ed25519 `SubjectPublicKeyInfo` (RFC 8410, section 4).
const PUBLIC_KEY_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";
/// The DER prefix of an Ed25519 PKCS #8 private key (RFC 8410, section 7).
const PRIVATE_KEY_PREFIX: &[u8] =
    b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20";

static PROVIDER: LazyLock<Arc<CryptoProvider>> =
    LazyLock::new(|| Arc::new(exit_guard::guard_provider(aws_lc_rs::default_provider())));

/// The key pair with which the local end authenticates. Clones share the key.
#[derive(Clone)]
pub struct Identity {
    key: Arc<CertifiedKey>,
    /// The thread that creates the identity initializes it, because a handshake thread could do that too late for `atexit`.
    provider: Arc<CryptoProvider>,
    public_key: RawPublicKey,
}

impl Identity {
    /// Derives the identity from the 32-byte Ed25519 private key of RFC 8032.
    pub fn from_seed(seed: &[u8; 32]) -> Result<Self, TransportError> {
        let private_key = PrivatePkcs8KeyDer::from([PRIVATE_KEY_PREFIX, seed].concat());
        let signing_key = aws_lc_rs::sign::any_eddsa_type(&private_key)?;
        let encoded_key = signing_key
            .public_key()
            .map_or_else(Vec::new, |key| key.to_vec());
        let public_key = decode_public_key(&encoded_key)?;
        let key = Arc::new(CertifiedKey::new(vec![encoded_key.into()], signing_key));
        Ok(Self {
            key,
            provider: PROVIDER.clone(),
            public_key,
        })
    }

    /// Creates the identity of a private key that is elsewhere. `sign_bytes` runs on a handshake thread, and may block.
    pub fn from_callback(
        public_key: RawPublicKey,
        sign_bytes: impl Fn(&[u8]) -> io::Result<[u8; 64]> + Send + Sync + 'static,
    ) -> Self {
        let encoded_key = [PUBLIC_KEY_PREFIX, &public_key].concat();
        let signing_key = Arc::new(CallbackKey(Arc::new(sign_bytes)));
        let key = Arc::new(CertifiedKey::new(vec![encoded_key.into()], signing_key));
        Self {
            key,
            provider: PROVIDER.clone(),
            public_key,
        }
    }

    /// Returns the public key that remote ends see.
    pub fn get_public_key(&self) -> RawPublicKey {
        self.public_key
    }

    /// Returns a configuration that accepts only a listener that holds `remote_key`.
    pub(crate) fn build_client_config(
        &self,
        remote_key: RawPublicKey,
    ) -> Result<ClientConfig, Error> {
        let mut config = ClientConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(PinnedKeyVerifier { remote_key }))
            .with_client_cert_resolver(Arc::new(AlwaysResolvesClientRawPublicKeys::new(
                self.key.clone(),
            )));
        config.resumption = Resumption::disabled();
        Ok(config)
    }

    /// Returns a configuration that requires the dialer to prove possession of some Ed25519 key.
    /// The listener's `Authorizer` decides afterwards whether that key is known.
    pub(crate) fn build_server_config(&self) -> Result<ServerConfig, Error> {
        let mut config = ServerConfig::builder_with_provider(self.provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(Arc::new(PossessionVerifier))
            .with_cert_resolver(Arc::new(AlwaysResolvesServerRawPublicKeys::new(
                self.key.clone(),
            )));
        config.session_storage = Arc::new(NoServerSessionStorage {});
        config.send_tls13_tickets = 0;
        Ok(config)
    }
}

impl std::fmt::Debug for Identity {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Identity({})", hex::encode(self.public_key))
    }
}

/// Returns the key with which the remote end signed the completed handshake of `session`.
pub(crate) fn get_remote_key(session: &rustls::Connection) -> Result<RawPublicKey, Error> {
    let encoded_key = session.peer_certificates().and_then(<[_]>::first);
    decode_public_key(encoded_key.ok_or(Error::NoCertificatesPresented)?)
}

fn decode_public_key(encoded_key: &[u8]) -> Result<RawPublicKey, Error> {
    encoded_key
        .strip_prefix(PUBLIC_KEY_PREFIX)
        .and_then(|key| key.try_into().ok())
        .ok_or(CertificateError::BadEncoding.into())
}

/// The methods that the two verifier traits have in common.
macro_rules! implement_signature_verification {
    () => {
        fn verify_tls12_signature(
            &self,
            _: &[u8],
            _: &CertificateDer<'_>,
            _: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            Err(PeerIncompatible::Tls12NotOffered.into())
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            encoded_key: &CertificateDer<'_>,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            let algorithms = &PROVIDER.signature_verification_algorithms;
            verify_tls13_signature_with_raw_key(
                message,
                &encoded_key.as_ref().into(),
                signature,
                algorithms,
            )
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            vec![SignatureScheme::ED25519]
        }

        fn requires_raw_public_keys(&self) -> bool {
            true
        }
    };
}

#[derive(Debug)]
struct PinnedKeyVerifier {
    remote_key: RawPublicKey,
}

impl ServerCertVerifier for PinnedKeyVerifier {
    fn verify_server_cert(
        &self,
        encoded_key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let actual_key = decode_public_key(encoded_key)?;
        if ![actual_key, ANY_REMOTE_KEY].contains(&self.remote_key) {
            return Err(Error::General(format!(
                "the listener has public_key={}, expected_key={}",
                hex::encode(actual_key),
                hex::encode(self.remote_key)
            )));
        }
        Ok(ServerCertVerified::assertion())
    }

    implement_signature_verification!();
}

#[derive(Debug)]
struct PossessionVerifier;

impl ClientCertVerifier for PossessionVerifier {
    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        &[]
    }

    fn verify_client_cert(
        &self,
        encoded_key: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        decode_public_key(encoded_key).map(|_| ClientCertVerified::assertion())
    }

    implement_signature_verification!();
}
