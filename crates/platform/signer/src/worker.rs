//! The thread that schedules the calls of a signing device, so that a slow or hung device blocks no caller beyond a timeout.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender, bounded, select};
use heronfield_primitives::{PublicKey, Signature};
use parking_lot::Mutex;

use crate::call_thread::{CallThread, ThreadExit, build_timeout_error};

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

    /// Returns another handle of the same key, which takes over if a call of this one hangs. It must not block.
    fn build_replacement(&self) -> Option<Box<dyn SigningDevice>> {
        None
    }
}

/// The queue of a signature. The device serves the two in turn, so that neither delays the other by more than one.
#[derive(Clone, Copy, Debug)]
pub enum SigningLane {
    /// Handshakes and batches of operations, whose number does not grow with the number of callers.
    Batches,
    /// Queries, of which each takes a signature.
    Queries,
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
    /// By [`SigningLane`].
    jobs: [Sender<Job>; 2],
    // Drops after `jobs`, whose disconnection ends the thread.
    _thread: ExitGuard,
}

/// Waits for the thread, because a vendor's library may crash if the process exits during a call.
#[derive(Debug)]
struct ExitGuard(ThreadExit);

impl Drop for ExitGuard {
    fn drop(&mut self) {
        self.0.wait_for_exit(JOB_TIMEOUT);
    }
}

/// A device and its thread, both of which are replaced after a call that hangs.
struct DeviceCaller {
    thread: CallThread<Box<dyn SigningDevice>>,
    replacement: Option<Box<dyn SigningDevice>>,
    /// The start of the call that has not returned.
    hung_since: Option<Instant>,
    hung_threads: Vec<ThreadExit>,
}

impl DeviceCaller {
    fn start_thread(device: Box<dyn SigningDevice>) -> io::Result<Self> {
        Ok(Self {
            replacement: device.build_replacement(),
            thread: CallThread::start_thread(device)?,
            hung_since: None,
            hung_threads: Vec::new(),
        })
    }

    fn sign_bytes(&mut self, bytes: Vec<u8>) -> io::Result<Signature> {
        self.hung_threads.retain(ThreadExit::is_running);
        // The growing delay limits the threads and sessions that a long outage leaves behind.
        let delay = JOB_TIMEOUT * (self.hung_threads.len() as u32 + 1);
        if self.hung_since.is_some_and(|time| time.elapsed() >= delay)
            && let Some(device) = self
                .replacement
                .as_ref()
                .and_then(|device| device.build_replacement())
        {
            let thread = std::mem::replace(&mut self.thread, CallThread::start_thread(device)?);
            self.hung_threads.push(thread.stop_thread());
            self.hung_since = None;
        }
        let started_at = self.hung_since.unwrap_or_else(Instant::now);
        let result = self
            .thread
            .run_call(JOB_TIMEOUT, move |device| Ok(device.sign_bytes(&bytes)));
        self.hung_since = result.is_err().then_some(started_at);
        result?
    }
}

impl DeviceKey {
    pub(crate) fn start_thread(
        device: impl SigningDevice,
        min_interval: Duration,
    ) -> io::Result<Self> {
        let [(batches, batch_receiver), (queries, query_receiver)] =
            [MAX_JOB_COUNT; 2].map(bounded);
        let (exit_sender, exit) = bounded(0);
        let public_key = device.get_public_key();
        let mut caller = DeviceCaller::start_thread(Box::new(device))?;
        let unanswered_since = Arc::new(Mutex::new(None));
        let shared_since = unanswered_since.clone();
        std::thread::Builder::new()
            .name("signer".into())
            .spawn(move || {
                let lanes = [batch_receiver, query_receiver];
                run_jobs(&mut caller, public_key, &lanes, min_interval, &shared_since);
                caller.thread.stop_thread().wait_for_exit(JOB_TIMEOUT);
                drop(exit_sender)
            })?;
        Ok(Self {
            public_key,
            min_interval,
            unanswered_since,
            jobs: [batches, queries],
            _thread: ExitGuard(ThreadExit(exit)),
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

    /// Queues `bytes` and returns at once. `callback` must not block. It runs once.
    pub fn start_signing(
        &self,
        lane: SigningLane,
        bytes: Vec<u8>,
        callback: impl FnOnce(io::Result<Signature>) + Send + 'static,
    ) {
        let job = Job {
            bytes,
            created_at: Instant::now(),
            callback: Box::new(callback),
        };
        if let Err(error) = self.jobs[lane as usize].try_send(job) {
            (error.into_inner().callback)(Err(io::Error::other(format!(
                "{MAX_JOB_COUNT} signatures already wait for the HSM"
            ))))
        }
    }

    pub(crate) fn sign_bytes(&self, bytes: Vec<u8>) -> io::Result<Signature> {
        let (sender, receiver) = bounded(1);
        self.start_signing(SigningLane::Batches, bytes, move |result| {
            drop(sender.send(result))
        });
        let result = receiver.recv_timeout(JOB_TIMEOUT);
        result.unwrap_or_else(|_| Err(build_timeout_error(JOB_TIMEOUT)))
    }
}

/// Returns the next job, from the lane `next_index` if that has one, or `None` once the key is dropped.
fn receive_job(lanes: &[Receiver<Job>; 2], next_index: &mut usize) -> Option<Job> {
    let (index, job) = match lanes[*next_index].try_recv() {
        Ok(job) => (*next_index, job),
        Err(_) => select! {
            recv(lanes[0]) -> job => (0, job.ok()?),
            recv(lanes[1]) -> job => (1, job.ok()?),
        },
    };
    *next_index = 1 - index;
    Some(job)
}

fn run_jobs(
    device: &mut DeviceCaller,
    public_key: PublicKey,
    lanes: &[Receiver<Job>; 2],
    min_interval: Duration,
    unanswered_since: &Mutex<Option<Instant>>,
) {
    let (mut next_start, mut next_index, mut has_failed) = (Instant::now(), 0, false);
    while let Some(job) = receive_job(lanes, &mut next_index) {
        if job.created_at.elapsed() >= JOB_TIMEOUT {
            (job.callback)(Err(build_timeout_error(JOB_TIMEOUT)));
            continue;
        }
        std::thread::sleep(next_start.saturating_duration_since(Instant::now()));
        next_start = Instant::now() + min_interval;
        unanswered_since.lock().get_or_insert_with(Instant::now);
        // A follower that checks only the MAC would accept a request with a wrong signature.
        let result = device.sign_bytes(job.bytes.clone()).and_then(|signature| {
            match public_key.verify_bytes(&job.bytes, &signature) {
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
