//! Executes SDK calls concurrently. Reads one JSON call per line and prints one JSON answer per call.
//!
//! Usage: sdk_client BANK_CONFIG TIMEOUT_SECONDS MAX_QUEUED_BYTES

use std::sync::Arc;
use std::time::{Duration, Instant};

use heronfield_client::{BankConfig, CallResult, Client, ClientError, Feed, Limits, WriteId};
use heronfield_protocol::{
    AccountId, ActivityQuery, Amount, Command, Detail, Operation, Reference, Timestamp, Transfer,
};
use serde_json::{Value, json};
use tokio::sync::Mutex;

fn parse_operation(value: &Value) -> Operation<'_> {
    let get_number = |name: &str| value[name].as_u64().expect(name);
    let parse_id = || value["id"].as_str().expect("id").parse().expect("id");
    let parse_write_id = || {
        WriteId::from_parts(parse_id(), value["created_at_us"].as_u64().map(Timestamp))
            .expect("created_at_us")
    };
    match value["kind"].as_str().expect("kind") {
        "transfer" => parse_write_id().build_write(Command::Transfer(Transfer {
            debit_account: AccountId(get_number("debit_account")),
            credit_account: AccountId(get_number("credit_account")),
            amount: Amount(get_number("amount") as i64),
            currency: None,
            reference: Reference::new(value["reference"].as_str().unwrap_or_default()).unwrap(),
        })),
        "lookup" => parse_write_id().build_lookup(),
        "get_account" => Operation::GetAccount(AccountId(get_number("account"))),
        "require_write" => Operation::RequireWrite {
            id: parse_id(),
            dependent_count: get_number("dependent_count") as u32,
        },
        "find_range" => Operation::Query(ActivityQuery::FindRange {
            account_id: None,
            from: None,
            to: None,
        }),
        kind => panic!("unknown kind={kind}"),
    }
}

fn format_result(result: &CallResult) -> Value {
    match result {
        Ok(outcome) => {
            let balance = match &outcome.detail {
                Detail::Account(account) => Some(account.balance.0),
                _ => None,
            };
            json!({"result": outcome.result.as_str(), "sequence": outcome.sequence, "balance": balance})
        }
        Err(error) => json!({
            "error": if matches!(error, ClientError::NotSent(_)) { "not_sent" } else { "outcome_unknown" },
            "result": error.get_result_code().map(|result| result.as_str()),
            "message": error.to_string(),
        }),
    }
}

async fn execute_call(client: &Client, feed: &Mutex<Option<Feed>>, call: &Value) -> Value {
    let values = call["operations"].as_array().into_iter().flatten();
    let operations = Vec::from_iter(values.map(parse_operation));
    let results = match call["method"].as_str().expect("method") {
        "execute_operation" | "indexed_execute_operation" => {
            vec![client.execute_operation(operations[0].clone()).await]
        }
        "execute_batch" => client.execute_batch(&operations).await,
        "submit_operations" => {
            let (sender, receiver) = tokio::sync::oneshot::channel();
            client.submit_operations(&operations, |results| drop(sender.send(results.to_vec())));
            receiver.await.unwrap()
        }
        "execute_in_order" | "indexed_execute_in_order" => {
            client.execute_in_order(&operations, |_| {}).await
        }
        "open_feed" => {
            *feed.lock().await = Some(client.open_feed(call["cursor"].as_u64()));
            Vec::new()
        }
        "read_feed_page" => {
            return match feed.lock().await.as_mut().unwrap().read_page().await {
                Ok(page) => {
                    let movements = page.entries.iterate_records();
                    let ids = movements
                        .filter_map(|(_, record)| Some(record.get_movement()?.id.to_string()));
                    json!({"start_index": page.start_index, "end_index": page.end_index, "ids": Vec::from_iter(ids)})
                }
                Err(error) => json!({"error": error.to_string()}),
            };
        }
        method => panic!("unknown method={method}"),
    };
    results.iter().map(format_result).collect()
}

fn main() {
    let arguments = Vec::from_iter(std::env::args());
    let limits = Limits {
        timeout: arguments[2]
            .parse()
            .map_or(Duration::MAX, Duration::from_secs_f64),
        max_queued_bytes: arguments[3].parse().expect("MAX_QUEUED_BYTES"),
    };
    let config = BankConfig::load_file(&arguments[1]).unwrap();
    let client = Client::connect_with_limits(&config, limits).unwrap();
    let feed = Arc::new(Mutex::new(None));
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(2).enable_time().build().unwrap();
    for line in std::io::stdin().lines() {
        let call: Value = serde_json::from_str(&line.unwrap()).unwrap();
        let (client, feed) = (client.clone(), feed.clone());
        runtime.spawn(async move {
            let started_at = Instant::now();
            let results = execute_call(&client, &feed, &call).await;
            let seconds = started_at.elapsed().as_secs_f64();
            println!(
                "{}",
                json!({"tag": call["tag"], "seconds": seconds, "results": results})
            );
        });
    }
}
