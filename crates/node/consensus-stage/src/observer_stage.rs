//! Takes the place of ordering in an observer. It executes the certified blocks that the state stages fetch, and
//! signs nothing.
//!
//! An observer stores the sealed state before it leaves an epoch, as a voter does. So one that the next epoch promotes
//! continues with its state loaded. Like any new voter, it then claims the first use of its key.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use heronfield_consensus::{ConsensusSetup, LogEntry};
use heronfield_pipeline::{CertifiedBlocks, FetchFailure, StateCommand, StateEvent};
use heronfield_protocol::status::{Phase, RecoveryProgress};
use heronfield_protocol::{
    Checkpoint, Committee, Height, Now, ReplicaIndex, ReplicaStatus, Request,
};
use heronfield_safety::VotingRecord;

use crate::{EpochStage, OrderingAction, OrderingInput, RecoveredLog};

/// An observer is ready while its state has matched a certificate that was the newest this long ago.
const MAX_LAG: Duration = Duration::from_secs(5);
/// How long after the proof of an epoch an observer tries to reach the seal by execution. It then transfers the state.
const SEAL_TIMEOUT: Duration = Duration::from_secs(10);
/// The period of [`ObserverStage::flush_actions`].
const IDLE_INTERVAL: Duration = Duration::from_millis(50);

/// The position in one generation of the state.
#[derive(Debug)]
struct Feed {
    generation: u64,
    /// The last checkpoint whose blocks were sent to execution.
    fed: Checkpoint,
    executed_height: Height,
    matched: Checkpoint,
    /// The number of each fed checkpoint that is not matched, and when its certificate was discovered.
    unmatched: VecDeque<(u64, Duration)>,
    /// That time for `matched`, unless it was loaded.
    current_at: Option<Duration>,
    is_fetching: bool,
    is_seal_stored: bool,
}

/// See the module documentation.
#[derive(Debug)]
pub struct ObserverStage {
    setup: ConsensusSetup,
    record: VotingRecord,
    nonce: u64,
    /// A verified committee after that of `setup`, and until when the seal is awaited.
    next: Option<(Committee, Duration)>,
    /// `None` while the state is loading or being transferred.
    feed: Option<Feed>,
    state_progress: RecoveryProgress,
    alarms: BTreeMap<&'static str, String>,
    commands: Vec<StateCommand>,
    operation_count: u64,
    is_retired: bool,
    is_stopping: bool,
    flushed_at: Duration,
}

impl ObserverStage {
    pub(crate) fn new(setup: ConsensusSetup, log: RecoveredLog, nonce: u64, now: Now) -> Self {
        Self {
            setup,
            record: log.record,
            nonce,
            next: None,
            feed: None,
            state_progress: RecoveryProgress::default(),
            alarms: BTreeMap::new(),
            commands: Vec::new(),
            operation_count: 0,
            is_retired: false,
            is_stopping: false,
            flushed_at: now.monotonic,
        }
    }

    pub(crate) fn get_committee(&self) -> &Committee {
        &self.setup.epoch.committee
    }

    pub(crate) fn get_deadline(&self) -> Duration {
        self.flushed_at + IDLE_INTERVAL
    }

    pub(crate) fn get_status(&self, now: Now) -> ReplicaStatus {
        let (committee, feed) = (self.get_committee(), self.feed.as_ref());
        let block = feed.map_or(committee.get_start_block(), |feed| feed.fed.block);
        let mut progress = feed.map_or(self.state_progress, |_| RecoveryProgress::default());
        progress.phase = match feed.map(|feed| (feed.current_at, feed.unmatched.is_empty())) {
            _ if self.is_retired => Phase::Retired,
            None => progress.phase,
            Some((Some(time), _)) if now.monotonic < time + MAX_LAG => Phase::Ready,
            Some((Some(_), true)) => Phase::NoCommits,
            Some(_) => Phase::CatchingUp,
        };
        ReplicaStatus {
            index: self.setup.index,
            is_ready: progress.phase == Phase::Ready,
            progress,
            view: block.view,
            height: block.height,
            executed_height: feed.map(|feed| feed.executed_height).unwrap_or_default(),
            committed_operation_count: self.operation_count,
            stable_checkpoint: feed.map(|feed| feed.matched),
            alarms: self
                .alarms
                .iter()
                .map(|(&kind, text)| (kind.to_owned(), text.clone()))
                .collect(),
            rules_version: committee.get_rules_version(),
            ..ReplicaStatus::default()
        }
    }

