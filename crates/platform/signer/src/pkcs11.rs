//! An Ed25519 key in a PKCS#11 token.

use std::io;

use cryptoki::error::{Error, RvError};
use cryptoki::mechanism::Mechanism;
use cryptoki::mechanism::eddsa::{EddsaParams, EddsaSignatureScheme};
use cryptoki::object::{Attribute, AttributeType, KeyType, ObjectClass, ObjectHandle};
use cryptoki::session::{Session, UserType};
use cryptoki::types::AuthPin;
use heronfield_primitives::{Digest, PublicKey, Signature};

use crate::module::{ModuleGuard, finalize_unused_module, load_module};
use crate::{Pkcs11Settings, SigningDevice};

/// The DER encoding of the object identifier of Ed25519 (RFC 8410, section 3).
const CURVE_IDENTIFIER: &[u8] = b"\x06\x03\x2b\x65\x70";

pub(crate) struct Pkcs11Device {
    login: Login,
    public_key: PublicKey,
    /// `None` after an error, so that the next signature logs in again.
    key: Option<OpenKey>,
}

struct OpenKey {
    session: Session,
    private_key: ObjectHandle,
    // Drops after `session`.
    _module: ModuleGuard,
}

struct Login {
    settings: Pkcs11Settings,
    /// A token locks its PIN after a few wrong attempts, so a rejected one is not tried again.
    rejected_pin_digest: Option<Digest>,
}

impl Pkcs11Settings {
    /// Generates the key in the token, which never reveals it, unless the token has one with that label.
    pub fn generate_missing_key(&self) -> io::Result<()> {
        let mut login = Login::new(self);
        let module = login.load_module()?;
        let session = login.open_session(&module, true)?;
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
}

impl Login {
    fn new(settings: &Pkcs11Settings) -> Self {
        Self {
            settings: settings.clone(),
            rejected_pin_digest: None,
        }
    }

    fn load_module(&self) -> io::Result<ModuleGuard> {
        let path = &self.settings.module;
        load_module(path).map_err(|error| {
            describe_error(&format!("cannot load module={}", path.display()), error)
        })
    }

    fn open_session(&mut self, context: &ModuleGuard, is_writable: bool) -> io::Result<Session> {
        let Pkcs11Settings {
            token_label,
            pin_file,
            ..
        } = &self.settings;
        let mut slots = context
            .get_slots_with_token()
            .map_err(|error| describe_error("cannot list the tokens", error))?;
        slots.retain(|&slot| {
            let token = context.get_token_info(slot);
            token.is_ok_and(|token| token.label() == token_label)
        });
        let slot = require_one(&slots, &format!("token with token_label={token_label:?}"))?;
        let pin = std::fs::read_to_string(pin_file).map_err(|error| {
            describe_error(
                &format!("cannot read pin_file={}", pin_file.display()),
                error,
            )
        })?;
        let pin = pin.trim_end_matches(['\r', '\n']);
        let pin_digest = Some(Digest::hash_bytes("heronfield/pin", pin.as_bytes()));
        let rejection = format!("the token rejects the PIN in {}", pin_file.display());
        if pin_digest == self.rejected_pin_digest {
            return Err(io::Error::other(rejection));
        }
        let session = match is_writable {
            true => context.open_rw_session(slot),
            false => context.open_ro_session(slot),
        }
        .map_err(|error| describe_error("cannot open a session", error))?;
        match session.login(UserType::User, Some(&AuthPin::from(pin))) {
            Ok(()) | Err(Error::Pkcs11(RvError::UserAlreadyLoggedIn, _)) => Ok(session),
            Err(Error::Pkcs11(RvError::PinIncorrect, _)) => {
                self.rejected_pin_digest = pin_digest;
                Err(io::Error::other(rejection))
            }
            Err(error) => Err(describe_error("cannot log in", error)),
        }
    }

    fn find_key(&self, session: &Session, class: ObjectClass) -> io::Result<ObjectHandle> {
        let key_label = &self.settings.key_label;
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

    fn open_private_key(&mut self) -> io::Result<OpenKey> {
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
    pub fn open_key(settings: &Pkcs11Settings) -> io::Result<Self> {
        let mut login = Login::new(settings);
        let key = login.open_private_key()?;
        let public_key = login.find_key(&key.session, ObjectClass::PUBLIC_KEY)?;
        let attributes = key
            .session
            .get_attributes(public_key, &[AttributeType::EcPoint])
            .map_err(|error| describe_error("cannot read the public key", error))?;
        // Tokens differ in whether they wrap the point in a DER octet string.
        let point = match &attributes[..] {
            [Attribute::EcPoint(point)] if point.len() == 32 => Some(&point[..]),
            [Attribute::EcPoint(point)] => point.strip_prefix(b"\x04\x20"),
            _ => None,
        };
        let public_key = point
            .and_then(|point| point.try_into().ok())
            .ok_or_else(|| io::Error::other("the key's curve is not Ed25519"))?;
        Ok(Self {
            login,
            public_key: PublicKey(public_key),
            key: Some(key),
        })
    }
}

impl SigningDevice for Pkcs11Device {
    fn get_public_key(&self) -> PublicKey {
        self.public_key
    }

    fn sign_bytes(&mut self, bytes: &[u8]) -> io::Result<Signature> {
        let was_open = self.key.is_some();
        let key = match self.key.take() {
            Some(key) => key,
            None => {
                finalize_unused_module(&self.login.settings.module);
                self.login.open_private_key()?
            }
        };
        let mechanism = Mechanism::Eddsa(EddsaParams::new(EddsaSignatureScheme::Pure));
        match key.session.sign(&mechanism, key.private_key, bytes) {
            Ok(signature) => {
                self.key = Some(key);
                let signature = signature.try_into().map(Signature);
                signature.map_err(|_| io::Error::other("the signature does not have 64 bytes"))
            }
            // An HSM ends its sessions when it restarts or fails over.
            Err(_) if was_open => {
                drop(key);
                self.sign_bytes(bytes)
            }
            Err(error) => Err(describe_error("cannot sign", error)),
        }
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

fn describe_error(context: &str, error: impl std::fmt::Display) -> io::Error {
    io::Error::other(format!("{context}: {error}"))
}
