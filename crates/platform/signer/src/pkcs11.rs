//! An Ed25519 key in a PKCS#11 token.

use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;

use cryptoki::context::Pkcs11;
use cryptoki::mechanism::Mechanism;
use cryptoki::mechanism::eddsa::{EddsaParams, EddsaSignatureScheme};
use cryptoki::object::{Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle};
use cryptoki::session::Session;
use cryptoki::slot::Slot;
use heronfield_primitives::{PublicKey, Signature};
use parking_lot::Mutex;

use crate::call_thread::run_with_timeout;
use crate::login::{is_rejection, log_in};
use crate::module::{ModuleGuard, finalize_unused_module, load_module};
use crate::{Pkcs11Settings, Signer, SigningDevice};

/// The DER encoding of the object identifier of Ed25519 (RFC 8410, section 3).
const CURVE_IDENTIFIER: &[u8] = b"\x06\x03\x2b\x65\x70";

/// The sessions of this process's devices. Each is locked during a call.
static SESSIONS: Mutex<Vec<Weak<Mutex<Option<OpenKey>>>>> = Mutex::new(Vec::new());

pub(crate) struct Pkcs11Device {
    settings: Pkcs11Settings,
    public_key: PublicKey,
    /// `None` after an error, so that the next signature logs in again.
    key: Arc<Mutex<Option<OpenKey>>>,
    /// A new session has not helped either, so the module must be initialized anew.
    has_lost_token: bool,
}

struct OpenKey {
    session: Session,
    private_key: ObjectHandle,
    // Drops after `session`.
    _module: ModuleGuard,
}

impl Pkcs11Settings {
    /// Generates the key in the token, which never reveals it, unless the token has one with that label.
    pub fn generate_missing_key(&self) -> io::Result<()> {
        let settings = self.clone();
        run_with_timeout(Signer::OPEN_TIMEOUT, move || settings.generate_key_pair())
    }

    fn generate_key_pair(&self) -> io::Result<()> {
        let module = self.load_module()?;
        let session = self.open_session(&module, true)?;
        let label = Attribute::Label(self.key_label.clone().into_bytes());
        let existing = session.find_objects(std::slice::from_ref(&label));
        if !existing.map_err(io::Error::other)?.is_empty() {
            return Ok(());
        }
        let public_template = [
            label.clone(),
            Attribute::Token(true),
            Attribute::Verify(true),
            Attribute::EcParams(CURVE_IDENTIFIER.to_vec()),
        ];
        let private_template = [
            label,
            Attribute::Token(true),
            Attribute::Private(true),
            Attribute::Sign(true),
            Attribute::Sensitive(true),
            Attribute::Extractable(false),
        ];
        let mechanism = Mechanism::EccEdwardsKeyPairGen;
        session
            .generate_key_pair(&mechanism, &public_template, &private_template)
            .map(drop)
            .map_err(|error| describe_error("cannot generate an Ed25519 key", error))
    }

    /// Returns the seed that the token stores for `public_key` in a private data object, which is `seed` if it had none.
    pub(crate) fn share_seed(
        &self,
        public_key: PublicKey,
        seed: [u8; 32],
        timeout: Duration,
    ) -> io::Result<[u8; 32]> {
        let settings = self.clone();
        run_with_timeout(timeout, move || {
            let module = settings.load_module()?;
            let template = [
                Attribute::Class(ObjectClass::DATA),
                Attribute::Token(true),
                Attribute::Private(true),
                Attribute::Label(format!("heronfield-seed-{public_key:.16}").into_bytes()),
            ];
            if let Some(stored_seed) =
                read_seed(&settings.open_session(&module, false)?, &template)?
            {
                return Ok(stored_seed);
            }
            let session = settings.open_session(&module, true)?;
            session
                .create_object(&[&template[..], &[Attribute::Value(seed.to_vec())]].concat())
                .map_err(|error| describe_error("cannot store the seed", error))?;
            Ok(read_seed(&session, &template)?.unwrap_or(seed))
        })
    }

    fn load_module(&self) -> io::Result<ModuleGuard> {
        let path = &self.module;
        load_module(path).map_err(|error| {
            describe_error(&format!("cannot load module={}", path.display()), error)
        })
    }

