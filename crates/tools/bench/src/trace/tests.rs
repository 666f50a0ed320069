use super::*;
use crate::BankRange;

/// Opens `rows`, in which `ID` stands for one fixed id, for two banks with six accounts.
fn open_trace(rows: &str, bank_range: Option<BankRange>) -> Result<TraceReader, TableError> {
    let file = tempfile::NamedTempFile::new().unwrap();
    let rows = rows.replace("ID", &Uuid::from_u128(9).to_string());
    std::fs::write(
        &file,
        format!("offset_us,operation,id,debit_account,credit_account,amount\n{rows}"),
    )
    .unwrap();
    TraceReader::open_file(
        file.path(),
        Arc::new(AccountTable::generate_table(2, 6, bank_range)),
    )
}

fn read_trace(
    rows: &str,
    bank_range: Option<BankRange>,
) -> Result<(Vec<Arrival>, HashSet<u64>), TableError> {
    let mut reader = open_trace(rows, bank_range)?;
    let arrivals =
        std::iter::from_fn(|| reader.read_arrival().transpose()).collect::<Result<_, _>>()?;
    Ok((arrivals, reader.into_externally_credited_accounts()))
}

#[test]
fn keep_first_created_at_for_retries_and_lookups_of_one_bank() {
    let rows = "10,transfer,ID,2,4,1.50\n20,transfer,ID,2,4,1.5\n30,get_transfer,ID,,,\n40,transfer,ID,3,99,7\n50,transfer,ID,3,99,7\n";
    let (arrivals, _) = read_trace(rows, None).unwrap();
    assert_eq!(
        Vec::from_iter(arrivals.iter().map(|arrival| arrival.bank_index)),
        [1, 1, 1, 0, 0]
    );
    let calls = Vec::from_iter(arrivals.iter().map(|arrival| arrival.calls[0]));
    let (
        Call::Transfer {
            transfer: first, ..
        },
        Call::Transfer {
            transfer: other_bank,
            ..
        },
    ) = (calls[0], calls[3])
    else {
        panic!("calls={calls:?}");
    };
    assert_eq!((first.amount, first.created_offset_us), (150, 10));
    assert_eq!(
        calls[1..3],
        [
            Call::Retry(first),
            Call::GetTransfer {
                id: 9,
                created_offset_us: 10
            }
        ]
    );
    assert_eq!(
        (
            other_bank.amount,
            other_bank.created_offset_us,
            other_bank.credit.get_index()
        ),
        (7, 40, None)
    );
    assert_eq!(calls[4], Call::Retry(other_bank));
}

#[test]
fn skip_other_banks_and_report_the_accounts_they_credit() {
    let rows = "10,transfer,ID,2,1,1\n20,get_account,,1,,\n30,get_transfer,ID,,,\n";
    let (arrivals, credited) = read_trace(rows, Some(BankRange { first: 1, last: 1 })).unwrap();
    assert_eq!(
        Vec::from_iter(arrivals.iter().map(|arrival| arrival.scheduled_us)),
        [20]
    );
    assert_eq!(credited, HashSet::from([1]));
}

#[test]
fn name_row_and_column_of_an_error() {
    for (row, expected) in [
        ("4,get_account,,1,,", "offset_us"),
        ("6,pay,ID,1,2,1", "operation"),
        ("6,transfer,7,1,2,1", "UUID"),
        ("6,transfer,ID,99,2,1", "debit_account"),
        ("6,transfer,ID,3,6,1.5", "decimal places"),
    ] {
        let message = read_trace(&format!("5,get_account,,1,,\n{row}\n"), None)
            .unwrap_err()
            .to_string();
        assert!(
            message.contains("row 3") && message.contains(expected),
            "{message}"
        );
    }
}

#[test]
fn keep_each_bank_in_one_stream_and_group_its_simultaneous_rows() {
    let build_rows = |offset_us: u64, account_id: u64, row_count| {
        format!("{offset_us},get_account,,{account_id},,\n").repeat(row_count)
    };
    let rows = [(5, 1, 4500), (5, 2, 2), (6, 1, 1), (9, 2, 1)]
        .map(|(offset_us, account_id, row_count)| build_rows(offset_us, account_id, row_count));
    let reader = open_trace(&rows.concat(), None).unwrap();
    let streams = TraceStreams::start_reader(reader, 2, 9).unwrap();
    let summarize = |arrival: Arrival| {
        (
            arrival.bank_index,
            arrival.scheduled_us,
            arrival.calls.len(),
        )
    };
    let groups = streams.list_streams().flatten().map(summarize);
    let mut expected = vec![(0, 5, 1000); 4];
    expected.extend([(0, 5, 96), (0, 5, 404), (0, 6, 1), (1, 5, 2)]);
    assert_eq!(Vec::from_iter(groups), expected);
    streams.stop_reader().unwrap();
}

#[test]
fn find_consecutive_and_scattered_account_ids() {
    let ids = [7, 8, 9, 11, u64::MAX];
    let rows = ids.map(|id| (id, 1, heronfield_protocol::Currency::EUR));
    let resolver = AccountResolver::new(&AccountTable::from_rows(rows.into(), None, 1).unwrap());
    for id in [0, 6, 10, 12].into_iter().chain(ids) {
        let actual = resolver.find_account(id).map(|(account, _)| account.id);
        assert_eq!(actual, ids.contains(&id).then_some(id));
    }
}
