//! Leaves the process a part of one core.

use std::io;
use std::sync::Arc;
use std::{fs, hint, thread};

use rustix::io::Errno;
use rustix::process::{Pid, getppid};
use rustix::thread::{CpuSet, sched_getaffinity, sched_getcpu, sched_setaffinity};

/// Confines every thread to one core, which busy threads share, until it is dropped.
pub(super) struct CpuLimit {
    /// The busy threads run while this exists.
    _token: Arc<()>,
}

impl CpuLimit {
    pub fn apply_limit(busy_thread_count: u8) -> io::Result<Self> {
        let mut cores = CpuSet::new();
        cores.set(sched_getcpu());
        set_process_affinity(&cores)?;
        let token = Arc::new(());
        for _ in 0..busy_thread_count {
            let token = Arc::downgrade(&token);
            thread::spawn(move || {
                while token.strong_count() > 0 {
                    hint::spin_loop();
                }
            });
        }
        Ok(Self { _token: token })
    }
}

impl Drop for CpuLimit {
    fn drop(&mut self) {
        let cores = sched_getaffinity(getppid()).expect("the harness outlives its replicas");
        set_process_affinity(&cores).expect("the affinity was set before");
    }
}

fn set_process_affinity(cores: &CpuSet) -> io::Result<()> {
    for entry in fs::read_dir("/proc/self/task")? {
        let thread_id = entry?
            .file_name()
            .to_string_lossy()
            .parse()
            .map_err(io::Error::other)?;
        match sched_setaffinity(Pid::from_raw(thread_id), cores) {
            // The thread has exited.
            Err(Errno::SRCH) => {}
            result => result?,
        }
    }
    Ok(())
}
