//! Makes the steps of the id index before their segments expire.
//!
//! It only saves time: execution makes each step that it needs and does not find.

use std::sync::Arc;
use std::time::Duration;

use heronfield_protocol::Now;
use heronfield_state_files::StateStore;
use heronfield_state_files::ids::BuildError;

use crate::internal::Message;
use crate::{StageId, StateAction, StateError, StateInput, StateStage};

/// The time until a step is repeated, after one of its files was unreadable.
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// See the module documentation.
pub struct IdsStage {
    store: Arc<StateStore>,
    /// The `end_segment` to reach.
    end_segment: u64,
    next_step_at: Option<Duration>,
}

impl IdsStage {
    pub fn new(store: Arc<StateStore>) -> Self {
        Self {
            store,
            end_segment: 0,
            next_step_at: None,
        }
    }
}

impl StateStage for IdsStage {
    fn handle_input(
        &mut self,
        input: StateInput,
        now: Now,
        actions: &mut Vec<StateAction>,
    ) -> Result<(), StateError> {
        match input {
            StateInput::Internal(message) => {
                let Message::IndexIds { end_segment } = *message.0 else {
                    unreachable!("the message is not for the ids stage")
                };
                self.end_segment = end_segment;
                self.next_step_at.get_or_insert(Duration::ZERO);
            }
            StateInput::Timer if self.next_step_at.is_some_and(|time| time <= now.monotonic) => {
                self.next_step_at = match self
                    .store
                    .ids
                    .make_step(&self.store.history, self.end_segment)
                {
                    Ok(has_stepped) => has_stepped.then_some(Duration::ZERO),
                    // The request is from before a load of an earlier state.
                    Err(BuildError::MissingSegment(_)) => None,
                    Err(BuildError::Damaged(file)) => {
                        actions.push(Message::Damaged(file).address_to(StageId::Recovery));
                        Some(now.monotonic + RETRY_DELAY)
                    }
                    Err(BuildError::Unavailable(_)) => Some(now.monotonic + RETRY_DELAY),
                    Err(BuildError::Io(error)) => return Err(error.into()),
                };
            }
            _ => {}
        }
        Ok(())
    }

    fn get_deadline(&self) -> Option<Duration> {
        self.next_step_at
    }
}
