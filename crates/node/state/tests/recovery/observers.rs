//! What observers can take from a voter's server, and whom they ask.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use heronfield_pipeline::{StateCommand, StateEvent};
use heronfield_protocol::{
    Block, BlockHeader, Checkpoint, Digest, Height, Now, ReplicaIndex, Request, Seal, StateSummary,
    Timestamp, encode_value,
};
use heronfield_simulated_disk::SimulatedDisk;
use heronfield_state::{
    StageId, StateAction, StateConfig, StateInput, TransferMessage, TransferRequest, build_stages,
};
use heronfield_state_files::certified::ClaimedState;

use crate::cluster::certify_checkpoint;
use crate::workload::{STATE_PATH, build_parameters, write_opening_state};

/// Floods a server from `senders` for one second, in which each answer takes `answer_time`. Returns the answers to each.
fn count_answers(senders: &[u16], answer_time: Duration) -> Vec<usize> {
    let disk = SimulatedDisk::new(0);
    let genesis = write_opening_state(&disk, 4, build_parameters(), 0);
    let config = StateConfig::new(ReplicaIndex(0), STATE_PATH.into(), None, [0; 32]);
    let mut stages = build_stages(
        config,
        &genesis,
        &genesis.build_committee(),
        disk.mount_file_system(),
    );
    let (server, mut now) = (&mut stages[StageId::Server as usize], Now::default());
    let mut counts = BTreeMap::new();
    while now.monotonic < Duration::from_secs(1) {
        let requests = senders.iter().map(|&sender| StateInput::Peer {
            sender: ReplicaIndex(sender),
            message: TransferMessage::Request {
                request_id: 1,
                request: TransferRequest::Checkpoint,
            },
        });
        let mut actions = Vec::new();
        for input in requests.chain([StateInput::Timer]) {
            server.handle_input(input, now, &mut actions).unwrap();
        }
        now.monotonic += Duration::from_micros(10);
        if let Some(StateAction::Peer { receiver, .. }) = actions.pop() {
            *counts.entry(receiver.0).or_default() += 1;
            now.monotonic += answer_time;
        }
    }
    Vec::from_iter(
        senders
            .iter()
            .map(|sender| counts.get(sender).copied().unwrap_or(0)),
    )
}

#[test]
fn give_all_observers_one_budget_and_take_none_of_a_voters() {
    // The smallest answer is charged 16 KiB, of 200 MB/s for voters and 16 MB/s for observers.
    let counts = count_answers(&[1, 100, 101], Duration::ZERO);
    assert!(
        counts[0] > 12_000 && counts[1..].iter().all(|count| (450..520).contains(count)),
        "counts={counts:?}"
    );
}

#[test]
fn spend_at_most_a_quarter_of_the_time_on_slow_answers_to_observers() {
    assert_eq!(count_answers(&[100], Duration::from_millis(10)), [25]);
}

/// Returns how long an observer of seven voters takes to fetch three blocks after it has got their certificate, its
/// number of requests, and the age that it then gives the certificate. An answer has one block. The first `hung_count`
/// voters that it asks for blocks never send them. It pauses for `pause_duration` while the certificate is in transit.
fn fetch_blocks(
    is_sealed: bool,
    hung_count: usize,
    pause_duration: Duration,
) -> (Duration, usize, Duration) {
    fetch_blocks_over_link(is_sealed, hung_count, pause_duration, 3, Duration::ZERO)
}

