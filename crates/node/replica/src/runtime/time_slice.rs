//! Lets the threads that every block passes through preempt others when they wake.
//!
//! On busy cores a woken thread otherwise waits for the rest of another's time slice, a dozen times
//! per block. Since Linux 6.12 a thread with a shorter slice runs first. That needs no privilege and
//! does not change its share of the CPU. See `journal/decisions/steady-state-cost.md`.

/// Shortens the time slice of the calling thread, where the system supports that.
pub(super) fn shorten_time_slice() {
    #[cfg(target_os = "linux")]
    if let Err(error) = linux::set_time_slice() {
        tracing::info!(%error, "cannot shorten the time slice with sched_setattr");
    }
}

#[cfg(target_os = "linux")]
mod linux {
    use std::io;

    /// About one step of ordering or execution. The default is up to 3 ms.
    const TIME_SLICE_NS: u64 = 300_000;

    pub fn set_time_slice() -> io::Result<()> {
        let attributes = libc::sched_attr {
            sched_runtime: TIME_SLICE_NS,
            ..read_attributes()?
        };
        // SAFETY: the kernel reads `attributes.size` bytes, which it set to at most the struct's size.
        check_result(unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0) })
    }

    fn read_attributes() -> io::Result<libc::sched_attr> {
        let size = size_of::<libc::sched_attr>();
        // SAFETY: the struct holds only integers, and the kernel writes at most `size` bytes to it.
        unsafe {
            let mut attributes: libc::sched_attr = std::mem::zeroed();
            let result = libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size, 0);
            check_result(result).map(|()| attributes)
        }
    }

    fn check_result(result: libc::c_long) -> io::Result<()> {
        match result {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }

    #[test]
    fn change_time_slice_but_not_nice_value() {
        let check_attributes = || {
            let nice_value = rustix::process::nice(1).unwrap();
            // Kernels before 6.12 ignore the slice and report zero.
            let expected_ns = read_attributes().unwrap().sched_runtime.min(TIME_SLICE_NS);
            set_time_slice().unwrap();
            let attributes = read_attributes().unwrap();
            assert_eq!(attributes.sched_runtime, expected_ns);
            assert_eq!(attributes.sched_nice, nice_value);
        };
        std::thread::spawn(check_attributes).join().unwrap();
    }
}
