//! Which replica sends which reply.

use heronfield_pipeline::StateCommand;
use heronfield_protocol::*;
use heronfield_state::{FeedStage, StateAction, route_command};

use crate::cluster::Cluster;

/// Executes a block of transfers and a subscription as `replier`, and returns the replies that it sends.
fn execute_as_replica(
    cluster: &mut Cluster,
    feed_stage: &mut FeedStage,
    replier: Option<u16>,
) -> Vec<Reply> {
    cluster
        .chain
        .append_block_with(Some(ActivityQuery::Subscribe {
            interval_us: 0,
            duration_us: 1_000_000,
            standby_replicas: ReplicaMask::default(),
        }));
    let mut block = cluster.chain.blocks.last().unwrap().clone();
    block.replier = replier.map(ReplicaIndex);
    let (replica, mut actions) = (&mut cluster.replicas[0], Vec::new());
    let (generation, _) = replica.feed.unwrap();
    replica.queue_input(route_command(StateCommand::Execute { generation, block }));
    replica.run_stages(cluster.now, &mut actions);
    let messages = actions.into_iter().flat_map(|action| match action {
        StateAction::Replies(messages) => messages,
        StateAction::Publish(input) => feed_stage.publish_block(input),
        _ => Vec::new(),
    });
    Vec::from_iter(messages.map(|addressed| match addressed.message {
        BankMessage::Reply(reply) => reply,
        message => panic!("expected a reply: {message:?}"),
    }))
}

#[test]
fn send_pages_of_earlier_subscriptions_beside_the_replies_that_a_route_names() {
    // Each pair is the index of a block, and that of the answered request in it.
    for (replier, expected) in [
        (Some(0), &[(1, 0), (0, 1), (1, 1)][..]),
        (Some(1), &[(0, 1), (1, 1)]),
        (None, &[]),
    ] {
        let (mut cluster, mut feed_stage) = (Cluster::start_replicas(4), FeedStage::new([0; 16]));
        cluster.has_load = false;
        cluster.run_until(|cluster| cluster.replicas[0].feed.is_some());
        cluster.chain.view = View(5);
        cluster.chain.route = Route::build_direct([ReplicaIndex(0)], 0);
        execute_as_replica(&mut cluster, &mut feed_stage, replier);
        let replies = execute_as_replica(&mut cluster, &mut feed_stage, replier);
        let expected = expected
            .iter()
            .map(|&(block_index, request_index): &(usize, usize)| {
                let request = &cluster.chain.blocks[block_index].requests[request_index];
                (request.get_digest(), View(5))
            });
        assert_eq!(
            Vec::from_iter(
                replies
                    .iter()
                    .map(|reply| (reply.request_digest, reply.view))
            ),
            Vec::from_iter(expected),
            "replier={replier:?}"
        );
    }
}