    pub(crate) fn handle_input(&mut self, input: OrderingInput, now: Now) {
        match input {
            OrderingInput::Shutdown => self.is_stopping = true,
            _ if self.is_retired => {}
            OrderingInput::Committee(committee)
            | OrderingInput::State(StateEvent::NextCommittee(committee)) => {
                self.adopt_committee(committee, now)
            }
            OrderingInput::State(event) => self.handle_state_event(event, now),
            _ => {}
        }
    }

    fn handle_state_event(&mut self, event: StateEvent, now: Now) {
        let committee = &self.setup.epoch.committee;
        match (event, &mut self.feed) {
            (
                StateEvent::Loaded {
                    generation,
                    checkpoint,
                    ..
                },
                feed,
            ) if checkpoint.get_epoch() == committee.get_epoch() => {
                self.alarms.remove("fork");
                *feed = Some(Feed {
                    generation,
                    fed: checkpoint,
                    executed_height: checkpoint.block.height,
                    matched: checkpoint,
                    unmatched: VecDeque::new(),
                    current_at: None,
                    is_fetching: false,
                    is_seal_stored: false,
                });
            }
            (StateEvent::Fetched { parent, result }, Some(feed))
                if feed.is_fetching && parent == feed.fed.block =>
            {
                feed.is_fetching = false;
                match result {
                    Ok(runs) => runs.into_iter().for_each(|run| self.execute_blocks(run)),
                    Err(failure) => self.stop_following(failure),
                }
            }
            (StateEvent::Executed { generation, height }, Some(feed))
                if generation == feed.generation =>
            {
                feed.executed_height = feed.executed_height.max(height);
            }
            (StateEvent::Matched(checkpoint), Some(feed)) => {
                while let Some((_, time)) = feed
                    .unmatched
                    .pop_front_if(|(number, _)| *number <= checkpoint.number)
                {
                    (feed.matched, feed.current_at) = (checkpoint, Some(time));
                }
            }
            (StateEvent::Sealed(proof), Some(feed)) => {
                if let Ok(next) = committee.verify_successor(*proof) {
                    feed.is_seal_stored = true;
                    self.adopt_committee(next, now);
                }
            }
            (StateEvent::Unavailable, _) => self.close_feed(Phase::Transferring),
            (StateEvent::Progress(progress), _) => self.state_progress = progress,
            (StateEvent::Alarm { kind, text }, _) => match text {
                Some(text) => drop(self.alarms.insert(kind, text)),
                None => drop(self.alarms.remove(kind)),
            },
            _ => {}
        }
    }

    fn execute_blocks(&mut self, run: CertifiedBlocks) {
        let Some(feed) = &mut self.feed else {
            return;
        };
        feed.fed = run.certificate.statement;
        feed.unmatched
            .push_back((feed.fed.number, run.discovered_at));
        self.commands.push(StateCommand::Stable(run.certificate));
        for block in run.blocks {
            self.operation_count += block
                .requests
                .iter()
                .map(Request::get_operation_count)
                .sum::<usize>() as u64;
            self.commands.push(StateCommand::Execute {
                generation: feed.generation,
                block,
            });
        }
    }

    fn stop_following(&mut self, failure: FetchFailure) {
        let Some(Feed {
            generation, fed, ..
        }) = self.feed
        else {
            return;
        };
        let height = fed.block.height;
        match failure {
            FetchFailure::Unavailable => {
                tracing::info!(%height, "the next blocks are gone; transferring state");
                self.commands.push(StateCommand::Synchronize { generation });
                self.close_feed(Phase::Transferring);
            }
            FetchFailure::Forked => {
                self.alarms
                    .insert("fork", crate::execution_feed::report_fork(height));
                self.commands.push(StateCommand::Refetch { generation });
                self.close_feed(Phase::NotExecuting);
            }
        }
    }

    fn close_feed(&mut self, phase: Phase) {
        self.feed = None;
        self.state_progress = RecoveryProgress {
            phase,
            ..RecoveryProgress::default()
        };
    }

