//! A faulty peer cannot slow a catch-up by sending correct headers a few at a time.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use heronfield_consensus_stage::OrderingInput;
use heronfield_protocol::{Block, Digest, PeerMessage, ReplicaIndex};

use crate::cluster::{Cluster, REPLICA_COUNT};
use crate::{ALL, SECOND, get_follower, list_all_except};

#[derive(Default)]
struct Traffic {
    is_partitioned: bool,
    blocks: BTreeMap<Digest, Block>,
    /// The server and the digest of each new `GetBlocks`.
    fetches: Vec<(usize, Digest)>,
}

/// Partitions a follower for about 40 blocks, and returns the time that it then takes to catch up.
///
/// The faulty peer answers its own fetches late, with one header per candidate server so that the
/// rotation selects it again. With `is_unsolicited` it also answers the others' fetches first.
fn measure_catch_up(faulty_index: usize, is_unsolicited: bool) -> Duration {
    let mut cluster = Cluster::start_replicas();
    let lagging = get_follower(&cluster, 1);
    let faulty = list_all_except(lagging)[faulty_index];
    let traffic = Rc::new(RefCell::new(Traffic::default()));
    let shared = Rc::clone(&traffic);
    cluster.set_link_filter(move |sender, receiver, message| {
        let mut traffic = shared.borrow_mut();
        match message {
            PeerMessage::Proposal(proposal) => {
                let block = proposal.block.clone();
                traffic.blocks.insert(block.get_digest(), block);
            }
            PeerMessage::GetBlocks { digest, .. } => traffic.fetches.push((receiver, *digest)),
            PeerMessage::Blocks { .. } if sender == faulty => return None,
            _ => {}
        }
        (receiver != lagging || !traffic.is_partitioned).then_some(Duration::ZERO)
    });
    traffic.borrow_mut().is_partitioned = true;
    for _ in 0..40 {
        cluster.submit_request(1, &ALL);
        cluster.run_for(Duration::from_millis(10));
    }
    cluster.run_for(SECOND / 10);
    traffic.borrow_mut().is_partitioned = false;

    let (started_at, height) = (cluster.time, cluster.get_status(faulty).height);
    while cluster.get_status(lagging).height < height && cluster.time < started_at + 5 * SECOND {
        cluster.run_for(Duration::from_millis(1));
        let Traffic {
            blocks, fetches, ..
        } = &mut *traffic.borrow_mut();
        for (server, digest) in fetches.drain(..) {
            let (block_count, delay_ms) = match (server == faulty, is_unsolicited) {
                (true, _) => (REPLICA_COUNT - 1, 90),
                (false, true) => (1, 15),
                (false, false) => continue,
            };
            let chain = std::iter::successors(blocks.get(&digest), |block| {
                blocks.get(&block.parent_digest)
            });
            let blocks = chain.take(block_count).cloned().collect();
            let input = OrderingInput::Peer {
                sender: ReplicaIndex(faulty as u16),
                message: PeerMessage::Blocks { digest, blocks },
            };
            cluster.schedule_input(Duration::from_millis(delay_ms), lagging, input);
        }
    }
    cluster.time - started_at
}

#[track_caller]
fn assert_fast_catch_up(is_unsolicited: bool) {
    for faulty_index in 0..REPLICA_COUNT - 1 {
        let duration = measure_catch_up(faulty_index, is_unsolicited);
        assert!(
            duration < SECOND / 4,
            "faulty_index={faulty_index}, duration={duration:?}"
        );
    }
}

#[test]
fn avoid_server_that_sends_few_headers() {
    assert_fast_catch_up(false);
}

#[test]
fn ignore_unsolicited_headers() {
    assert_fast_catch_up(true);
}
