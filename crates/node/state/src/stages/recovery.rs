//! Alternates between loading the state and maintaining its files.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use heronfield_pipeline::{StateCommand, StateEvent};
use heronfield_protocol::status::DetailsStatus;
use heronfield_protocol::{BlockRef, Height, Now, ReplicaIndex};

use crate::context::RecoveryContext;
use crate::internal::Message;
use crate::message::STORED_STATE_REQUEST_ID;
use crate::recovery::{Loader, Maintenance, POLL_REQUEST_ID, Resources};
use crate::{StageId, StateAction, StateError, StateInput, StateStage, TransferMessage};

/// See the module documentation.
pub struct RecoveryStage {
    resources: Resources,
    mode: Mode,
    /// The generation that the next load opens.
    next_generation: u64,
    /// The block of the last [`StateCommand::Reset`].
    reset_anchor: Option<BlockRef>,
    /// Whether the next suspension is that of a fetched state which a view reset has dropped.
    is_refetch_due: bool,
    published_details: Option<DetailsStatus>,
}

enum Mode {
    Starting,
    Loading(Box<Loader>),
    Maintaining(Box<Maintenance>),
    /// The files hold a dropped history, perhaps its only record. They stay until an operator removes them.
    Forked,
}

impl RecoveryStage {
    pub fn new(context: Arc<RecoveryContext>) -> Self {
        Self {
            resources: Resources::new(context),
            mode: Mode::Starting,
            next_generation: 1,
            reset_anchor: None,
            is_refetch_due: false,
            published_details: None,
        }
    }

    fn advance_recovery(
        &mut self,
        now: Duration,
        actions: &mut Vec<StateAction>,
    ) -> Result<(), StateError> {
        let resources = &mut self.resources;
        match &mut self.mode {
            Mode::Forked => {}
            Mode::Starting => self.mode = Mode::Loading(Box::new(Loader::from_disk(resources)?)),
            Mode::Maintaining(maintenance) => maintenance.advance_jobs(resources, now, actions)?,
            Mode::Loading(loader) => {
                let result = loader.advance_load(resources, self.next_generation, now, actions)?;
                if let Some((state, new_image)) = result {
                    resources.downloads.cancel_all();
                    let stored = state.certified.clone();
                    let maintenance = Maintenance::new(resources, stored, new_image, now, actions)?;
                    self.mode = Mode::Maintaining(Box::new(maintenance));
                    self.next_generation += 1;
                    actions.push(Message::Resume(state).address_to(StageId::Execution));
                } else if loader.is_forked() {
                    resources.downloads.cancel_all();
                    self.mode = Mode::Forked;
                }
            }
        }
        Ok(())
    }

    /// Makes execution give up the loaded state, if that has come wholly from peers.
    fn refetch_state(&mut self, actions: &mut Vec<StateAction>) {
        if matches!(self.mode, Mode::Maintaining(_)) && self.resources.fetched_marker.is_present() {
            self.is_refetch_due = true;
            let (generation, height) = (self.next_generation - 1, Height(0));
            actions.push(Message::Diverged { generation, height }.address_to(StageId::Execution));
            actions.push(StateAction::Event(StateEvent::Alarm {
                kind: "fork",
                text: None,
            }));
        }
    }

    fn handle_message(
        &mut self,
        message: Message,
        actions: &mut Vec<StateAction>,
    ) -> Result<(), StateError> {
        if let Message::EpochEntered = message {
            if let Mode::Maintaining(maintenance) = &mut self.mode {
                maintenance.update_peers();
            }
            self.resources.downloads.update_peers();
            self.resources.archive_downloads.update_peers();
            return Ok(());
        }
        // Otherwise only a report of damage can arrive during a load. The next read repeats it if it still holds.
        let Mode::Maintaining(maintenance) = &mut self.mode else {
            return Ok(());
        };
        match message {
            Message::WriteImage(image) => maintenance.add_image(image),
            Message::Matched(_) if self.is_refetch_due => {}
            Message::Matched(state) => {
                let directory = &self.resources.context.store.directory;
                self.resources.fetched_marker.remove_marker(directory)?;
                maintenance.set_matched(state);
            }
            Message::VerdictsChanged => {}
            Message::LoadImport(request) => maintenance.start_import(&mut self.resources, request),
            Message::Damaged(file) => maintenance.add_damaged_file(file, actions),
            Message::SegmentRewritten(number) => maintenance.finish_rewrite(number, actions),
            Message::Suspend(suspension) => {
                // The load may pass the retention, which leaves gaps that the listing does not have.
                actions.push(StateAction::Archive(None));
                *self.resources.context.stored_state.write() = None;
                self.resources.damaged_files = maintenance.list_damaged_files();
                self.resources.downloads.cancel_all();
                self.resources.archive_downloads.cancel_all();
                let new_image = maintenance.take_unwritten_image();
                let loader = match std::mem::take(&mut self.is_refetch_due) {
                    true => self
                        .resources
                        .discard_fetched_state()
                        .map(|()| Loader::default())?,
                    false => {
                        Loader::from_suspension(&self.resources.context, suspension, new_image)
                    }
                };
                self.mode = Mode::Loading(Box::new(loader));
            }
            _ => unreachable!("the message is not for the recovery stage"),
        }
        Ok(())
    }

