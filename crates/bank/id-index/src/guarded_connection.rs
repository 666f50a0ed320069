//! An SQLite connection that survives the truncation of its files.
//!
//! SQLite maps the `-shm` file. If that is truncated, as `cp` over it does, the next use of the mapping
//! raises SIGBUS, at any point of any call. The handler here replaces the page with zeros, as Wayland does
//! for its shared buffers, and the access then fails as damage. Every other SIGBUS goes to the previous handler.
//! Signal actions belong to the program, so only it installs the handler.

use std::cell::Cell;
use std::ffi::{c_int, c_void};
use std::sync::{LazyLock, Once};
use std::{mem, ptr};

use parking_lot::Mutex;
use rusqlite::Connection;

use super::IndexError;

const TRUNCATION: IndexError = IndexError::Damaged("a file was truncated");

thread_local! {
    /// Whether the current access of this thread has faulted, or `None` outside an access.
    static HAS_FAULTED: Cell<Option<bool>> = const { Cell::new(None) };
}

/// The page size and the previous action. The handler is installed only after this is initialized.
static SIGNAL_CONTEXT: LazyLock<(usize, libc::sigaction)> = LazyLock::new(|| {
    // SAFETY: all zeros are a valid `sigaction`, and both calls only read settings.
    unsafe {
        let mut previous = mem::zeroed();
        libc::sigaction(libc::SIGBUS, ptr::null(), &mut previous);
        (libc::sysconf(libc::_SC_PAGESIZE) as usize, previous)
    }
});

/// Installs a process-wide SIGBUS handler, with which an index is rebuilt if its files are truncated
/// while it is open, as by `cp` over them. Without it that ends the process, as with any SQLite database
/// in WAL mode, and the next process rebuilds the index.
///
/// The SDK never calls this. Call it after the program has installed its own handler, which keeps
/// receiving every other SIGBUS under its own flags and mask. Further calls do nothing.
pub fn install_truncation_handler() {
    static INSTALLATION: Once = Once::new();
    INSTALLATION.call_once(|| {
        let mut action = SIGNAL_CONTEXT.1;
        action.sa_sigaction = handle_bus_error as InfoHandler as usize;
        action.sa_flags = action.sa_flags & !libc::SA_RESETHAND | libc::SA_SIGINFO;
        // SAFETY: the handler has the signature that `SA_SIGINFO` requires, and neither locks nor allocates.
        unsafe { libc::sigaction(libc::SIGBUS, &action, ptr::null_mut()) };
    });
}

type InfoHandler = unsafe extern "C" fn(c_int, *mut libc::siginfo_t, *mut c_void);

unsafe extern "C" fn handle_bus_error(
    signal: c_int,
    info: *mut libc::siginfo_t,
    context: *mut c_void,
) {
    let (page_size, previous) = &*SIGNAL_CONTEXT;
    // SAFETY: the kernel passes a valid `info`. The page that is replaced has no backing any more, so no
    // data is lost. `previous` has the signature that its flags state.
    unsafe {
        if (*info).si_code == libc::BUS_ADRERR && HAS_FAULTED.get().is_some() {
            let page = (*info)
                .si_addr()
                .map_addr(|address| address & !(page_size - 1));
            let protection = libc::PROT_READ | libc::PROT_WRITE;
            let flags = libc::MAP_FIXED | libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;
            if libc::mmap(page, *page_size, protection, flags, -1, 0) == page {
                return HAS_FAULTED.set(Some(true));
            }
        }
        if previous.sa_flags & libc::SA_RESETHAND != 0 {
            libc::signal(signal, libc::SIG_DFL);
        }
        match previous.sa_sigaction {
            libc::SIG_DFL | libc::SIG_IGN => {
                libc::sigaction(signal, previous, ptr::null_mut());
                libc::raise(signal);
            }
            handler if previous.sa_flags & libc::SA_SIGINFO != 0 => {
                mem::transmute::<usize, InfoHandler>(handler)(signal, info, context)
            }
            handler => mem::transmute::<usize, extern "C" fn(c_int)>(handler)(signal),
        }
    }
}

/// Runs `access`, and returns `None` if it has used a truncated mapping. Calls must not be nested.
fn catch_bus_error<T>(access: impl FnOnce() -> T) -> Option<T> {
    HAS_FAULTED.set(Some(false));
    let result = access();
    (HAS_FAULTED.take() == Some(false)).then_some(result)
}

/// See the module documentation. The connection is `None` after a fault.
pub(crate) struct GuardedConnection(Mutex<Option<Connection>>);

impl GuardedConnection {
    /// `connection` must not have read its database yet.
    pub fn new(connection: Connection) -> Self {
        Self(Mutex::new(Some(connection)))
    }

    pub fn is_idle(&self) -> bool {
        !self.0.is_locked()
    }

    /// Waits until no other thread uses the connection, and runs `access`.
    pub fn run_access<T>(
        &self,
        access: impl FnOnce(&mut Connection) -> Result<T, IndexError>,
    ) -> Result<T, IndexError> {
        let mut slot = self.0.lock();
        let connection = slot.as_mut().ok_or(TRUNCATION)?;
        catch_bus_error(|| access(connection)).unwrap_or_else(|| {
            catch_bus_error(|| *slot = None);
            Err(TRUNCATION)
        })
    }
}

impl Drop for GuardedConnection {
    /// Closing a connection uses the mapping too.
    fn drop(&mut self) {
        catch_bus_error(|| *self.0.get_mut() = None);
    }
}