    fn is_listed(&self, committee: &Committee, index: ReplicaIndex) -> bool {
        let key = committee
            .get_participant(index)
            .map(|member| member.consensus_key);
        key == Some(self.setup.consensus_key.get_public_key())
    }

    fn adopt_committee(&mut self, committee: Committee, now: Now) {
        let (newest, deadline) = self
            .next
            .clone()
            .unwrap_or((self.get_committee().clone(), now.monotonic + SEAL_TIMEOUT));
        // A view reset that the state has passed may have dropped the seal of an earlier proof.
        let is_outdated = |feed: &Feed| {
            committee
                .get_start_block()
                .view
                .precedes_reset_of(feed.fed.block.view)
        };
        if committee.get_epoch() > newest.get_epoch()
            && committee.descends_from(&newest)
            && !self.feed.as_ref().is_some_and(is_outdated)
        {
            // The voters serve a removed observer no further block.
            let index = committee.follow_promotion(self.get_committee(), self.setup.index);
            let is_removed = !self.is_listed(&committee, index);
            self.next = Some((committee, if is_removed { now.monotonic } else { deadline }));
        }
    }

    /// Appends the work that has become due to `actions`. Returns the stage that takes over after a promotion.
    pub(crate) fn flush_actions(
        &mut self,
        now: Now,
        actions: &mut Vec<OrderingAction>,
    ) -> Option<EpochStage> {
        self.flushed_at = now.monotonic;
        actions.extend(self.commands.drain(..).map(OrderingAction::State));
        if self.is_stopping {
            actions.push(OrderingAction::Exit);
            return None;
        }
        let is_seal_awaited = self.feed.as_ref().is_some_and(|feed| !feed.is_seal_stored);
        if let Some((next, _)) = self
            .next
            .take_if(|(_, deadline)| !is_seal_awaited || now.monotonic >= *deadline)
        {
            return self.enter_epoch(next, now, actions);
        }
        let feed = self.feed.as_mut()?;
        if !feed.is_fetching && feed.executed_height >= feed.fed.block.height {
            feed.is_fetching = true;
            actions.push(OrderingAction::State(StateCommand::FetchBlocks(feed.fed)));
        }
        None
    }

    fn enter_epoch(
        &mut self,
        committee: Committee,
        now: Now,
        actions: &mut Vec<OrderingAction>,
    ) -> Option<EpochStage> {
        let index = committee.follow_promotion(self.get_committee(), self.setup.index);
        let epoch = committee.get_epoch();
        tracing::info!(%epoch, fingerprint = %committee.get_fingerprint(), %index, "entering an epoch");
        actions.push(OrderingAction::EnterEpoch(committee.clone()));
        self.close_feed(Phase::CatchingUp);
        if !self.is_listed(&committee, index)
            || committee.get_rules_version().require_support().is_err()
        {
            self.retire_stage(format!(
                "the keys of this process are no observer's or voter's in epoch {epoch}"
            ));
            return None;
        }
        self.setup.epoch = self.setup.epoch.build_successor(&committee);
        actions.push(OrderingAction::State(StateCommand::EnterEpoch(committee)));
        if index.is_observer() {
            return None;
        }
        let setup = ConsensusSetup {
            index,
            ..self.setup.clone()
        };
        let log = RecoveredLog {
            record: self.record.clone(),
            entry: LogEntry::default(),
            had_torn_tail: false,
        };
        let mut stage = EpochStage::new(setup, log, self.nonce, now)
            .map_err(|refusal| {
                self.retire_stage(format!(
                    "this process cannot become replica {index}: {refusal}"
                ))
            })
            .ok()?;
        let alarms = std::mem::take(&mut self.alarms).into_iter();
        let alarms = alarms.map(|(kind, text)| StateEvent::Alarm {
            kind,
            text: Some(text),
        });
        for event in alarms.chain([StateEvent::Progress(self.state_progress)]) {
            stage.handle_input(OrderingInput::State(event), now);
        }
        Some(stage)
    }

    fn retire_stage(&mut self, text: String) {
        (self.is_retired, self.alarms) = (true, BTreeMap::from([("retired", text)]));
    }
}