    fn find_token(&self, context: &Pkcs11) -> io::Result<Slot> {
        let slots = context
            .get_slots_with_token()
            .map_err(|error| describe_error("cannot list the tokens", error))?;
        let (mut matches, mut descriptions) = (Vec::new(), Vec::new());
        for slot in slots {
            match context.get_token_info(slot) {
                Ok(token) => {
                    let label = trim_label(token.label());
                    matches.extend((label == self.token_label).then_some(slot));
                    descriptions.push(format!("{label:?}"));
                }
                Err(error) => descriptions.push(format!("slot {slot} ({error})")),
            }
        }
        let description = format!("token with token_label={:?}", self.token_label);
        require_one(&matches, &description).map_err(|error| {
            io::Error::other(format!("{error} among [{}]", descriptions.join(", ")))
        })
    }

    fn open_session(&self, context: &Pkcs11, is_writable: bool) -> io::Result<Session> {
        let slot = self.find_token(context)?;
        let session = match is_writable {
            true => context.open_rw_session(slot),
            false => context.open_ro_session(slot),
        }
        .map_err(|error| describe_error("cannot open a session", error))?;
        log_in(self, (context, slot), &session)?;
        Ok(session)
    }

    fn find_key(&self, session: &Session, class: ObjectClass) -> io::Result<ObjectHandle> {
        let key_label = &self.key_label;
        let keys = session
            .find_objects(&[
                Attribute::Class(class),
                Attribute::KeyType(KeyType::EC_EDWARDS),
                Attribute::Label(key_label.clone().into_bytes()),
            ])
            .map_err(|error| describe_error("cannot list the keys", error))?;
        require_one(
            &keys,
            &format!("Ed25519 {class} with key_label={key_label:?}"),
        )
    }

    fn open_private_key(&self) -> io::Result<OpenKey> {
        let module = self.load_module()?;
        let session = self.open_session(&module, false)?;
        Ok(OpenKey {
            private_key: self.find_key(&session, ObjectClass::PRIVATE_KEY)?,
            session,
            _module: module,
        })
    }
}

impl Pkcs11Device {
    fn new(settings: Pkcs11Settings, public_key: PublicKey, key: Option<OpenKey>) -> Self {
        let (key, mut sessions) = (Arc::new(Mutex::new(key)), SESSIONS.lock());
        sessions.retain(|session| session.strong_count() > 0);
        sessions.push(Arc::downgrade(&key));
        Self {
            settings,
            public_key,
            key,
            has_lost_token: false,
        }
    }

    pub fn open_key(settings: &Pkcs11Settings, timeout: Duration) -> io::Result<Self> {
        let settings = settings.clone();
        run_with_timeout(timeout, move || Self::read_key(settings))
    }

    fn read_key(settings: Pkcs11Settings) -> io::Result<Self> {
        let key = settings.open_private_key()?;
        let public_key = settings.find_key(&key.session, ObjectClass::PUBLIC_KEY)?;
        let attributes = key
            .session
            .get_attributes(public_key, &[AttributeType::EcPoint])
            .map_err(|error| describe_error("cannot read the public key", error))?;
        let [Attribute::EcPoint(point)] = &attributes[..] else {
            return Err(io::Error::other("the public key has no CKA_EC_POINT"));
        };
        let public_key = parse_point(point)?;
        Ok(Self::new(settings, public_key, Some(key)))
    }

    /// Signs in the session `open_key`, or in a new one, which it leaves there.
    fn sign_in_session(
        &self,
        open_key: &mut Option<OpenKey>,
        bytes: &[u8],
    ) -> io::Result<Signature> {
        let was_open = open_key.is_some();
        let key = match open_key.take() {
            Some(key) => key,
            None => {
                finalize_unused_module(&self.settings.module, || {
                    if self.has_lost_token {
                        close_idle_sessions();
                    }
                });
                self.settings.open_private_key()?
            }
        };
        let mechanism = Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure));
        match key.session.sign(&mechanism, key.private_key, bytes) {
            Ok(signature) => {
                *open_key = Some(key);
                let signature = signature.try_into().map(Signature);
                signature.map_err(|_| io::Error::other("the signature does not have 64 bytes"))
            }
            // An HSM ends its sessions when it restarts or fails over.
            Err(_) if was_open => {
                drop(key);
                self.sign_in_session(open_key, bytes)
            }
            Err(error) => Err(describe_error("cannot sign", error)),
        }
    }
}

