//! Returns, recalls and ends of payments whose ids others have taken, whose senders lie, or whose records have expired.

use std::collections::BTreeMap;
use std::time::Duration;

use heronfield_client::payments::{NewNotice, Original, PaymentError, ReturnOptions};
use heronfield_client::{
    BankConfig, CallResult, Client, Limits, OutcomeUnknown, WriteId, get_result_code,
};
use heronfield_protocol::*;
use heronfield_submission::execution::update_pending_answers;
use pollster::block_on;

use crate::gateway::Gateway;
use crate::support::{OPENING_BALANCE, TestCluster, list_entries, wait_until};

const SMALL_RETENTION: &str = "--parameter segment_record_count=256 --parameter retention_bytes=50000 --parameter min_retention_us=0";
const REASON: ReasonCode = ReasonCode::NOT_SPECIFIED;

/// Runs `test` on a network with each of the rules that a client must support, and passes it banks 1 to 3.
fn run_with_both_rules(options: &str, test: impl Fn([Client; 3], u32)) {
    for version in [4, 5] {
        eprintln!("rules_version={version}");
        let cluster = TestCluster::start_cluster(&format!("--rules-version {version} {options}"));
        let clients = [1, 2, 3].map(|bank_id| cluster.connect_bank(bank_id));
        test(clients, version);
    }
}

fn build_transfer(debit_account: u64, credit_account: u64, amount: i64) -> Transfer<'static> {
    Transfer {
        debit_account: AccountId(debit_account),
        credit_account: AccountId(credit_account),
        amount: Amount(amount),
        currency: None,
        reference: Reference::default(),
    }
}

fn build_write(command: Command<'static>) -> (OperationId, Operation<'static>) {
    let write_id = WriteId::generate_unique();
    (write_id.id, write_id.build_write(command))
}

fn execute_writes(client: &Client, writes: &[Operation<'_>]) -> Vec<ResultCode> {
    let answers = block_on(client.execute_batch(writes));
    answers
        .iter()
        .map(|answer| get_result_code(answer).unwrap())
        .collect()
}

/// Executes `command` of the paying bank, and returns its payment.
fn send_payment(payer: &Client, command: Command<'static>) -> Payment {
    let (id, write) = build_write(command);
    execute_writes(payer, &[write]);
    block_on(payer.get_payment(PaymentKey {
        debit_bank_id: payer.get_bank_id(),
        id,
    }))
    .unwrap()
}

fn send_transfer(payer: &Client) -> Payment {
    send_payment(payer, Command::Transfer(build_transfer(1, 2, 100)))
}

/// Builds a return as the SDK of release 0.4 or a faulty bank sends it.
fn build_return(
    original: PaymentRef,
    attempt: u32,
    debit_account: u64,
    amount: i64,
) -> Operation<'static> {
    let transfer = build_transfer(debit_account, original.key.debit_bank_id.0.into(), amount);
    let command = Command::ReturnPayment(Box::new(PaymentReturn {
        transfer,
        original,
        attempt,
        reason: REASON,
    }));
    Operation::build_write(
        original.derive_return_id(attempt),
        Timestamp::read_clock(),
        command,
    )
}

fn build_queueing(amount: i64) -> Command<'static> {
    Command::QueueTransfer(Box::new(QueuedTransfer {
        transfer: build_transfer(1, 2, amount),
        is_urgent: false,
        not_before: None,
        expires_at: Timestamp(Timestamp::read_clock().0 + 3_600_000_000),
    }))
}

fn read_range(client: &Client) -> HistoryRange {
    block_on(client.find_range(None, None, None)).unwrap()
}

