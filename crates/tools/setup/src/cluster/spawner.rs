//! Starts child processes that the kernel kills when this process exits.

use std::os::unix::process::CommandExt;
use std::process::{Child, Command};
use std::sync::mpsc;
use std::{io, thread};

use anyhow::{Context, Result};
use rustix::process::Signal;

type SpawnRequest = (Command, mpsc::Sender<io::Result<Child>>);

/// A thread that is the parent of every child.
///
/// Linux sends the parent-death signal when the spawning *thread* exits, so the callers' threads,
/// which may be short-lived, cannot spawn.
#[derive(Debug)]
pub(super) struct Spawner(mpsc::Sender<SpawnRequest>);

impl Spawner {
    pub fn start_thread() -> Self {
        let (sender, requests) = mpsc::channel::<SpawnRequest>();
        thread::spawn(move || {
            for (mut command, reply) in requests {
                #[cfg(target_os = "linux")]
                // SAFETY: the closure makes one async-signal-safe system call and does not allocate.
                unsafe {
                    command.pre_exec(|| {
                        Ok(rustix::process::set_parent_process_death_signal(Some(
                            Signal::KILL,
                        ))?)
                    });
                }
                let _ = reply.send(command.spawn());
            }
        });
        Self(sender)
    }

    pub fn spawn_child(&self, command: Command) -> Result<Child> {
        let (reply, result) = mpsc::channel();
        self.0
            .send((command, reply))
            .ok()
            .context("the spawner thread has exited")?;
        Ok(result.recv()??)
    }
}