    /// Publishes the verdicts on details before the actions from `action_index` on, so that no status has
    /// a segment that has arrived without the news that its details have not.
    fn publish_details(&mut self, action_index: usize, actions: &mut Vec<StateAction>) {
        let status = match self.mode {
            Mode::Maintaining(_) => self
                .resources
                .context
                .store
                .verdicts
                .lock()
                .build_details_status(),
            _ => None,
        };
        if self.published_details != status {
            actions.insert(action_index, StateAction::Details(status.clone()));
            self.published_details = status;
        }
    }

    fn handle_response(
        &mut self,
        sender: ReplicaIndex,
        request_id: u64,
        payload: Option<Bytes>,
        now: Duration,
    ) {
        if let Mode::Loading(loader) = &mut self.mode {
            loader.unblock_downloads();
            if request_id == POLL_REQUEST_ID {
                loader.handle_checkpoint(
                    &self.resources,
                    sender,
                    payload.as_deref(),
                    self.reset_anchor,
                );
            } else if let (STORED_STATE_REQUEST_ID, Some(payload)) = (request_id, &payload) {
                loader.handle_stored_state(&self.resources.context, sender, payload);
            }
        }
        if let (Mode::Maintaining(maintenance), Some(payload)) = (&mut self.mode, &payload) {
            maintenance.handle_response(sender, request_id, payload);
        }
        let resources = &mut self.resources;
        for downloads in [&mut resources.downloads, &mut resources.archive_downloads] {
            downloads.add_response(sender, request_id, payload.clone(), now);
        }
    }
}

impl StateStage for RecoveryStage {
    fn handle_input(
        &mut self,
        input: StateInput,
        now: Now,
        actions: &mut Vec<StateAction>,
    ) -> Result<(), StateError> {
        let (now, action_index) = (now.monotonic, actions.len());
        match input {
            StateInput::Timer => self.advance_recovery(now, actions)?,
            StateInput::Command(StateCommand::Reset(anchor)) => {
                self.reset_anchor = Some(anchor);
                if let Mode::Loading(loader) = &mut self.mode {
                    loader.discard_dropped_states(&mut self.resources, anchor);
                }
                let certified = self.resources.context.store.get_certified();
                if certified.is_some_and(|state| anchor.proves_dropped(&state.checkpoint.block)) {
                    self.refetch_state(actions);
                }
            }
            StateInput::Command(StateCommand::Refetch { generation })
                if generation == self.next_generation - 1 =>
            {
                self.refetch_state(actions)
            }
            StateInput::Internal(message) => self.handle_message(*message.0, actions)?,
            StateInput::Peer {
                sender,
                message:
                    TransferMessage::Response {
                        request_id,
                        payload,
                    },
            } => self.handle_response(sender, request_id, payload, now),
            _ => {}
        }
        self.publish_details(action_index, actions);
        Ok(())
    }

    fn get_deadline(&self) -> Option<Duration> {
        let deadline = match &self.mode {
            Mode::Forked => return None,
            Mode::Starting => Duration::ZERO,
            Mode::Loading(loader) => loader.get_deadline(),
            Mode::Maintaining(maintenance) => maintenance.get_deadline(&self.resources),
        };
        let download_deadline = self.resources.downloads.get_deadline();
        Some(download_deadline.map_or(deadline, |time| time.min(deadline)))
    }
}
