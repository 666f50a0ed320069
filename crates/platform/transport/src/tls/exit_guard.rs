//! Keeps handshakes from using AWS-LC's random generator once the process exits.
//!
//! `exit` runs that generator's destructors while other threads continue, and one that then needs random numbers aborts
//! the process. A program may exit without dropping its clients. The handlers of `atexit` run before any destructor,
//! so one of them waits for the present uses of the generator, and makes the later ones fail.

use parking_lot::RwLock;
use rustls::crypto::{
    ActiveKeyExchange, CompletedKeyExchange, CryptoProvider, GetRandomFailed, SecureRandom,
    SupportedKxGroup,
};
use rustls::{Error, NamedGroup, ProtocolVersion};

static IS_EXITING: RwLock<bool> = RwLock::new(false);

extern "C" fn record_exit() {
    *IS_EXITING.write() = true;
}

fn run_before_exit<T>(use_generator: impl FnOnce() -> Result<T, Error>) -> Result<T, Error> {
    let is_exiting = IS_EXITING.read();
    match *is_exiting {
        true => Err(Error::General("the process is exiting".into())),
        false => use_generator(),
    }
}

/// Guards the parts of `provider` that use random numbers; an Ed25519 signature uses none. Call it once.
pub(super) fn guard_provider(mut provider: CryptoProvider) -> CryptoProvider {
    // SAFETY: the handler is a function of this library that does not unwind.
    let result = unsafe { libc::atexit(record_exit) };
    assert_eq!(result, 0, "atexit cannot register a handler");
    provider.secure_random = Box::leak(Box::new(Guarded(provider.secure_random)));
    for group in &mut provider.kx_groups {
        *group = Box::leak(Box::new(Guarded(*group)));
    }
    provider
}

#[derive(Debug)]
struct Guarded<T: ?Sized + 'static>(&'static T);

impl SecureRandom for Guarded<dyn SecureRandom> {
    fn fill(&self, bytes: &mut [u8]) -> Result<(), GetRandomFailed> {
        run_before_exit(|| Ok(self.0.fill(bytes)?)).or(Err(GetRandomFailed))
    }
}

impl SupportedKxGroup for Guarded<dyn SupportedKxGroup> {
    fn start(&self) -> Result<Box<dyn ActiveKeyExchange>, Error> {
        run_before_exit(|| self.0.start())
    }

    fn start_and_complete(&self, remote_key: &[u8]) -> Result<CompletedKeyExchange, Error> {
        run_before_exit(|| self.0.start_and_complete(remote_key))
    }

    fn name(&self) -> NamedGroup {
        self.0.name()
    }

    fn usable_for_version(&self, version: ProtocolVersion) -> bool {
        self.0.usable_for_version(version)
    }
}
