//! Threads that verify the signatures of requests that peers send, so that votes never wait behind them.

use std::sync::Arc;
use std::time::Instant;

use crossbeam_channel::{Receiver, Sender, unbounded};
use heronfield_consensus_stage::VerificationJob;

use super::ordering_loop::OrderingCommand;
use super::router::Router;
use super::worker::WorkerMessage;

/// A job and a clone of its thread's `job_token`, which is dropped when the job is finished.
pub(super) type CountedJob = (VerificationJob, Arc<()>);

/// The input of one verifier thread.
pub(super) struct VerifierQueue {
    pub sender: Sender<WorkerMessage<CountedJob>>,
    /// Its reference count includes the running job, which the length of the queue does not.
    job_token: Arc<()>,
}

impl VerifierQueue {
    pub fn new() -> (Self, Receiver<WorkerMessage<CountedJob>>) {
        let (sender, receiver) = unbounded();
        (
            Self {
                sender,
                job_token: Arc::default(),
            },
            receiver,
        )
    }
}

/// Chooses the first of the least busy threads, so that a light load keeps one thread's cache warm.
pub(super) fn submit_job(queues: &[VerifierQueue], job: VerificationJob) {
    if let Some(queue) = queues
        .iter()
        .min_by_key(|queue| Arc::strong_count(&queue.job_token))
    {
        // A send fails only when the replica is stopping.
        let _ = queue
            .sender
            .send(WorkerMessage::Input((job, queue.job_token.clone())));
    }
}

pub(super) fn run_verifier(queue: &Receiver<WorkerMessage<CountedJob>>, router: &Router) {
    let job_seconds = router.metrics.get_stage_histogram("verifier");
    for (job, _job_token) in queue.iter().map_while(WorkerMessage::into_input) {
        let started_at = Instant::now();
        router
            .ordering_loop
            .send_command(OrderingCommand::Verified(job.verify_signatures()));
        job_seconds.observe(started_at.elapsed().as_secs_f64());
    }
}
