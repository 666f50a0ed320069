//! The timed part of a run: generator threads submit arrivals on schedule, whatever the cluster
//! does, while the calling thread records completions.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread::{self, Scope};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use crossbeam_channel::{Receiver, Sender, TryRecvError};
use hashbrown::HashSet;
use heronfield_console::progress::start_spinner;
use smallvec::smallvec;

use super::accounts::{AccountReference, AccountTable};
use super::banks::{Banks, RunClock};
use super::call::{Answer, Arrival, Call, CompletedArrival};
use super::profile::{Population, ProfileStream, StreamSettings};
use super::recorder::Recorder;
use super::resender::Resender;
use super::trace::{TraceReader, TraceStreams};

/// The recorder polls at this interval, so that a completion never has to wake it.
const RECORDER_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Where arrivals come from.
pub(super) enum Workload {
    Profile {
        population: Population,
        streams: Vec<StreamSettings>,
    },
    Trace {
        path: PathBuf,
        streams: TraceStreams,
    },
}

impl Workload {
    /// Starts to parse the rows of the trace at `path` that are scheduled before `end_us`.
    pub(super) fn open_trace(
        path: &Path,
        table: Arc<AccountTable>,
        stream_count: usize,
        end_us: u64,
    ) -> Result<Self> {
        let reader =
            TraceReader::open_file(path, table).with_context(|| describe_trace_error(path))?;
        Ok(Self::Trace {
            path: path.to_owned(),
            streams: TraceStreams::start_reader(reader, stream_count, end_us)?,
        })
    }

    /// Returns, by account index, whether a transfer before `end_us` will name the account. A profile is
    /// generated in advance for that. Returns `None` for a trace, and for a load with more transfers than accounts.
    pub(super) fn mark_used_accounts(
        &self,
        account_count: usize,
        end_us: u64,
    ) -> Option<Vec<bool>> {
        let Self::Profile {
            population,
            streams,
        } = self
        else {
            return None;
        };
        let rate: f64 = streams.iter().map(|settings| settings.rate).sum();
        if rate * end_us as f64 / 1e6 > account_count as f64 {
            return None;
        }
        let _spinner = start_spinner("Finding the accounts of the load");
        let marks = Vec::from_iter((0..account_count).map(|_| AtomicBool::new(false)));
        let mark_stream = |settings| {
            let arrivals = ProfileStream::new(population, settings);
            for arrival in arrivals.take_while(|arrival| arrival.scheduled_us < end_us) {
                let transfers = arrival.calls.iter().filter_map(Call::get_transfer);
                transfers
                    .flat_map(|transfer| [transfer.debit, transfer.credit])
                    .filter_map(AccountReference::get_index)
                    .for_each(|index| marks[index].store(true, Relaxed));
            }
        };
        thread::scope(|scope| {
            for &settings in streams {
                scope.spawn(move || mark_stream(settings));
            }
        });
        Some(marks.into_iter().map(AtomicBool::into_inner).collect())
    }

    /// Returns the accounts that other processes credit, or the error that ended a trace early.
    pub(super) fn finish_workload(self) -> Result<HashSet<u64>> {
        match self {
            Self::Profile { .. } => Ok(HashSet::new()),
            Self::Trace { path, streams } => streams
                .stop_reader()
                .with_context(|| describe_trace_error(&path)),
        }
    }
}

fn describe_trace_error(path: &Path) -> String {
    format!("cannot read the trace {}", path.display())
}

/// Lets another thread follow and end a run.
#[derive(Clone, Debug)]
pub struct RunControl {
    /// Time 0 of the schedule and of the history file.
    pub start: Instant,
    is_stopped: Arc<AtomicBool>,
}

impl RunControl {
    pub(super) fn new(clock: RunClock) -> Self {
        Self {
            start: clock.get_start(),
            is_stopped: Arc::default(),
        }
    }

    /// Schedules no further arrival. The run then ends as usual, with resends and verification.
    pub fn stop_load(&self) {
        self.is_stopped.store(true, Relaxed);
    }

    pub(super) fn is_stopped(&self) -> bool {
        self.is_stopped.load(Relaxed)
    }
}

