//! The memory of waiting calls. It is measured for the whole process, so this file has only one test.

use std::sync::mpsc;
use std::time::Duration;

use heronfield_client::{Client, Limits, NotSent};
use heronfield_mock_cluster::{Behavior, MockCluster};
use heronfield_protocol::{Command, Operation, OperationId, Timestamp};

const MAX_QUEUED_BYTES: usize = 16 << 20;

fn read_resident_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let field = status.lines().find_map(|line| line.strip_prefix("VmRSS:"));
    let kib_text = field.unwrap().trim().trim_end_matches(" kB");
    kib_text.parse::<usize>().unwrap() << 10
}

#[test]
fn bound_the_memory_of_unanswered_calls_with_given_ids() {
    let cluster = MockCluster::start_replicas([Behavior::AnswersUpTo(0); 7]);
    let limits = Limits {
        timeout: Duration::from_secs(600),
        max_queued_bytes: MAX_QUEUED_BYTES,
    };
    let client = Client::connect_with_limits(&cluster.config, limits).unwrap();
    let (initial_bytes, (sender, receiver)) = (read_resident_bytes(), mpsc::channel());
    let mut call_count = 0;
    let refusal = loop {
        for _ in 0..500 {
            call_count += 1;
            let (id, sender) = (OperationId::from_u128(call_count), sender.clone());
            let write = Operation::build_write(id, Timestamp::read_clock(), Command::CancelId);
            client.submit_operations(&[write], move |results| _ = sender.send(results.to_vec()));
        }
        let added_bytes = read_resident_bytes().saturating_sub(initial_bytes);
        assert!(
            added_bytes < 4 * MAX_QUEUED_BYTES,
            "call_count={call_count} added_bytes={added_bytes}"
        );
        if let Ok(results) = receiver.try_recv() {
            break results;
        }
    };
    let max_queued_bytes = MAX_QUEUED_BYTES;
    assert_eq!(
        refusal,
        [Err(NotSent::QueueFull { max_queued_bytes }.into())]
    );
    assert!(call_count > 16_000, "call_count={call_count}");
}
