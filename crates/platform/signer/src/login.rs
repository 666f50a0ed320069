//! Logs in to a token without locking its PIN, which a few wrong attempts do for all of a bank's machines.

use std::collections::{BTreeMap, HashSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{fmt, io};

use cryptoki::context::Pkcs11;
use cryptoki::error::{Error, RvError};
use cryptoki::session::{Session, SessionState, UserType};
use cryptoki::slot::{Slot, TokenInfo};
use cryptoki::types::AuthPin;
use heronfield_primitives::Digest;
use parking_lot::{Condvar, Mutex};

use crate::Pkcs11Settings;
use crate::pkcs11::describe_error;

/// The time before the only repetition of a login that has failed with an ambiguous code.
const RETRY_DELAY: Duration = Duration::from_secs(5);

/// Other logins wait this long for the result of one in progress, which may reject their PIN.
const LOGIN_TIMEOUT: Duration = Duration::from_secs(10);
/// The token may count each unanswered login as a wrong PIN, and commonly locks at the third.
const MAX_UNANSWERED_LOGINS: usize = 2;

/// By module and token label. No lock is held during a call of the module, which may never return.
static PIN_HISTORIES: Mutex<BTreeMap<(PathBuf, String), SharedHistory>> =
    Mutex::new(BTreeMap::new());

/// The condition variable signals the end of a login.
type SharedHistory = Arc<(Mutex<PinHistory>, Condvar)>;

/// The [source](std::error::Error::source) of an error after which a supervisor must not restart the process.
#[derive(Debug)]
pub struct RejectedPin;

impl fmt::Display for RejectedPin {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("correct the PIN file, because another attempt may lock the token")
    }
}

impl std::error::Error for RejectedPin {}

/// A message whose source is [`RejectedPin`].
#[derive(Debug)]
struct RejectionError(String);

