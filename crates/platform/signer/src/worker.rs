//! The thread that calls a signing device, so that a slow or hung device blocks no caller beyond a timeout.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender, bounded};
use heronfield_primitives::{PublicKey, Signature};
use parking_lot::Mutex;

/// A job that has waited this long fails. A blocking caller waits no longer.
const JOB_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_JOB_COUNT: usize = 4096;
/// A device that has been called and has returned no signature for this long counts as failing.
const FAILURE_DELAY: Duration = Duration::from_millis(500);

/// An HSM, or anything else that holds one Ed25519 private key.
pub trait SigningDevice: Send + 'static {
    /// Returns the public key.
    fn get_public_key(&self) -> PublicKey;

    /// Signs `bytes` as in RFC 8032, without a context or a prehash. It may block.
    fn sign_bytes(&mut self, bytes: &[u8]) -> io::Result<Signature>;
}

struct Job {
    bytes: Vec<u8>,
    created_at: Instant,
    callback: Box<dyn FnOnce(io::Result<Signature>) + Send>,
}

/// The key of a [`SigningDevice`].
#[derive(Debug)]
pub struct DeviceKey {
    public_key: PublicKey,
    min_interval: Duration,
    /// The first call since the last valid signature.
    unanswered_since: Arc<Mutex<Option<Instant>>>,
    jobs: Sender<Job>,
    // Drops after `jobs`, whose disconnection ends the thread.
    _thread: ThreadExit,
}

/// Waits for the thread, because a vendor's library may crash if the process exits during a call.
#[derive(Debug)]
struct ThreadExit(Receiver<()>);

impl Drop for ThreadExit {
    fn drop(&mut self) {
        _ = self.0.recv_timeout(JOB_TIMEOUT);
    }
}

impl DeviceKey {
    pub(crate) fn start_thread(
        device: impl SigningDevice,
        min_interval: Duration,
    ) -> io::Result<Self> {
        let ((jobs, job_receiver), (exit_sender, exit)) = (bounded(MAX_JOB_COUNT), bounded(0));
        let public_key = device.get_public_key();
        let unanswered_since = Arc::new(Mutex::new(None));
        let shared_since = unanswered_since.clone();
        std::thread::Builder::new()
            .name("signer".into())
            .spawn(move || {
                run_jobs(device, &job_receiver, min_interval, &shared_since);
                drop(exit_sender)
            })?;
        Ok(Self {
            public_key,
            min_interval,
            unanswered_since,
            jobs,
            _thread: ThreadExit(exit),
        })
    }

    /// Returns the public key.
    pub fn get_public_key(&self) -> PublicKey {
        self.public_key
    }

    /// Returns the least time between the starts of two signatures.
    pub fn get_min_interval(&self) -> Duration {
        self.min_interval
    }

    /// Returns whether the device hangs or returns only errors.
    pub fn is_failing(&self) -> bool {
        let unanswered_since = *self.unanswered_since.lock();
        unanswered_since.is_some_and(|time| time.elapsed() >= FAILURE_DELAY)
    }

    /// Queues `bytes` and returns at once. `callback` must not block. It runs once, unless the device hangs for good.
    pub fn start_signing(
        &self,
        bytes: Vec<u8>,
        callback: impl FnOnce(io::Result<Signature>) + Send + 'static,
    ) {
        let job = Job {
            bytes,
            created_at: Instant::now(),
            callback: Box::new(callback),
        };
        if let Err(error) = self.jobs.try_send(job) {
            (error.into_inner().callback)(Err(io::Error::other(format!(
                "{MAX_JOB_COUNT} signatures already wait for the HSM"
            ))))
        }
    }

    pub(crate) fn sign_bytes(&self, bytes: Vec<u8>) -> io::Result<Signature> {
        let (sender, receiver) = bounded(1);
        self.start_signing(bytes, move |result| drop(sender.send(result)));
        let result = receiver.recv_timeout(JOB_TIMEOUT);
        result.unwrap_or_else(|_| Err(build_timeout_error()))
    }
}

fn run_jobs(
    mut device: impl SigningDevice,
    jobs: &Receiver<Job>,
    min_interval: Duration,
    unanswered_since: &Mutex<Option<Instant>>,
) {
    let (mut next_start, mut has_failed) = (Instant::now(), false);
    for job in jobs {
        if job.created_at.elapsed() >= JOB_TIMEOUT {
            (job.callback)(Err(build_timeout_error()));
            continue;
        }
        std::thread::sleep(next_start.saturating_duration_since(Instant::now()));
        next_start = Instant::now() + min_interval;
        unanswered_since.lock().get_or_insert_with(Instant::now);
        // A follower that checks only the MAC would accept a request with a wrong signature.
        let result = device.sign_bytes(&job.bytes).and_then(|signature| {
            match device.get_public_key().verify_bytes(&job.bytes, &signature) {
                true => Ok(signature),
                false => Err(io::Error::other(
                    "the HSM's signature does not match its public key",
                )),
            }
        });
        match (&result, has_failed) {
            (Err(error), false) => tracing::error!(%error, "the HSM does not sign"),
            (Ok(_), true) => tracing::info!("the HSM signs again"),
            _ => {}
        }
        has_failed = result.is_err();
        unanswered_since.lock().take_if(|_| !has_failed);
        (job.callback)(result);
    }
}

fn build_timeout_error() -> io::Error {
    io::Error::new(
        io::ErrorKind::TimedOut,
        format!("the HSM has not signed within {JOB_TIMEOUT:?}"),
    )
}