/// Like `fetch_blocks`, for `block_count` blocks, each of which occupies the observer's link for `transfer_time`.
/// Voters hang only during the last three.
fn fetch_blocks_over_link(
    is_sealed: bool,
    hung_count: usize,
    pause_duration: Duration,
    block_count: u64,
    transfer_time: Duration,
) -> (Duration, usize, Duration) {
    const STEP: Duration = Duration::from_millis(10);
    let disk = SimulatedDisk::new(0);
    let genesis = write_opening_state(&disk, 7, build_parameters(), 0);
    let committee = genesis.build_committee();
    let config = StateConfig::new(ReplicaIndex(100), STATE_PATH.into(), None, [0; 32]);
    let mut stages = build_stages(config, &genesis, &committee, disk.mount_file_system());
    let mut parent_digest = committee.get_start_block().digest;
    let blocks = Vec::from_iter((1..=block_count).map(|height| {
        let block = Block::new(BlockHeader {
            rules: committee.get_rules_version(),
            height: Height(height),
            parent_digest,
            ..BlockHeader::default()
        });
        parent_digest = block.get_digest();
        (block, Vec::<Request>::new())
    }));
    let (block, timestamp) = (blocks.last().unwrap().0.get_ref(), Timestamp(0));
    let seal = Seal {
        block,
        timestamp,
        calendar_time: timestamp,
        proposal_digest: Digest::default(),
    };
    let summary = StateSummary {
        seal: is_sealed.then_some(seal),
        ..StateSummary::default()
    };
    let checkpoint = Checkpoint {
        number: 1,
        block,
        timestamp,
        state_root: summary.compute_root(),
    };
    let certificate = Some(certify_checkpoint(&committee, checkpoint));
    let state = encode_value(&ClaimedState {
        certificate,
        summary,
    });
    let base = Checkpoint {
        number: 0,
        block: committee.get_start_block(),
        ..checkpoint
    };

    let (follower, mut now) = (&mut stages[StageId::Follower as usize], Now::default());
    let (mut inputs, mut hung_voters, mut request_count) = (Vec::new(), Vec::new(), 0);
    let mut link_queue = VecDeque::<(Duration, StateInput)>::new();
    // Every voter has answered a poll by then.
    let start_time = Duration::from_secs(1);
    loop {
        assert!(now.monotonic < 10 * start_time + pause_duration);
        if now.monotonic == start_time {
            inputs.insert(0, StateInput::Command(StateCommand::FetchBlocks(base)));
        }
        while let Some((_, input)) = link_queue.pop_front_if(|(time, _)| *time <= now.monotonic) {
            inputs.push(input);
        }
        let mut actions = Vec::new();
        for input in inputs.drain(..).chain([StateInput::Timer]) {
            follower.handle_input(input, now, &mut actions).unwrap();
        }
        for action in actions {
            let (sender, request_id, request) = match action {
                StateAction::Peer {
                    receiver,
                    message:
                        TransferMessage::Request {
                            request_id,
                            request,
                        },
                } => (receiver, request_id, request),
                StateAction::Event(StateEvent::Fetched { result, .. }) => {
                    let run = &result.unwrap()[0];
                    assert_eq!(run.blocks.len(), blocks.len());
                    let age = now.monotonic - run.discovered_at;
                    return (now.monotonic - start_time, request_count, age);
                }
                action => panic!("action={action:?}"),
            };
            let mut payload = state.clone();
            if let TransferRequest::Blocks { height, .. } = request {
                request_count += 1;
                if hung_voters.len() < hung_count && height <= Height(3) {
                    hung_voters.push(sender);
                }
                if hung_voters.contains(&sender) {
                    continue;
                }
                payload = encode_value(&vec![&blocks[height.0 as usize - 1]]);
            }
            let message = TransferMessage::Response {
                request_id,
                payload: Some(payload.into()),
            };
            let input = StateInput::Peer { sender, message };
            if matches!(request, TransferRequest::Blocks { .. }) {
                let idle_at = link_queue.back().map_or(now.monotonic, |(time, _)| *time);
                link_queue.push_back((idle_at + transfer_time, input));
            } else {
                inputs.push(input);
            }
        }
        if now.monotonic == start_time {
            now.monotonic += pause_duration;
        }
        now.monotonic += STEP;
    }
}

#[test]
fn fetch_the_last_blocks_of_an_epoch_without_waiting_for_hung_voters() {
    let durations = [0, 1, 2].map(|hung_count| fetch_blocks(true, hung_count, Duration::ZERO).0);
    assert_eq!(durations, [fetch_blocks(false, 0, Duration::ZERO).0; 3]);
}

#[test]
fn stop_duplicating_requests_on_a_congested_link() {
    const BLOCK_COUNT: u64 = 12;
    let transfer_time = Duration::from_millis(200);
    let (_, request_count, _) =
        fetch_blocks_over_link(true, 0, Duration::ZERO, BLOCK_COUNT, transfer_time);
    // Only the requests before the third slow answer have duplicates.
    assert!(
        request_count as u64 <= BLOCK_COUNT + 4,
        "request_count={request_count}"
    );
}

/// Known issue: without duplicates, a request to a hung voter costs its timeout.
#[test]
#[should_panic(expected = "the observer has waited for a hung voter")]
fn fetch_the_last_blocks_on_a_congested_link_without_waiting_for_a_hung_voter() {
    let transfer_time = Duration::from_millis(200);
    let durations = [0, 1].map(|hung_count| {
        fetch_blocks_over_link(true, hung_count, Duration::ZERO, 12, transfer_time).0
    });
    assert!(
        durations[1] < durations[0] + Duration::from_secs(1),
        "the observer has waited for a hung voter: durations={durations:?}"
    );
}

#[test]
fn ask_one_voter_for_each_block_within_an_epoch() {
    assert_eq!(fetch_blocks(false, 0, Duration::ZERO).1, 3);
}

/// The age decides whether the observer is ready.
#[test]
fn count_a_pause_toward_the_age_of_a_queued_certificate() {
    for pause_duration in [Duration::ZERO, Duration::from_secs(15)] {
        let age = fetch_blocks(false, 0, pause_duration).2;
        let expected_ages = pause_duration..pause_duration + Duration::from_millis(500);
        assert!(expected_ages.contains(&age), "age={age:?}");
    }
}
