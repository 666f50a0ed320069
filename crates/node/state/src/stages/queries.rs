//! The stages that drive the [`QueryScheduler`] and the [`Indexer`].

use std::time::Duration;

use heronfield_protocol::Now;
use heronfield_query::{Indexer, QueryOutput, QueryScheduler};
use heronfield_state_files::directory::StateFile;

use crate::internal::Message;
use crate::replies::build_messages;
use crate::{StageId, StateAction, StateError, StateInput, StateStage};

impl StateStage for QueryScheduler {
    fn handle_input(
        &mut self,
        input: StateInput,
        now: Now,
        actions: &mut Vec<StateAction>,
    ) -> Result<(), StateError> {
        match input {
            StateInput::Timer => {
                actions.extend(self.advance_queries(now.monotonic)?.map(build_action))
            }
            StateInput::Internal(message) => match *message.0 {
                Message::Queries(view, jobs) => {
                    self.add_jobs(jobs.into_iter().map(|job| (view, job)))
                }
                Message::SetLoaded(_) => self.cancel_jobs(),
                _ => unreachable!("the message is not for the query stage"),
            },
            _ => {}
        }
        Ok(())
    }

    fn get_deadline(&self) -> Option<Duration> {
        QueryScheduler::get_deadline(self)
    }
}

fn build_action(output: QueryOutput) -> StateAction {
    match output {
        // A page names its history, but may be too late for a hint of the leader.
        QueryOutput::Reply(view, reply) => {
            StateAction::Replies(build_messages([reply], view.get_reset_view()))
        }
        QueryOutput::DamagedSegment(number) => {
            Message::Damaged(StateFile::Segment(number)).address_to(StageId::Recovery)
        }
    }
}

impl StateStage for Indexer {
    fn handle_input(
        &mut self,
        input: StateInput,
        now: Now,
        _actions: &mut Vec<StateAction>,
    ) -> Result<(), StateError> {
        match input {
            StateInput::Timer => self.advance_indexing(now.monotonic)?,
            StateInput::Internal(message) => match *message.0 {
                Message::SetLoaded(is_loaded) => self.set_loaded(is_loaded),
                _ => unreachable!("the message is not for the index stage"),
            },
            _ => {}
        }
        Ok(())
    }

    fn get_deadline(&self) -> Option<Duration> {
        Indexer::get_deadline(self)
    }
}
