//! What ordering sees of the state stages. The state's root is the digest of its last block.

use heronfield_pipeline::{StateCommand, StateEvent};
use heronfield_protocol::{Checkpoint, Height, StableCertificate};

pub const CHECKPOINT_BLOCK_COUNT: u64 = 4;

#[derive(Default)]
pub struct StateModel {
    generation: u64,
    height: Height,
    is_synchronizing: bool,
    /// The newest certificate, until the state has reached it.
    unmatched: Option<StableCertificate>,
    /// The certificate that survives a restart.
    stored: Option<StableCertificate>,
}

impl StateModel {
    /// Returns to the stored checkpoint, or else to `opening`.
    pub fn load_state(&mut self, opening: Checkpoint) -> StateEvent {
        let checkpoint = self
            .stored
            .as_ref()
            .map_or(opening, |stored| stored.statement);
        *self = Self {
            generation: self.generation + 1,
            height: checkpoint.block.height,
            stored: self.stored.take(),
            ..Self::default()
        };
        StateEvent::Loaded {
            generation: self.generation,
            checkpoint,
            certificate: self.stored.clone(),
        }
    }

    pub fn handle_command(&mut self, command: StateCommand) -> Vec<StateEvent> {
        let mut events = Vec::new();
        match command {
            StateCommand::Execute { generation, block } => {
                let (block, height) = (&block.block, block.block.height);
                assert_eq!(
                    (generation, height),
                    (self.generation, self.height.get_next())
                );
                self.height = height;
                events.push(StateEvent::Executed { generation, height });
                if height.0.is_multiple_of(CHECKPOINT_BLOCK_COUNT) {
                    events.push(StateEvent::CheckpointReady(Checkpoint {
                        number: height.0 / CHECKPOINT_BLOCK_COUNT,
                        block: block.get_ref(),
                        timestamp: block.timestamp,
                        state_root: block.get_digest(),
                    }));
                }
            }
            StateCommand::Stable(certificate) => self.unmatched = Some(certificate),
            StateCommand::Prefetch { .. }
            | StateCommand::Reset(_)
            | StateCommand::EnterEpoch(_)
            | StateCommand::FetchBlocks(_)
            | StateCommand::Refetch { .. } => {}
            StateCommand::Synchronize { .. } => self.is_synchronizing = true,
        }
        let is_reachable = |certificate: &mut StableCertificate| {
            (certificate.statement.block.height > self.height) == self.is_synchronizing
        };
        if let Some(certificate) = self.unmatched.take_if(is_reachable) {
            let checkpoint = self.stored.insert(certificate).statement;
            match self.is_synchronizing {
                true => events.push(self.load_state(checkpoint)),
                false => events.extend([
                    StateEvent::Matched(checkpoint),
                    StateEvent::Durable(checkpoint),
                ]),
            }
        }
        events
    }
}