/// What the generator threads share.
struct Generator<'a> {
    banks: &'a Banks,
    clock: RunClock,
    end_us: u64,
    held_count: AtomicUsize,
    /// Arrivals are refused while this many calls are in flight or unresolved.
    max_held_count: usize,
    control: &'a RunControl,
}

impl Generator<'_> {
    fn spawn_stream<'scope>(
        &'scope self,
        scope: &'scope Scope<'scope, '_>,
        arrivals: impl Iterator<Item = Arrival> + Send + 'scope,
        sender: Sender<CompletedArrival>,
    ) -> std::io::Result<()> {
        let submit_arrivals = move || {
            for arrival in arrivals.take_while(|arrival| {
                arrival.scheduled_us < self.end_us && !self.control.is_stopped()
            }) {
                self.submit_on_schedule(arrival, &sender);
            }
        };
        thread::Builder::new()
            .name("bench-load".into())
            .spawn_scoped(scope, submit_arrivals)
            .map(drop)
    }

    fn submit_on_schedule(&self, arrival: Arrival, sender: &Sender<CompletedArrival>) {
        let now_us = self.clock.read_offset_us();
        if arrival.scheduled_us > now_us {
            thread::sleep(Duration::from_micros(arrival.scheduled_us - now_us));
        }
        let held_count = self.held_count.fetch_add(arrival.calls.len(), Relaxed);
        if held_count < self.max_held_count {
            return self.banks.submit_arrival(arrival, self.clock, sender);
        }
        let (now_us, answers) = (
            self.clock.read_offset_us(),
            smallvec![Answer::NotSent; arrival.calls.len()],
        );
        let _ = sender.send(CompletedArrival {
            arrival,
            invoke_us: now_us,
            complete_us: now_us,
            answers,
        });
        // Refusals wait for the recorder too. This delay shows as generator lag.
        if held_count > self.max_held_count + self.max_held_count / 4 {
            thread::sleep(RECORDER_POLL_INTERVAL);
        }
    }

    /// Records completions until every generator has ended and every call has completed.
    fn record_completions(
        &self,
        receiver: &Receiver<CompletedArrival>,
        recorder: &mut Recorder,
    ) -> Result<()> {
        let progress = start_spinner("Running");
        let (mut shown_second, mut resender) = (0, Resender::new());
        loop {
            match receiver.try_recv() {
                Ok(completed) => drop(
                    self.held_count
                        .fetch_sub(recorder.record_timed_arrival(&completed)?, Relaxed),
                ),
                Err(TryRecvError::Empty) => {
                    let resolved_count = resender.poll_resends(self.banks, self.clock, recorder)?;
                    self.held_count.fetch_sub(resolved_count, Relaxed);
                    thread::sleep(RECORDER_POLL_INTERVAL);
                }
                Err(TryRecvError::Disconnected) => return resender.finish_resends(recorder),
            }
            let second = recorder.statistics.last_scheduled_us / 1_000_000;
            if std::mem::replace(&mut shown_second, second) != second {
                progress.set_message(format!(
                    "Running: {} transfers saved",
                    recorder.statistics.saved_count
                ));
            }
        }
    }
}

/// Submits the arrivals of `workload` that are scheduled before `end_us`, and records them all.
pub(super) fn run_load(
    workload: &Workload,
    banks: &Banks,
    clock: RunClock,
    end_us: u64,
    max_held_count: usize,
    control: &RunControl,
    recorder: &mut Recorder,
) -> Result<()> {
    let generator = Generator {
        banks,
        clock,
        end_us,
        held_count: AtomicUsize::new(0),
        max_held_count,
        control,
    };
    let (sender, receiver) = crossbeam_channel::unbounded();
    thread::scope(|scope| {
        let spawn_result = match workload {
            Workload::Trace { streams, .. } => streams
                .list_streams()
                .try_for_each(|stream| generator.spawn_stream(scope, stream, sender.clone())),
            Workload::Profile {
                population,
                streams,
            } => streams.iter().try_for_each(|&settings| {
                let stream = ProfileStream::new(population, settings);
                generator.spawn_stream(scope, stream, sender.clone())
            }),
        };
        drop(sender);
        let result = spawn_result
            .context("cannot start a generator thread")
            .and_then(|()| generator.record_completions(&receiver, recorder));
        result.inspect_err(|_| control.stop_load())
    })
}
