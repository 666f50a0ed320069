//! Separates the blocks that a view reset has kept from those that it has dropped.
//!
//! The certificates of dropped blocks stay valid. Every certified block of a reset extends all that the
//! reset has kept, so an earlier block that is not its ancestor is dropped.
//!
//! | From before the reset | After it |
//! |---|---|
//! | Votes | They are neither repeated nor counted |
//! | A peer's certificate | It is adopted only if the WAL or fetched headers show that the reset kept its block |
//! | A certificate in the WAL, or a peer's state | It is ignored if it is provably dropped |
//! | The committed chain of a replica that did not approve | It is discarded, unless it is complete and not provably dropped |

use std::collections::BTreeMap;

use hashbrown::HashMap;
use heronfield_protocol::{BlockRef, Digest, Height};

use super::{Agreement, Context, Event};
use crate::FullBlock;
use crate::block_store::{BlockStore, get_key, get_parent_key};

/// A certified block of the current reset, and those of its ancestors that the WAL or a fetched header has named.
#[derive(Debug)]
pub(super) struct ResetChain {
    anchor: BlockRef,
    ancestors: BTreeMap<Height, Digest>,
}

impl Agreement {
    /// Returns the first certified block of the current view reset that this process has known.
    pub(crate) fn get_reset_anchor(&self) -> Option<BlockRef> {
        Some(self.reset_chain.as_ref()?.anchor)
    }

    /// Returns whether a view reset has provably dropped `block`.
    pub(crate) fn is_dropped(&self, block: &BlockRef, store: &BlockStore) -> bool {
        store.get_commit_target().proves_dropped(block)
            || self.reset_chain.as_ref().is_some_and(|chain| {
                let ancestor = chain.ancestors.get(&block.height);
                chain.anchor.proves_dropped(block)
                    || self.precedes_reset(block)
                        && ancestor.is_some_and(|digest| *digest != block.digest)
            })
    }

    /// Returns whether `block` precedes the current reset, and nothing proves that the reset kept it.
    pub(super) fn may_be_dropped(&self, block: &BlockRef) -> bool {
        let chain = self.reset_chain.as_ref();
        self.precedes_reset(block)
            && chain.and_then(|chain| chain.ancestors.get(&block.height)) != Some(&block.digest)
    }

    /// Derives the [`ResetChain`] from the view proof and `logged_blocks`.
    pub(crate) fn derive_reset_chain(&mut self, logged_blocks: &HashMap<Digest, FullBlock>) {
        let proof = self.get_record().get_view_proof();
        let anchor = proof
            .map(|proof| proof.high_certificate.statement.0)
            .filter(|anchor| anchor.view.get_reset_number() > 0);
        self.reset_chain = anchor.map(|anchor| {
            let find_parent = |digest| Some(get_parent_key(&logged_blocks.get(&digest)?.block));
            let ancestors =
                std::iter::successors(find_parent(anchor.digest), |key| find_parent(key.1));
            ResetChain {
                anchor,
                ancestors: ancestors.collect(),
            }
        });
    }

    /// Adds the ancestors that the headers in the tree name. A replica that has not applied the reset has
    /// no other proof that its peers' certificates were kept, and a later one may need its vote.
    pub(super) fn extend_reset_chain(&mut self, context: &mut Context<'_>) {
        let Some(chain) = &mut self.reset_chain else {
            return;
        };
        let mut key = chain
            .ancestors
            .first_key_value()
            .map_or(get_key(&chain.anchor), |(&height, &digest)| {
                (height, digest)
            });
        while let Some(node) = context.store.get_node(&key) {
            key = get_parent_key(&node.block);
            chain.ancestors.insert(key.0, key.1);
        }
    }

    /// Forgets what the reset of the current view may have dropped. This replica has not applied that
    /// reset, so it has to find the chain again from the reset's headers or later certificates.
    pub(super) fn enter_reset(&mut self, context: &mut Context<'_>) {
        self.derive_reset_chain(&HashMap::new());
        self.commits.clear_quorums();
        self.fast_votes.clear_quorums();
        self.checkpoints.votes.clear_quorums();
        let tip = context.store.get_tip();
        if context.store.get_commit_target() == tip && !self.is_dropped(&tip, context.store) {
            return;
        }
        let height = context.store.get_commit_target().height;
        tracing::warn!(%height, "discarding the chain from before a view reset");
        (self.commit_certificate, self.fast_certificate) = (None, None);
        self.checkpoints.clear_stable_certificate();
        context.store.discard_chain(&self.epoch);
        self.events.push(Event::ChainDiscarded);
    }
}
