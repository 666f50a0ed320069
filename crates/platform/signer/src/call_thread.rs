//! A thread that makes the calls into a vendor's library, so that its caller can stop waiting for one.

use std::io;
use std::time::Duration;

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender, TryRecvError, bounded};

type Call<State> = Box<dyn FnOnce(&mut State) + Send>;

/// Owns a `State`, and drops it after the last call once this handle is dropped.
pub(crate) struct CallThread<State> {
    calls: Sender<Call<State>>,
    exit: ThreadExit,
}

/// Observes the end of a thread, which drops the channel's sender.
#[derive(Debug)]
pub(crate) struct ThreadExit(pub Receiver<()>);

impl ThreadExit {
    pub fn is_running(&self) -> bool {
        self.0.try_recv() == Err(TryRecvError::Empty)
    }

    pub fn wait_for_exit(&self, timeout: Duration) {
        _ = self.0.recv_timeout(timeout);
    }
}

impl<State: Send + 'static> CallThread<State> {
    pub fn start_thread(mut state: State) -> io::Result<Self> {
        let (calls, call_receiver) = bounded::<Call<State>>(0);
        let (exit_sender, exit) = bounded(0);
        let builder = std::thread::Builder::new().name("hsm".into());
        builder.spawn(move || {
            call_receiver.iter().for_each(|call| call(&mut state));
            drop((state, exit_sender))
        })?;
        let exit = ThreadExit(exit);
        Ok(Self { calls, exit })
    }

    /// Waits at most `timeout` for an earlier call to end and for the result of `call`.
    pub fn run_call<T: Send + 'static>(
        &self,
        timeout: Duration,
        call: impl FnOnce(&mut State) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let deadline = std::time::Instant::now() + timeout;
        let (sender, receiver) = bounded(1);
        let call = Box::new(move |state: &mut State| drop(sender.send(call(state))));
        let result = match self.calls.send_deadline(call, deadline) {
            Err(error) if error.is_timeout() => Err(RecvTimeoutError::Timeout),
            _ => receiver.recv_deadline(deadline),
        };
        result.unwrap_or_else(|error| match error {
            RecvTimeoutError::Timeout => Err(build_timeout_error(timeout)),
            RecvTimeoutError::Disconnected => {
                Err(io::Error::other("the HSM's thread has panicked"))
            }
        })
    }

    /// Lets the thread end after its current call.
    pub fn stop_thread(self) -> ThreadExit {
        self.exit
    }
}

/// Runs `call` on a new thread, which is left behind after `timeout`.
pub(crate) fn run_with_timeout<T: Send + 'static>(
    timeout: Duration,
    call: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    CallThread::start_thread(())?.run_call(timeout, |()| call())
}

pub(crate) fn build_timeout_error(timeout: Duration) -> io::Error {
    let message = format!("the HSM does not sign: it has not responded within {timeout:?}");
    io::Error::new(io::ErrorKind::TimedOut, message)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stop_waiting_for_a_hung_call() {
        let (_sender, receiver) = bounded::<()>(0);
        let result = run_with_timeout(Duration::from_millis(10), move || {
            Ok(receiver.recv_timeout(Duration::from_secs(20)))
        });
        assert_eq!(result.unwrap_err().kind(), io::ErrorKind::TimedOut);
    }
}
