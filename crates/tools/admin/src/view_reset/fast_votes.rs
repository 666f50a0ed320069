//! The fast votes above the highest certified block, which may have committed further blocks.

use heronfield_protocol::{BlockRef, Committee};

use super::Report;

/// The blocks above the certified one that each intact record has a fast vote for.
pub(crate) struct FastVotes {
    certified: BlockRef,
    fault_limit: usize,
    follower_chains: Vec<Vec<BlockRef>>,
    /// It supports no block, because two branches prove the leader faulty.
    leader_chain: Vec<BlockRef>,
}

impl FastVotes {
    pub fn collect_chains(committee: &Committee, reports: &[Report], certified: BlockRef) -> Self {
        let (mut follower_chains, mut leader_chain) = (Vec::new(), Vec::new());
        for report in reports.iter().filter(|report| report.is_record_intact) {
            let chain = report
                .fast_chain
                .list_descendants(report.high_certificate.statement.0, certified);
            match report.index == committee.get_leader(certified.view) {
                true => leader_chain = chain,
                false => follower_chains.push(chain),
            }
        }
        Self {
            certified,
            fault_limit: committee.get_fault_limit(),
            follower_chains,
            leader_chain,
        }
    }

    /// Moves from `block` to its most supported child, for as long as `can_keep` holds for that child and
    /// its number of supporters. Returns the last block.
    pub fn follow_branch(
        &self,
        mut block: BlockRef,
        can_keep: impl Fn(&BlockRef, usize) -> bool,
    ) -> BlockRef {
        loop {
            let index = block.height.count_since(self.certified.height) as usize;
            let children = self
                .list_chains()
                .filter(|chain| block == self.certified || chain.contains(&block))
                .filter_map(|chain| chain.get(index));
            match children.max_by_key(|child| (self.count_supporters(child), child.digest)) {
                Some(child) if can_keep(child, self.count_supporters(child)) => block = *child,
                _ => return block,
            }
        }
    }

    /// Returns the blocks with a fast vote, except those that too many followers deny. Faulty ones and one
    /// honest one may deny a committed block. After a fork, the leader is one of the f faulty replicas.
    pub fn list_possible_commits(&self) -> impl Iterator<Item = &BlockRef> {
        let longest = self.list_chains().max_by_key(|chain| chain.len());
        let is_forked = longest
            .is_some_and(|longest| self.list_chains().any(|chain| !longest.starts_with(chain)));
        let max_denial_count = self.fault_limit + usize::from(!is_forked);
        self.list_chains().flatten().filter(move |block| {
            self.follower_chains.len() - self.count_supporters(block) <= max_denial_count
        })
    }

    fn list_chains(&self) -> impl Iterator<Item = &Vec<BlockRef>> {
        self.follower_chains.iter().chain([&self.leader_chain])
    }

    fn count_supporters(&self, block: &BlockRef) -> usize {
        self.follower_chains
            .iter()
            .filter(|chain| chain.contains(block))
            .count()
    }
}

#[cfg(test)]
mod tests {
    use heronfield_protocol::{Digest, Height, View};

    use super::*;

    #[test]
    fn exclude_a_block_only_if_more_followers_deny_it_than_could_after_its_commit() {
        let certified = BlockRef {
            view: View(1),
            height: Height(1),
            digest: Digest::default(),
        };
        let [block, rival] = [1, 2].map(|byte| certified.derive_child(Digest([byte; 32])));
        for (denying_chain, denial_count, is_possible) in [
            (vec![], 3, true),
            (vec![], 4, false),
            (vec![rival], 2, true),
            (vec![rival], 3, false),
        ] {
            let votes = FastVotes {
                certified,
                fault_limit: 2,
                follower_chains: [vec![vec![block]], vec![denying_chain; denial_count]].concat(),
                leader_chain: vec![block],
            };
            assert_eq!(
                votes.list_possible_commits().any(|other| *other == block),
                is_possible,
                "denial_count={denial_count}"
            );
        }
    }
}
