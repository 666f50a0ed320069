//! Times each feature through the SDK, for `benchmarks/features`.
//!
//! `features BANK_TOML LARGE_ACCOUNT` acts as bank 1 of a test network with four banks.
//! `LARGE_ACCOUNT` is one of its accounts with a long statement.

use std::error::Error;
use std::time::Instant;

use futures_util::future::try_join_all;
use heronfield_client::{BankConfig, Client, WriteId};
use heronfield_protocol::{
    AccountId, Amount, Command, Currency, Group, GroupLeg, Hold, Operation, Reference, ResultCode,
};

type Result<T = ()> = std::result::Result<T, Box<dyn Error>>;

const LARGE_COUNT: u64 = 2000;
const RECEIPT_COUNT: u64 = 200;
const LEG: GroupLeg = GroupLeg {
    debit_account: AccountId(9),
    credit_account: AccountId(2),
    amount: Amount(1),
    currency: Currency::EUR,
    hold_id: None,
};

async fn print_time(label: String, work: impl Future<Output = Result>) -> Result {
    let start = Instant::now();
    work.await?;
    println!("{label}\t{}", start.elapsed().as_secs_f64());
    Ok(())
}

async fn execute_all(client: &Client, operations: &[Operation<'_>]) -> Result {
    for answer in client.execute_batch(operations).await {
        assert_eq!(answer?.result, ResultCode::Ok);
    }
    Ok(())
}

async fn time_writes(client: &Client, count: u64) -> Result {
    let time_commands =
        async |name: &str, commands: Vec<Command<'static>>| -> Result<Vec<WriteId>> {
            let ids = Vec::from_iter(commands.iter().map(|_| WriteId::generate_unique()));
            let writes = Vec::from_iter(
                ids.iter()
                    .zip(commands)
                    .map(|(id, command)| id.build_write(command)),
            );
            print_time(format!("{name} x{count}"), execute_all(client, &writes)).await?;
            Ok(ids)
        };
    let build_opening = |_| Command::OpenAccount {
        account_id: AccountId(rand::random()),
        currency: Currency::EUR,
    };
    time_commands("account open", (0..count).map(build_opening).collect()).await?;
    let hold = Hold {
        transfer: LEG.build_transfer(Reference::default()),
        timeout_us: 60_000_000,
        group_digest: None,
    };
    let hold_ids = time_commands(
        "hold create",
        vec![Command::CreateHold(Box::new(hold)); count as usize],
    )
    .await?;
    let build_posting = |hold: &WriteId| Command::PostHold {
        hold_id: hold.id,
        amount: None,
        reference: Reference::default(),
    };
    time_commands("hold post", hold_ids.iter().map(build_posting).collect()).await?;
    let group = Group {
        legs: vec![LEG; 16].try_into()?,
        reference: Reference::default(),
    };
    time_commands(
        "group of 16",
        vec![Command::TransferGroup(group); count as usize],
    )
    .await?;
    let reads = vec![Operation::GetPosition(Currency::EUR); count as usize];
    print_time(format!("position x{count}"), execute_all(client, &reads)).await
}

async fn time_history_reads(client: &Client, large_account: AccountId) -> Result {
    for (label, account_id) in [
        ("statement, empty", AccountId(13)),
        ("statement, large", large_account),
    ] {
        print_time(label.into(), async {
            let mut statement = client.open_statement(account_id, None, None).await?;
            while statement.read_entries().await?.is_some() {}
            Ok(())
        })
        .await?;
    }
    let end_index = client.find_feed_range(None).await?.end;
    for (label, cursor) in [("feed, last 10", end_index - 10), ("feed, all", 0)] {
        print_time(label.into(), async {
            let mut feed = client.open_feed(Some(cursor));
            while feed.read_page().await?.end_index < end_index {}
            Ok(())
        })
        .await?;
    }
    // The markers of `submit` are records without a receipt.
    let page = client
        .read_page(
            Some(large_account),
            0..2 * RECEIPT_COUNT,
            RECEIPT_COUNT as u32,
        )
        .await?;
    for count in [1, RECEIPT_COUNT] {
        let records = page.entries.iterate_records().take(count as usize);
        let receipts = try_join_all(records.map(|(index, _)| client.get_receipt(index)));
        print_time(format!("receipt x{count}"), async {
            Ok(receipts.await.map(drop)?)
        })
        .await?;
    }
    Ok(())
}

fn main() -> Result {
    let [_, config, large_account] = &Vec::from_iter(std::env::args())[..] else {
        return Err("expected BANK_TOML LARGE_ACCOUNT".into());
    };
    let client = Client::connect_bank(&BankConfig::load_file(config)?)?;
    futures_executor::block_on(async {
        execute_all(&client, &[Operation::GetPosition(Currency::EUR)]).await?;
        time_history_reads(&client, large_account.parse()?).await?;
        time_writes(&client, 1).await?;
        time_writes(&client, LARGE_COUNT).await
    })
}
