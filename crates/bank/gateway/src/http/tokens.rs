//! Bearer tokens: one with all roles in a plain file, or named ones whose hashes are in a TOML file.
//!
//! Only hashes are kept and compared, so the time that a look-up takes reveals nothing about a token.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, PoisonError, RwLock};

use axum::http::{HeaderMap, header};
use heronfield_files::{Access, replace_file};
use heronfield_protocol::{Digest, Roles};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

const MIN_TOKEN_LENGTH: usize = 16;
const MAX_NAME_LENGTH: usize = 64;

/// Why tokens cannot be read or changed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants")]
pub enum TokenError {
    #[error(
        "a token consists of at least {MIN_TOKEN_LENGTH} printable ASCII characters without spaces"
    )]
    InvalidToken,
    #[error("name {0:?} is not 1 to {MAX_NAME_LENGTH} ASCII letters, digits, '-', '_' or '.'")]
    InvalidName(String),
    #[error("a token has the name {0:?}; revoke it first, or choose another name")]
    NameInUse(String),
    #[error("token {0:?} has the hash of another token")]
    HashInUse(String),
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Hashes `text` without its surrounding white space.
fn hash_token(text: &str) -> Result<Digest, TokenError> {
    let text = text.trim();
    let is_valid =
        text.len() >= MIN_TOKEN_LENGTH && text.bytes().all(|byte| byte.is_ascii_graphic());
    is_valid
        .then(|| Digest::hash_bytes("heronfield/gateway-token", text.as_bytes()))
        .ok_or(TokenError::InvalidToken)
}

fn check_name(name: &str) -> Result<(), TokenError> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.".contains(&byte);
    ((1..=MAX_NAME_LENGTH).contains(&name.len()) && name.bytes().all(is_allowed))
        .then_some(())
        .ok_or_else(|| TokenError::InvalidName(name.to_owned()))
}

/// The content of a file of named tokens.
#[derive(Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NamedTokens {
    /// By name.
    pub tokens: BTreeMap<String, NamedToken>,
}

/// One entry of [`NamedTokens`].
#[derive(Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NamedToken {
    /// What its holder may send.
    pub roles: Roles,
    hash: Digest,
}

impl NamedTokens {
    /// Reads the file at `path`.
    pub fn read_file(path: &Path) -> Result<Self, TokenError> {
        Ok(toml::from_str(&std::fs::read_to_string(path)?)?)
    }

    /// Replaces the file at `path`.
    pub fn write_file(&self, path: &Path) -> io::Result<()> {
        let text = toml::to_string(self).map_err(io::Error::other)?;
        replace_file(path, Access::Private, text)
    }

    /// Adds the hash of `token` under an unused `name`.
    pub fn add_token(&mut self, name: &str, roles: Roles, token: &str) -> Result<(), TokenError> {
        check_name(name)?;
        if self.tokens.contains_key(name) {
            return Err(TokenError::NameInUse(name.to_owned()));
        }
        let hash = hash_token(token)?;
        self.tokens
            .insert(name.to_owned(), NamedToken { roles, hash });
        Ok(())
    }
}

/// The file that has the tokens of a gateway.
#[derive(Clone, Debug)]
pub enum TokenFile {
    /// The text of one token, which has all roles and no name.
    Single(PathBuf),
    /// [`NamedTokens`].
    Named(PathBuf),
}

/// The holder of a token.
#[derive(Clone, Debug)]
pub(super) struct Caller {
    /// `None` for the token of [`TokenFile::Single`].
    pub name: Option<Arc<str>>,
    pub roles: Roles,
    pub hash: Digest,
    /// Becomes `true` when the token is removed or loses a role.
    is_revoked: watch::Sender<bool>,
}

impl Caller {
    fn new(name: Option<Arc<str>>, roles: Roles, hash: Digest) -> Self {
        Self {
            name,
            roles,
            hash,
            is_revoked: watch::Sender::new(false),
        }
    }

    pub fn is_revoked(&self) -> bool {
        *self.is_revoked.borrow()
    }

    /// Drops `future` and returns `None` once the token is removed or loses a role.
    pub async fn run_while_valid<T>(&self, future: impl Future<Output = T>) -> Option<T> {
        let mut is_revoked = self.is_revoked.subscribe();
        tokio::select! {
            biased;
            _ = is_revoked.wait_for(|&is_revoked| is_revoked) => None,
            output = future => Some(output),
        }
    }
}

type Callers = HashMap<Digest, Caller>;

impl TokenFile {
    /// Returns the path of the file.
    pub fn get_path(&self) -> &Path {
        let (Self::Single(path) | Self::Named(path)) = self;
        path
    }

    fn read_callers(&self) -> Result<Callers, TokenError> {
        let mut callers = Callers::new();
        match self {
            Self::Single(path) => {
                let hash = hash_token(&std::fs::read_to_string(path)?)?;
                callers.insert(hash, Caller::new(None, Roles::ALL, hash));
            }
            Self::Named(path) => {
                for (text, NamedToken { roles, hash }) in NamedTokens::read_file(path)?.tokens {
                    check_name(&text)?;
                    let name = Some(text.as_str().into());
                    if callers
                        .insert(hash, Caller::new(name, roles, hash))
                        .is_some()
                    {
                        return Err(TokenError::HashInUse(text));
                    }
                }
            }
        }
        Ok(callers)
    }
}

/// The tokens that a gateway accepts. Clones share them.
#[derive(Clone, Default)]
pub struct Tokens {
    callers: Arc<RwLock<Callers>>,
    has_load_failed: Arc<AtomicBool>,
}

impl Tokens {
    /// Replaces all tokens with those of `file`, and returns their number. After an error they are unchanged.
    /// It cancels the requests of each token that is removed or loses a role.
    pub fn load_file(&self, file: &TokenFile) -> Result<usize, TokenError> {
        let result = file.read_callers();
        self.has_load_failed
            .store(result.is_err(), Ordering::Relaxed);
        let mut next_callers = result?;
        let mut callers = self.callers.write().unwrap_or_else(PoisonError::into_inner);
        for caller in callers.values() {
            match next_callers.get_mut(&caller.hash) {
                Some(next) if next.roles.includes_roles(caller.roles) => {
                    next.is_revoked = caller.is_revoked.clone()
                }
                _ => _ = caller.is_revoked.send_replace(true),
            }
        }
        *callers = next_callers;
        Ok(callers.len())
    }

    /// Returns whether the last [`Self::load_file`] has failed, so that a revoked token may still be valid.
    pub(super) fn has_load_failed(&self) -> bool {
        self.has_load_failed.load(Ordering::Relaxed)
    }

    pub(super) fn count_tokens(&self) -> usize {
        self.callers
            .read()
            .unwrap_or_else(PoisonError::into_inner)
            .len()
    }

    /// Returns the holder of the bearer token in `headers`.
    pub(super) fn find_caller(&self, headers: &HeaderMap) -> Option<Caller> {
        let value = headers.get(header::AUTHORIZATION)?.to_str().ok()?;
        let (_, text) = value
            .split_once(' ')
            .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))?;
        let hash = hash_token(text).ok()?;
        let callers = self.callers.read().unwrap_or_else(PoisonError::into_inner);
        callers.get(&hash).cloned()
    }
}

#[cfg(test)]
impl Caller {
    pub(super) fn build_unrestricted(seed: u8) -> Self {
        Self::new(None, Roles::ALL, Digest([seed; 32]))
    }
}