impl fmt::Display for RejectionError {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

impl std::error::Error for RejectionError {
    fn source(&self) -> Option<&(dyn std::error::Error + 'static)> {
        Some(&RejectedPin)
    }
}

pub(crate) fn is_rejection(error: &io::Error) -> bool {
    error
        .get_ref()
        .is_some_and(|inner| inner.is::<RejectionError>())
}

/// Puts `context` before the message of `error`, and keeps its kind and its [`RejectedPin`].
pub(crate) fn add_context(context: &str, error: io::Error) -> io::Error {
    let message = format!("{context}: {error}");
    match is_rejection(&error) {
        true => io::Error::other(RejectionError(message)),
        false => io::Error::new(error.kind(), message),
    }
}

/// What one token has answered to the PINs of this process, which are named by their digests.
#[derive(Default)]
struct PinHistory {
    rejected_pins: HashSet<Digest>,
    /// The PIN of the last successful login, until it fails with an ambiguous code.
    accepted_pin: Option<Digest>,
    retry_at: Option<Instant>,
    /// When each login started that has not returned, in ascending order.
    login_start_times: Vec<Instant>,
}

impl PinHistory {
    /// `has_counted_failure` is whether the token's flags report a wrong PIN after the attempt.
    fn record_failure(&mut self, pin: Digest, code: RvError, has_counted_failure: bool) {
        let is_rejected = match code {
            // The PIN was not checked.
            RvError::CryptokiNotInitialized
            | RvError::DeviceMemory
            | RvError::DeviceRemoved
            | RvError::HostMemory
            | RvError::PinLocked
            | RvError::SessionClosed
            | RvError::SessionHandleInvalid
            | RvError::TokenNotPresent
            | RvError::UserAnotherAlreadyLoggedIn
            | RvError::UserPinNotInitialized
            | RvError::UserTooManyTypes => false,
            RvError::PinIncorrect => true,
            _ if has_counted_failure => true,
            // The module of a network HSM reports an outage so.
            RvError::DeviceError => false,
            // A token need not set its flags, so even a PIN that has worked gets only one more attempt.
            _ => {
                let was_accepted = self.accepted_pin.take_if(|other| *other == pin).is_some();
                self.retry_at = was_accepted.then(|| Instant::now() + RETRY_DELAY);
                !was_accepted
            }
        };
        if is_rejected {
            self.rejected_pins.insert(pin);
        }
    }
}

/// Logs in on `session`, which belongs to `slot`, unless this process is logged in.
pub(crate) fn log_in(
    settings: &Pkcs11Settings,
    (context, slot): (&Pkcs11, Slot),
    session: &Session,
) -> io::Result<()> {
    let pin_file = &settings.pin_file;
    let pin = read_pin(pin_file)?;
    let digest = Digest::hash_bytes("heronfield/pin", pin.as_bytes());
    let token_key = (settings.module.clone(), settings.token_label.clone());
    let shared = PIN_HISTORIES.lock().entry(token_key).or_default().clone();
    let (history, login_ended) = &*shared;
    let build_rejection = |detail: &str| {
        let message = format!(
            "the token rejects the PIN in {}{detail}",
            pin_file.display()
        );
        io::Error::other(RejectionError(message))
    };
    let read_token = || context.get_token_info(slot).ok();
    let started_at = loop {
        let state = session.get_session_info().map(|info| info.session_state());
        if let Ok(SessionState::RoUser | SessionState::RwUser) = state {
            return Ok(());
        }
        let token = read_token();
        let (mut history, now) = (history.lock(), Instant::now());
        if let Some(&time) = history.login_start_times.last()
            && now < time + LOGIN_TIMEOUT
        {
            login_ended.wait_until(&mut history, time + LOGIN_TIMEOUT);
            continue;
        }
        if history.rejected_pins.contains(&digest) {
            return Err(build_rejection(""));
        }
        if history.retry_at.is_some_and(|time| now < time) {
            return Err(io::Error::other(format!(
                "a failed login is repeated after {RETRY_DELAY:?}"
            )));
        }
        if token.as_ref().is_some_and(TokenInfo::user_pin_final_try) {
            return Err(io::Error::other(
                "one more wrong PIN would lock the token; log in with the vendor's tool to reset its counter",
            ));
        }
        let unanswered_count = history.login_start_times.len();
        if unanswered_count >= MAX_UNANSWERED_LOGINS
            || unanswered_count > 0 && token.is_some_and(has_counted_failure)
        {
            return Err(io::Error::other(format!(
                "another login may lock the token while earlier ones have not returned (unanswered_count={unanswered_count}); check the PIN, and restart the process"
            )));
        }
        history.login_start_times.push(now);
        break now;
    };
    let result = session.login(UserType::User, Some(&AuthPin::from(pin)));
    let is_counted = result.is_err() && read_token().is_some_and(has_counted_failure);
    let mut history = history.lock();
    history.login_start_times.retain(|&time| time != started_at);
    login_ended.notify_all();
    match result {
        Ok(()) => history.accepted_pin = Some(digest),
        Err(Error::Pkcs11(RvError::UserAlreadyLoggedIn, _)) => {}
        Err(error) => {
            if let Error::Pkcs11(code, _) = error {
                history.record_failure(digest, code, is_counted);
                if history.rejected_pins.contains(&digest) {
                    return Err(build_rejection(&format!(" ({code:?})")));
                }
            }
            return Err(describe_error("cannot log in", error));
        }
    }
    Ok(())
}

fn has_counted_failure(token: TokenInfo) -> bool {
    token.user_pin_count_low() || token.user_pin_final_try() || token.user_pin_locked()
}

fn read_pin(pin_file: &Path) -> io::Result<String> {
    let context = format!("cannot read pin_file={}", pin_file.display());
    let pin = std::fs::read_to_string(pin_file).map_err(|error| describe_error(&context, error))?;
    Ok(pin.trim_end_matches(['\r', '\n']).to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repeat_a_pin_only_if_the_token_has_not_rejected_it() {
        let pin = Digest([1; 32]);
        for (code, was_accepted, has_counted_failure, expected_count) in [
            (RvError::PinIncorrect, true, false, 1),
            (RvError::GeneralError, false, false, 1),
            (RvError::FunctionFailed, false, false, 1),
            (RvError::GeneralError, true, true, 1),
            (RvError::GeneralError, true, false, 2),
            (RvError::DeviceError, true, true, 1),
            (RvError::DeviceError, true, false, 10),
            (RvError::DeviceRemoved, false, true, 10),
        ] {
            let mut history = PinHistory {
                accepted_pin: was_accepted.then_some(pin),
                ..PinHistory::default()
            };
            let mut attempt_count = 0;
            while attempt_count < 10 && !history.rejected_pins.contains(&pin) {
                history.record_failure(pin, code, has_counted_failure);
                attempt_count += 1;
            }
            assert_eq!(attempt_count, expected_count, "code={code:?}");
        }
    }
}
