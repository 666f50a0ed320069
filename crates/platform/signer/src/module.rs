//! The PKCS#11 libraries of this process, which its keys share.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use cryptoki::context::{CInitializeArgs, CInitializeFlags, Pkcs11};
use cryptoki::error::{Error, RvError};
use parking_lot::Mutex;

/// An initialization may connect to the HSM, so it is not repeated for every signature that fails.
const MIN_INITIALIZATION_INTERVAL: Duration = Duration::from_secs(1);

static MODULES: Mutex<BTreeMap<PathBuf, Module>> = Mutex::new(BTreeMap::new());

/// Keeps a module initialized. It must outlive every session that is opened through it.
pub(crate) type ModuleGuard = Arc<Pkcs11>;

struct Module {
    context: ModuleGuard,
    /// `None` if the module is not initialized, or if other code of the process has initialized it.
    initialized_at: Option<Instant>,
}

/// Loads and initializes the library at `path`, unless that has been done.
pub(crate) fn load_module(path: &Path) -> Result<ModuleGuard, Error> {
    let mut modules = MODULES.lock();
    let module = match modules.entry(path.to_owned()) {
        Entry::Occupied(entry) => entry.into_mut(),
        Entry::Vacant(entry) => entry.insert(Module {
            context: Arc::new(Pkcs11::new(path)?),
            initialized_at: None,
        }),
    };
    let arguments = CInitializeArgs::new(CInitializeFlags::OS_LOCKING_OK);
    match module.context.initialize(arguments) {
        Ok(()) => module.initialized_at = Some(Instant::now()),
        Err(Error::Pkcs11(RvError::CryptokiAlreadyInitialized, _)) => {}
        Err(error) => return Err(error),
    }
    Ok(module.context.clone())
}

/// Makes the next [`load_module`] initialize the library anew, because one that has lost a token may not
/// look for it again before that. When that is due, it calls `close_sessions`. It does nothing if any key still
/// has a session then, which finalizing would end.
pub(crate) fn finalize_unused_module(path: &Path, close_sessions: impl FnOnce()) {
    let mut modules = MODULES.lock();
    let initialized_at = modules.get(path).and_then(|module| module.initialized_at);
    if initialized_at.is_none_or(|time| time.elapsed() < MIN_INITIALIZATION_INTERVAL) {
        return;
    }
    close_sessions();
    // Two paths may name one library, so the sessions of every module count.
    let is_unused = |module: &Module| Arc::strong_count(&module.context) == 1;
    if modules.values().all(is_unused)
        && let Some(module) = modules.get_mut(path)
    {
        module.initialized_at = None;
        if let Err(error) = Pkcs11::clone(&module.context).finalize() {
            tracing::warn!(%error, "cannot finalize the PKCS#11 module");
        }
    }
}