impl SigningDevice for Pkcs11Device {
    fn get_public_key(&self) -> PublicKey {
        self.public_key
    }

    fn sign_bytes(&mut self, bytes: &[u8]) -> io::Result<Signature> {
        let result = self.sign_in_session(&mut self.key.lock(), bytes);
        self.has_lost_token = result.as_ref().is_err_and(|error| !is_rejection(error));
        result
    }

    fn build_replacement(&self) -> Option<Box<dyn SigningDevice>> {
        Some(Box::new(Self::new(
            self.settings.clone(),
            self.public_key,
            None,
        )))
    }
}

/// Returns the least value among the objects that match `template`, because two processes may each have created one.
fn read_seed(session: &Session, template: &[Attribute]) -> io::Result<Option<[u8; 32]>> {
    let describe = |error| describe_error("cannot read the seed", error);
    let mut seeds = Vec::new();
    for object in session.find_objects(template).map_err(describe)? {
        let attributes = session.get_attributes(object, &[AttributeType::Value]);
        if let [Attribute::Value(value)] = &attributes.map_err(describe)?[..] {
            seeds.extend(<[u8; 32]>::try_from(&value[..]));
        }
    }
    Ok(seeds.into_iter().min())
}

/// Closes every session that is not in a call. Its device opens another for its next signature.
fn close_idle_sessions() {
    let sessions = SESSIONS.lock().clone();
    for session in sessions.iter().filter_map(Weak::upgrade) {
        if let Some(mut key) = session.try_lock() {
            *key = None;
        }
    }
}

/// PKCS#11 pads a label with spaces, but some modules end it with NUL.
fn trim_label(label: &str) -> &str {
    label
        .split('\0')
        .next()
        .unwrap_or(label)
        .trim_end_matches(' ')
}

/// Tokens return the point by itself, in a DER OCTET STRING or in a DER BIT STRING.
fn parse_point(point: &[u8]) -> io::Result<PublicKey> {
    match point.split_last_chunk() {
        Some(([] | b"\x04\x20" | b"\x03\x21\x00", bytes)) => Ok(PublicKey(*bytes)),
        _ => Err(io::Error::other(format!(
            "the key's CKA_EC_POINT of {} bytes is no Ed25519 point in a known encoding",
            point.len()
        ))),
    }
}

fn require_one<T: Copy>(matches: &[T], description: &str) -> io::Result<T> {
    match matches {
        [only] => Ok(*only),
        _ => Err(io::Error::other(format!(
            "expected one {description}, found {}",
            matches.len()
        ))),
    }
}

pub(crate) fn describe_error(context: &str, error: impl std::fmt::Display) -> io::Error {
    io::Error::other(format!("{context}: {error}"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn accept_each_encoding_of_a_point_and_a_label() {
        for prefix in [&b""[..], b"\x04\x20", b"\x03\x21\x00"] {
            let public_key = parse_point(&[prefix, &[4; 32]].concat());
            assert_eq!(public_key.unwrap(), PublicKey([4; 32]));
        }
        assert!(parse_point(&[&b"\x04\x39"[..], &[4; 57]].concat()).is_err());
        for label in ["my token", "my token\0\0", "my token \0 \0"] {
            assert_eq!(trim_label(label), "my token");
        }
    }

    #[test]
    #[ignore = ".ci/hsm-checks runs it with its SoftHSM token"]
    fn keep_the_first_seed_of_each_key_in_softhsm() {
        let config_path = std::path::PathBuf::from(std::env::var_os("SOFTHSM2_CONF").unwrap());
        let settings = Pkcs11Settings {
            module: "/usr/lib/softhsm/libsofthsm2.so".into(),
            token_label: "test".into(),
            key_label: String::new(),
            pin_file: config_path.with_file_name("pin"),
            max_signatures_per_second: None,
        };
        for (key_byte, seed_byte, expected_byte) in [(1, 5, 5), (1, 4, 5), (2, 6, 6)] {
            let seed = settings.share_seed(
                PublicKey([key_byte; 32]),
                [seed_byte; 32],
                Signer::OPEN_TIMEOUT,
            );
            assert_eq!(seed.unwrap(), [expected_byte; 32]);
        }
    }
}
