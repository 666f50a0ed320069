//! Completes blocks from peers, and moves the tip of the block store up to the commit target.
//!
//! [`BlockSync`] reads no vote. Its caller names the blocks that agreement waits for.

mod catch_up;
mod catch_up_window;
mod fetcher;
mod fetching;
mod serving;

use std::time::Duration;

use heronfield_protocol::{Committee, Height, Now, ReplicaIndex};

use self::catch_up::CatchUpState;
use self::fetcher::Fetcher;
pub(crate) use self::fetching::VotingNeeds;
pub(crate) use self::serving::{serve_blocks, serve_bodies, serve_reported_block};
use crate::block_store::{BlockStore, BodySource};
use crate::peers::Peers;
use crate::role::Role;
use crate::verification::VerificationQueue;
use crate::{FullBlock, Outbox};

/// What [`BlockSync`] borrows for one call.
pub(crate) struct Context<'a> {
    pub(crate) role: Role,
    pub(crate) store: &'a mut BlockStore,
    pub(crate) bodies: &'a mut dyn BodySource,
    pub(crate) peers: &'a mut Peers,
    pub(crate) verification: &'a mut VerificationQueue,
    pub(crate) outbox: &'a mut Outbox,
    pub(crate) now: Now,
}

/// The fetches in progress, and the progress of the tip.
#[derive(Debug)]
pub(crate) struct BlockSync {
    index: ReplicaIndex,
    committee: Committee,
    fetcher: Fetcher,
    catch_up: CatchUpState,
    /// Since when [`BlockStore::is_behind`] has held, in any [`CatchUpState`].
    behind_since: Option<Duration>,
    /// The height at which certificates contradict the committed chain. It takes over f faults.
    fork_height: Option<Height>,
}

impl BlockSync {
    pub(crate) fn new(index: ReplicaIndex, committee: Committee) -> Self {
        Self {
            index,
            committee,
            fetcher: Fetcher::default(),
            catch_up: CatchUpState::Advancing,
            behind_since: None,
            fork_height: None,
        }
    }

    /// Moves the tip to the next block and returns that, if it is committed and complete.
    pub(crate) fn commit_next_block(&mut self, context: &mut Context<'_>) -> Option<FullBlock> {
        let tip = context.store.get_tip();
        let key = context.store.get_tree().list_decided(1).next()?;
        let node = context.store.get_node_mut(&key)?;
        if !node.block.is_child_of(&tip) {
            self.fork_height = Some(key.0);
            return None;
        }
        let full = node.complete_from_pool(context.bodies)?.clone();
        let is_logged = node.is_logged;
        self.fetcher.window.record_sizes(&full.requests);
        self.catch_up.record_progress();
        context.store.commit_block(full.clone(), is_logged);
        Some(full)
    }

    pub(crate) fn find_fork_alarm(&self) -> Option<(String, String)> {
        let height = self.fork_height?;
        let text = format!("certificates conflict at height {height}: over f replicas are faulty");
        Some(("fork".to_owned(), text))
    }
}
