//! What the runtime and the simulator drive: the stage of a voter, or that of an observer until its promotion.

use std::time::Duration;

use heronfield_consensus::ConsensusSetup;
use heronfield_protocol::{Committee, Now, ReplicaStatus};
use heronfield_safety::EpochRefusal;

use crate::{EpochStage, ObserverStage, OrderingAction, OrderingInput, RecoveredLog};

/// See the module documentation. Each method is that of [`EpochStage`].
#[derive(Debug)]
#[expect(missing_docs)]
pub enum RoleStage {
    Voter(Box<EpochStage>),
    Observer(Box<ObserverStage>),
}

#[expect(missing_docs)]
impl RoleStage {
    pub fn new(
        setup: ConsensusSetup,
        log: RecoveredLog,
        nonce: u64,
        now: Now,
    ) -> Result<Self, EpochRefusal> {
        Ok(match setup.index.is_observer() {
            true => Self::Observer(Box::new(ObserverStage::new(setup, log, nonce, now))),
            false => Self::Voter(Box::new(EpochStage::new(setup, log, nonce, now)?)),
        })
    }

    pub fn get_committee(&self) -> &Committee {
        match self {
            Self::Voter(stage) => stage.get_committee(),
            Self::Observer(stage) => stage.get_committee(),
        }
    }

    /// Returns the stage of a voter.
    pub fn get_voter(&self) -> Option<&EpochStage> {
        match self {
            Self::Voter(stage) => Some(stage),
            Self::Observer(_) => None,
        }
    }

    /// Returns whether the replica votes and answers banks, which an observer never does.
    pub fn is_ready(&self) -> bool {
        self.get_voter().is_some_and(EpochStage::is_ready)
    }

    pub fn get_deadline(&self) -> Duration {
        match self {
            Self::Voter(stage) => stage.get_deadline(),
            Self::Observer(stage) => stage.get_deadline(),
        }
    }

    pub fn get_status(&self, now: Now) -> ReplicaStatus {
        match self {
            Self::Voter(stage) => stage.get_status(now),
            Self::Observer(stage) => stage.get_status(now),
        }
    }

    pub fn handle_input(&mut self, input: OrderingInput, now: Now) {
        match self {
            Self::Voter(stage) => stage.handle_input(input, now),
            Self::Observer(stage) => stage.handle_input(input, now),
        }
    }

    pub fn flush_actions(&mut self, now: Now, actions: &mut Vec<OrderingAction>) {
        if let Self::Observer(stage) = self
            && let Some(promoted) = stage.flush_actions(now, actions)
        {
            *self = Self::Voter(Box::new(promoted));
        }
        if let Self::Voter(stage) = self {
            stage.flush_actions(now, actions);
        }
    }
}
