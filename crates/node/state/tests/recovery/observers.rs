//! What observers can take from a voter's server.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfield_protocol::{Now, ReplicaIndex};
use heronfield_simulated_disk::SimulatedDisk;
use heronfield_state::{
    StageId, StateAction, StateConfig, StateInput, TransferMessage, TransferRequest, build_stages,
};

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