/// Executes `commands` in requests so small that no retention makes their dates `too_old`. Returns their ids and answers.
fn execute_commands(
    client: &Client,
    commands: &[Command<'static>],
) -> (Vec<OperationId>, Vec<CallResult>) {
    let execute_chunk = |chunk: &[Command<'static>]| {
        let (ids, writes): (Vec<_>, Vec<_>) = chunk.iter().cloned().map(build_write).unzip();
        ids.into_iter().zip(block_on(client.execute_batch(&writes)))
    };
    commands.chunks(128).flat_map(execute_chunk).unzip()
}

/// Adds `count` records to the feed of bank 1.
fn send_filler(payer: &Client, count: usize) {
    execute_commands(
        payer,
        &vec![Command::Transfer(build_transfer(1, 3, 1)); count],
    );
}

fn expire_all_records(payer: &Client) {
    let record_count = read_range(payer).record_count;
    wait_until("the records have left the state", || {
        send_filler(payer, 512);
        read_range(payer).start_index >= record_count
    });
}

/// Returns the verdict on each record from `start_index` of the bank's feed that names an earlier payment.
fn read_verdicts(client: &Client, start_index: u64) -> Vec<String> {
    let page = block_on(client.read_page(None, start_index..u64::MAX, 4000)).unwrap();
    let records = Vec::from_iter(page.entries.iterate_records());
    let records = Vec::from_iter(records.iter().map(|(index, record)| (*index, record)));
    let originals: BTreeMap<_, _> = block_on(client.read_originals(&records, true)).unwrap();
    let describe_original = |original| match original {
        Original::Verified(_) => "verified".to_owned(),
        Original::Unverified(reason) => reason.split(':').next().unwrap().to_owned(),
        Original::Contradicted => "contradicted".to_owned(),
    };
    originals.into_values().map(describe_original).collect()
}

#[test]
fn return_once_although_other_writes_have_taken_the_first_ids() {
    run_with_both_rules(SMALL_RETENTION, |[payer, payee, _], version| {
        for has_expired in [false, true] {
            let original = send_transfer(&payer);
            let commands = [
                Command::Transfer(build_transfer(2, 3, 100)),
                Command::CancelId,
                Command::Tombstone,
                Command::Marker,
            ];
            let writes = Vec::from_iter((0..).zip(commands).map(|(attempt, command)| {
                let id = original.get_ref().derive_return_id(attempt);
                Operation::build_write(id, Timestamp::read_clock(), command)
            }));
            execute_writes(&payee, &writes);
            if has_expired {
                expire_all_records(&payer);
            }
            assert_eq!(block_on(payer.find_return(&original)), Ok(None));
            let outcomes = [0, 1]
                .map(|_| block_on(payee.return_payment(original.key, REASON.into())).unwrap());
            assert_eq!(
                outcomes.each_ref().map(|outcome| outcome.is_repeat),
                [false, true]
            );
            let payment = &outcomes[0].payment;
            assert!(payment.is_return_of(&original) && outcomes[1].payment == *payment);
            // Release 0.4 follows the chain to its first unused id.
            assert_eq!(payment.key.id, original.get_ref().derive_return_id(4));
            for client in [&payer, &payee] {
                assert_eq!(
                    block_on(client.find_return(&original)),
                    Ok(Some(payment.clone()))
                );
            }
            assert_eq!(
                block_on(payer.return_payment(payment.key, REASON.into())),
                Err(PaymentError::IsReturn)
            );
            if version == 5 {
                let second_return = build_return(original.get_ref(), 5, 2, 100);
                assert_eq!(
                    execute_writes(&payee, &[second_return]),
                    [ResultCode::AlreadySettled]
                );
            }
        }
    });
}

#[test]
fn return_and_look_up_in_few_requests_after_many_rejections() {
    run_with_both_rules("", |[payer, payee, _], _| {
        let original = send_transfer(&payer);
        let attempts = (0..500)
            .map(|attempt| build_return(original.get_ref(), attempt, 2, 2 * OPENING_BALANCE));
        assert_eq!(
            execute_writes(&payee, &Vec::from_iter(attempts)),
            [ResultCode::InsufficientFunds; 500]
        );
        let count_requests = || payer.get_request_count() + payee.get_request_count();
        let start_count = count_requests();
        let outcome = block_on(payee.return_payment(original.key, REASON.into())).unwrap();
        assert_eq!(
            block_on(payer.find_return(&original)),
            Ok(Some(outcome.payment))
        );
        assert!(
            block_on(payee.return_payment(original.key, REASON.into()))
                .unwrap()
                .is_repeat
        );
        let request_count = count_requests() - start_count;
        assert!(request_count < 250, "request_count={request_count}");
    });
}

#[test]
fn treat_only_the_same_message_as_a_repeat() {
    run_with_both_rules("", |[payer, payee, _], _| {
        let original = send_transfer(&payer);
        let recall = NewNotice {
            kind: NoticeKind::Recall,
            key: original.key,
            reason: REASON,
            details: None,
            message_id: None,
        };
        let notice = Notice {
            kind: recall.kind,
            original: original.get_ref(),
            credit_bank_id: BankId(2),
            reason: REASON,
        };
        execute_writes(
            &payer,
            &[Operation::build_write(
                notice.derive_id(),
                Timestamp::read_clock(),
                Command::CancelId,
            )],
        );
        let repeats = [Some("first"), Some("second"), Some("first"), None].map(|message_id| {
            let message_id = message_id.map(str::as_bytes);
            block_on(payer.send_notice(NewNotice {
                message_id,
                ..recall
            }))
            .unwrap()
            .repeat_of
            .is_some()
        });
        assert_eq!(repeats, [false, false, true, false]);
        assert_eq!(read_verdicts(&payee, 0), ["verified"; 3]);

        let options = ReturnOptions {
            amount: Some(Amount(50)),
            ..REASON.into()
        };
        let repeats = [Some("first"), Some("second"), Some("first"), None].map(|message_id| {
            let outcome =
                payee.return_found_payment(&original, options, message_id.map(str::as_bytes));
            block_on(outcome).map(|outcome| outcome.is_repeat)
        });
        assert_eq!(
            repeats,
            [
                Ok(false),
                Err(PaymentError::AlreadyReturned(Amount(50))),
                Ok(true),
                Ok(true)
            ]
        );
    });
}

/// A second call that reads the time of the first differs from it at most in its `terms_digest`. This test takes that
/// from the SDK's write for another payment.
#[test]
fn report_a_repeat_to_a_second_call_that_has_read_the_same_time() {
    run_with_both_rules("", |[payer, payee, _], _| {
        let read_last_write = |client: &Client, start_index| {
            let end_index = read_range(client).record_count;
            let page = block_on(client.read_writes(start_index..end_index, 100)).unwrap();
            let (index, record) = page.entries.iterate_records().last().unwrap();
            let recorded = record.into_recorded_write(index).unwrap();
            let command = match &recorded.write.command {
                Command::ReturnPayment(link) => Command::ReturnPayment(Box::new(PaymentReturn {
                    transfer: link.transfer.clone().into_owned(),
                    ..**link
                })),
                Command::SendNotice(notice) => Command::SendNotice(notice.clone()),
                command => panic!("command={command:?}"),
            };
            let write =
                Operation::build_write(recorded.write.id, recorded.get_created_at(), command);
            (write, recorded.write.terms_digest)
        };
        for message_id in [None, Some(&b"M-1"[..])] {
            let [first_writes, second_writes] = [(); 2].map(|()| {
                let original = send_transfer(&payer);
                let recall = NewNotice {
                    kind: NoticeKind::Recall,
                    key: original.key,
                    reason: REASON,
                    details: None,
                    message_id,
                };
                block_on(payer.send_notice(recall)).unwrap();
                block_on(payee.return_found_payment(&original, REASON.into(), message_id)).unwrap();
                [&payer, &payee].map(|client| read_last_write(client, original.record_index))
            });
            for (index, client) in [&payer, &payee].into_iter().enumerate() {
                let (write, first_digest) = &first_writes[index];
                let repeats = [first_digest, &second_writes[index].1].map(|digest| {
                    let write = write.clone().with_terms_digest(digest.clone());
                    let outcome = block_on(client.execute_operation(write)).unwrap();
                    assert_eq!(outcome.result, ResultCode::Ok);
                    matches!(outcome.detail, Detail::Repeat { .. })
                });
                assert_eq!(repeats, [false, true], "write={write:?}");
            }
        }
    });
}

#[test]
fn contradict_a_second_return_and_the_return_of_a_payment_that_has_not_settled() {
    run_with_both_rules("", |[payer, payee, other], version| {
        let settled = send_transfer(&payer).get_ref();
        let queued = send_payment(&payer, build_queueing(2 * OPENING_BALANCE)).get_ref();
        execute_writes(&other, &[build_return(settled, 0, 3, 1)]);
        for write in [
            build_return(queued, 0, 2, 1),
            build_return(settled, 1, 2, 100),
            build_return(settled, 0, 2, 100),
        ] {
            execute_writes(&payee, &[write]);
        }
        let expected = ["contradicted", "contradicted", "verified", "contradicted"];
        // Rules 5 refuse the last return.
        assert_eq!(
            read_verdicts(&payer, 0),
            expected[..if version == 4 { 4 } else { 3 }]
        );
    });
}

/// Makes every replica lose the segment `number` after it has been archived.
fn remove_segment(cluster: &mut TestCluster, payer: &Client, number: u64) {
    let list_files = |cluster: &TestCluster, index| {
        let archive = cluster.directory.get_data_directory(index).join("archive");
        let mut paths = if archive.exists() {
            list_entries(&archive)
        } else {
            Vec::new()
        };
        paths.retain(|path| {
            path.to_string_lossy()
                .contains(&format!("segment-{number:010}."))
        });
        paths
    };
    wait_until("the segment is archived", || {
        send_filler(payer, 512);
        cluster.is_segment_only_in_archives(number)
    });
    cluster.kill_replicas(0..7);
    for path in (0..7).flat_map(|index| list_files(cluster, index)) {
        std::fs::remove_file(path).unwrap();
    }
    cluster.restart_replicas(0..7);
}

#[test]
fn find_an_expired_end_without_reading_the_feed_before_it() {
    let mut cluster = TestCluster::start_cluster(SMALL_RETENTION);
    let payer = cluster.connect_bank(1);
    let key = send_payment(&payer, build_queueing(2 * OPENING_BALANCE)).key;
    send_filler(&payer, 1024);
    execute_writes(&payer, &[build_write(Command::CancelQueued(key.id)).1]);
    expire_all_records(&payer);
    remove_segment(&mut cluster, &payer, 1);
    assert_eq!(
        block_on(payer.get_payment_state(key)),
        Ok(PaymentState::Cancelled)
    );
}

#[test]
fn continue_the_scan_for_an_end_without_a_link_where_the_last_call_has_left_it() {
    let mut cluster = TestCluster::start_cluster(&format!("--rules-version 4 {SMALL_RETENTION}"));
    let payer = cluster.connect_bank(1);
    let key = send_payment(&payer, build_queueing(2 * OPENING_BALANCE)).key;
    send_filler(&payer, 1024);
    execute_writes(&payer, &[build_write(Command::CancelQueued(key.id)).1]);
    expire_all_records(&payer);
    assert_eq!(
        block_on(payer.get_payment_state(key)),
        Ok(PaymentState::Cancelled)
    );
    remove_segment(&mut cluster, &payer, 1);
    assert_eq!(
        block_on(payer.get_payment_state(key)),
        Ok(PaymentState::Cancelled)
    );
}

#[test]
fn deliver_records_whose_originals_no_archive_has() {
    let mut cluster = TestCluster::start_cluster(SMALL_RETENTION);
    let [payer, payee, other] = [1, 2, 3].map(|bank_id| cluster.connect_bank(bank_id));
    let queued = send_payment(&payer, build_queueing(2 * OPENING_BALANCE));
    remove_segment(&mut cluster, &payer, 0);
    let fresh = send_transfer(&payer);
    execute_writes(
        &payer,
        &[build_write(Command::CancelQueued(queued.key.id)).1],
    );
    execute_writes(
        &other,
        &[build_return(
            PaymentRef {
                record_index: 0,
                ..fresh.get_ref()
            },
            0,
            3,
            1,
        )],
    );
    let verdicts = read_verdicts(&payer, fresh.record_index);
    assert!(
        ["history_unavailable", "too_old"].contains(&verdicts[0].as_str()),
        "verdicts={verdicts:?}"
    );
    assert_eq!(verdicts[1], "contradicted");
    assert_eq!(read_verdicts(&payee, fresh.record_index), verdicts[..1]);
}

#[test]
fn pass_no_original_that_an_unreachable_replica_may_have() {
    let mut cluster = TestCluster::start_cluster(SMALL_RETENTION);
    let payer = cluster.connect_bank(1);
    let queued = send_payment(&payer, build_queueing(2 * OPENING_BALANCE));
    remove_segment(&mut cluster, &payer, 0);
    let start_index = send_transfer(&payer).record_index;
    execute_writes(
        &payer,
        &[build_write(Command::CancelQueued(queued.key.id)).1],
    );
    assert_eq!(read_verdicts(&payer, start_index), ["history_unavailable"]);
    cluster.kill_replicas(6..7);
    let payee = cluster.connect_bank(2);
    let page = block_on(payee.read_page(None, start_index..u64::MAX, 4000)).unwrap();
    let (index, record) = page.entries.iterate_records().last().unwrap();
    // The first read must not exhaust the sender's budget, or the second would pass the record.
    for _ in 0..2 {
        let result = block_on(payee.read_originals(&[(index, &record)], true));
        assert!(
            result.as_ref().is_err_and(|error| error.is_transient()),
            "result={result:?}"
        );
    }
    cluster.restart_replicas(6..7);
    assert_eq!(read_verdicts(&payee, start_index), ["history_unavailable"]);
}

#[test]
fn limit_the_queries_for_the_claims_of_one_sender() {
    // Each claim needs a query, of which the sender's budget allows 80 at once.
    let options =
        "--rules-version 4 --parameter segment_record_count=16 --parameter old_read_cost_us=2000";
    let cluster = TestCluster::start_cluster(options);
    let [payee, other] = [2, 3].map(|bank_id| cluster.connect_bank(bank_id));
    let config = BankConfig::load_file(cluster.directory.get_bank_config_path(1)).unwrap();
    let limits = Limits {
        timeout: Duration::from_secs(60),
        ..Limits::default()
    };
    let payer = Client::connect_with_limits(&config, limits).unwrap();
    let original = send_transfer(&payer).get_ref();
    send_filler(&payer, 16 * 200);
    let start_index = read_range(&payer).record_count;
    let flood = (0..200).map(|number| {
        build_return(
            PaymentRef {
                record_index: 16 * number + 8,
                ..original
            },
            0,
            3,
            1,
        )
    });
    execute_writes(&other, &Vec::from_iter(flood));
    block_on(payee.return_payment(original.key, REASON.into())).unwrap();
    let key = PaymentKey {
        id: OperationId::default(),
        ..original.key
    };
    execute_writes(
        &other,
        &[build_return(
            PaymentRef {
                key,
                record_index: start_index - 1,
            },
            0,
            3,
            1,
        )],
    );
    let verdicts = read_verdicts(&payer, start_index);
    assert_eq!(verdicts[200..], ["verified", "throttled"]);
}

#[test]
fn repeat_the_result_of_a_cancellation_that_has_preceded_its_transfer() {
    run_with_both_rules("", |[payer, ..], _| {
        let (id, transfer) = build_write(build_queueing(1));
        let cancellation = build_write(Command::CancelQueued(id)).1;
        let results = [cancellation.clone(), transfer, cancellation]
            .map(|write| block_on(payer.execute_operation(write)).unwrap().result);
        let unknown = ResultCode::UnknownPayment;
        assert_eq!(results, [unknown, ResultCode::Ok, unknown]);
    });
}

#[test]
fn report_how_transfers_and_holds_have_ended_after_their_ends_have_expired() {
    run_with_both_rules(SMALL_RETENTION, |[payer, ..], _| {
        let settled = send_payment(&payer, build_queueing(1));
        let hold = Hold {
            transfer: build_transfer(1, 2, 1),
            timeout_us: 3_600_000_000,
            group_digest: None,
        };
        let (hold_id, creation) = build_write(Command::CreateHold(Box::new(hold)));
        execute_writes(&payer, &[creation]);
        execute_writes(&payer, &[build_write(Command::VoidHold(hold_id)).1]);
        let (ids, mut answers) =
            execute_commands(&payer, &vec![build_queueing(2 * OPENING_BALANCE); 3000]);
        execute_commands(
            &payer,
            &Vec::from_iter(ids.iter().copied().map(Command::CancelQueued)),
        );
        expire_all_records(&payer);

        let start_count = payer.get_request_count();
        block_on(update_pending_answers(&payer, &mut answers, |index| {
            ids[index]
        }));
        assert!(
            answers
                .iter()
                .all(|answer| get_result_code(answer) == Some(ResultCode::PaymentCancelled))
        );
        let request_count = payer.get_request_count() - start_count;
        assert!(request_count < 1000, "request_count={request_count}");
        let unused_id = WriteId::generate_unique().id;
        for (command, expected) in [
            (
                Command::CancelQueued(settled.key.id),
                ResultCode::AlreadySettled,
            ),
            (
                Command::SetUrgent {
                    id: ids[0],
                    is_urgent: true,
                },
                ResultCode::PaymentCancelled,
            ),
            (Command::CancelQueued(unused_id), ResultCode::UnknownPayment),
            (Command::VoidHold(hold_id), ResultCode::TooOld),
            (Command::VoidHold(unused_id), ResultCode::UnknownHold),
        ] {
            assert_eq!(
                execute_writes(&payer, &[build_write(command.clone()).1]),
                [expected],
                "command={command:?}"
            );
        }
    });
}

#[test]
fn look_up_a_late_cancellation_or_void_with_the_result_of_its_write() {
    let cluster = TestCluster::start_cluster(SMALL_RETENTION);
    let (payer, gateway) = (
        cluster.connect_bank(1),
        Gateway::start_gateway(&cluster, 1, ""),
    );
    let settled = send_payment(&payer, build_queueing(1));
    let (hold_id, creation) = build_write(Command::CreateHold(Box::new(Hold {
        transfer: build_transfer(1, 2, 1),
        timeout_us: 3_600_000_000,
        group_digest: None,
    })));
    execute_writes(
        &payer,
        &[creation, build_write(Command::VoidHold(hold_id)).1],
    );
    expire_all_records(&payer);
    let (later_id, later_transfer) = build_write(build_queueing(1));
    let cases = [
        (Command::CancelQueued(settled.key.id), "already_settled"),
        (Command::CancelQueued(later_id), "unknown_payment"),
        (Command::VoidHold(hold_id), "too_old"),
        (Command::VoidHold(later_id), "unknown_hold"),
    ]
    .map(|(command, expected)| {
        let (id, write) = build_write(command);
        assert_eq!(execute_writes(&payer, &[write])[0].as_str(), expected);
        (id, expected)
    });
    let later_transfer = [later_transfer];
    assert_eq!(execute_writes(&payer, &later_transfer), [ResultCode::Ok]);
    for (id, expected) in cases {
        let output = cluster.run_command(&format!("lookup {id} --config bank-1/bank.toml"));
        assert_eq!(output.parse_json()["result"], expected, "{output:#?}");
        let (_, body) = gateway.get_json(&format!("/v1/transfers/{id}"));
        let result = body.get("code").unwrap_or(&body["write"]["result"]);
        assert_eq!(result, expected, "body={body}");
    }
}

/// Checks that the look-up and the repeat of each of `voids` are `unknown_hold`.
fn expect_unknown_holds(cluster: &TestCluster, voids: &[(OperationId, Operation<'_>)]) {
    let payer = cluster.connect_bank(1);
    for (id, write) in voids {
        let output = cluster.run_command(&format!("lookup {id} --config bank-1/bank.toml"));
        let result = &output.parse_json()["result"];
        assert_eq!(result, "unknown_hold", "the look-up has changed");
        let results = execute_writes(&payer, std::slice::from_ref(write));
        assert_eq!(results, [ResultCode::UnknownHold]);
    }
}

/// Voids two holds that do not exist by `execute_writes`, and returns the ids and the writes.
fn void_unknown_holds(
    execute_writes: impl Fn(&[Operation<'_>]) -> Vec<CallResult>,
) -> [(OperationId, Operation<'static>); 2] {
    [OperationId([1; 16]), WriteId::generate_unique().id].map(|hold_id| {
        let (id, write) = build_write(Command::VoidHold(hold_id));
        let answers = execute_writes(std::slice::from_ref(&write));
        assert_eq!(get_result_code(&answers[0]), Some(ResultCode::UnknownHold));
        (id, write)
    })
}

#[test]
fn keep_the_result_of_the_void_of_an_unknown_hold_after_its_record_has_expired() {
    let cluster = TestCluster::start_cluster(SMALL_RETENTION);
    let payer = cluster.connect_bank(1);
    let voids = void_unknown_holds(|writes| block_on(payer.execute_batch_verbatim(writes)));
    (0..2).for_each(|_| expire_all_records(&payer));
    expect_unknown_holds(&cluster, &voids);
}

/// The voids are in the second span of the id index, and are checked again once the first is dropped.
fn expect_void_results_after_a_dropped_span(
    rules_version: u32,
    execute_writes: impl Fn(&Client, &[Operation<'_>]) -> Vec<CallResult>,
) {
    const SPAN_RECORD_COUNT: u64 = 64 * 256;
    let cluster = TestCluster::start_cluster(&format!(
        "{SMALL_RETENTION} --rules-version {rules_version} --parameter id_retention_us=1 --parameter id_span_segment_count=64"
    ));
    let [payer, other_bank] = [1, 3].map(|bank_id| cluster.connect_bank(bank_id));
    let write_markers = || execute_commands(&other_bank, &vec![Command::Marker; 512]).0;
    let lookup = other_bank.build_lookup(write_markers()[0], Some(Timestamp(u64::MAX)));
    while read_range(&payer).record_count < SPAN_RECORD_COUNT {
        write_markers();
    }
    let voids = void_unknown_holds(|writes| execute_writes(&payer, writes));
    wait_until("the first span has left the id index", || {
        write_markers();
        let answer = block_on(other_bank.execute_operation(lookup.clone()));
        get_result_code(&answer) == Some(ResultCode::NotFound)
    });
    expect_unknown_holds(&cluster, &voids);
}

#[test]
fn keep_the_result_of_the_void_of_an_unknown_hold_after_the_id_index_has_dropped_ids() {
    for rules_version in [4, 5] {
        expect_void_results_after_a_dropped_span(rules_version, |payer, writes| {
            block_on(payer.execute_batch(writes))
        });
    }
}

#[test]
#[should_panic(expected = "the look-up has changed")]
fn keep_the_result_of_a_void_that_has_left_no_marker() {
    expect_void_results_after_a_dropped_span(5, |payer, writes| {
        block_on(payer.execute_submission(writes, None))
    });
}

/// The id of an offer can leave the id index between its repeat and the read of its state.
#[test]
fn never_deny_a_payment_whose_write_was_answered_as_pending() {
    let cluster = TestCluster::start_cluster("");
    let (payer, id) = (cluster.connect_bank(1), WriteId::generate_unique().id);
    let too_old = OutcomeUnknown::Indeterminate(ResultCode::TooOld);
    assert_eq!(
        block_on(payer.read_current_result(id, ResultCode::Offered)),
        Err(PaymentError::Call(too_old.into()))
    );
}

#[test]
fn never_deny_a_return_or_an_end_at_the_edge_of_the_id_window() {
    let options = format!(
        "{SMALL_RETENTION} --parameter id_retention_us=1 --parameter id_span_segment_count=4"
    );
    run_with_both_rules(&options, |[payer, payee, _], _| {
        let original = send_transfer(&payer);
        block_on(payee.return_payment(original.key, REASON.into())).unwrap();
        let command = build_queueing(2 * OPENING_BALANCE);
        let key = send_payment(&payer, command.clone()).key;
        execute_writes(&payer, &[build_write(Command::CancelQueued(key.id)).1]);
        // The repeat is in the next span of the id index, and so outlasts the write.
        send_filler(&payer, 700);
        let repeat = || Operation::build_write(key.id, Timestamp::read_clock(), command.clone());
        assert_eq!(execute_writes(&payer, &[repeat()]), [ResultCode::Queued]);
        send_filler(&payer, 400);
        assert_eq!(execute_writes(&payer, &[repeat()]), [ResultCode::Queued]);
        wait_until("both ids have left the window", || {
            send_filler(&payer, 256);
            let result = block_on(payer.get_payment_state(key));
            assert!(
                matches!(result, Ok(PaymentState::Cancelled) | Err(_)),
                "result={result:?}"
            );
            result == Err(PaymentError::UnknownPayment(key))
        });
        assert_eq!(
            block_on(payer.find_return(&original)),
            Err(PaymentError::Rejected(ResultCode::BeyondIdWindow))
        );
    });
}
