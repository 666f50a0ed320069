use super::*;
use crate::BankRange;

fn generate_arrivals(profile: Profile, table: &AccountTable, arrival_count: usize) -> Vec<Arrival> {
    ProfileStream::new(&Population::build_for_profile(profile, table), 70_000.0, 1)
        .take(arrival_count)
        .collect()
}

fn collect_transfers(arrivals: &[Arrival]) -> Vec<(usize, Transfer)> {
    let calls = arrivals
        .iter()
        .flat_map(|arrival| arrival.calls.iter().map(|call| (arrival.bank_index, call)));
    calls
        .filter_map(|(bank_index, call)| match call {
            Call::Transfer { transfer, .. } => Some((bank_index, *transfer)),
            _ => None,
        })
        .collect()
}

#[track_caller]
fn assert_close(actual: f64, expected: f64) {
    assert!(
        (actual / expected - 1.0).abs() < 0.06,
        "actual={actual}, expected={expected}"
    );
}

#[test]
fn match_month_end_mix() {
    let table = AccountTable::generate_table(1800, 20_000, None);
    let arrivals = generate_arrivals(Profile::MonthEnd, &table, 400_000);
    let transfers = collect_transfers(&arrivals);
    let per_transfer = |count: usize| count as f64 / transfers.len() as f64;
    let count_calls = |predicate: fn(&Call) -> bool| {
        arrivals
            .iter()
            .filter(|arrival| predicate(&arrival.calls[0]))
            .count()
    };

    assert_close(
        transfers.len() as f64 * 1e6 / arrivals.last().unwrap().scheduled_us as f64,
        70_000.0,
    );
    assert_close(
        per_transfer(
            transfers
                .iter()
                .filter(|(bank_index, _)| *bank_index == 0)
                .count(),
        ),
        0.25,
    );
    assert_close(
        per_transfer(
            transfers
                .iter()
                .filter(|(bank_index, _)| *bank_index < 5)
                .count(),
        ),
        0.5,
    );
    assert_close(
        per_transfer(
            transfers
                .iter()
                .filter(|(_, transfer)| transfer.amount == UNCOVERED_AMOUNT)
                .count(),
        ),
        0.05,
    );
    assert_close(
        per_transfer(count_calls(|call| call.get_transfer().is_none())),
        0.15,
    );
    assert_close(
        per_transfer(count_calls(|call| matches!(call, Call::Retry(_)))),
        0.01,
    );
}

#[test]
fn generate_bulk_groups_at_the_rate() {
    let arrivals = generate_arrivals(
        Profile::Bulk,
        &AccountTable::generate_table(10, 1000, None),
        2000,
    );
    assert!(arrivals.iter().all(|arrival| arrival.calls.len() == 1000));
    assert_close(
        2e12 / arrivals.last().unwrap().scheduled_us as f64,
        70_000.0,
    );
}

#[test]
fn keep_transfers_inside_bank_range_and_currency() {
    let table = AccountTable::generate_table(8, 800, Some(BankRange { first: 3, last: 4 }));
    assert_close(
        Population::build_for_profile(Profile::Uniform, &table).traffic_share,
        0.25,
    );
    for (bank_index, Transfer { debit, credit, .. }) in
        collect_transfers(&generate_arrivals(Profile::Uniform, &table, 5000))
    {
        assert_eq!(table.get_bank_index(debit), Some(bank_index));
        assert!(table.get_bank_index(credit).is_some());
        assert_eq!(debit.currency_index, credit.currency_index);
        assert_ne!(debit.id, credit.id);
    }
}

#[test]
fn repeat_everything_but_ids_under_one_seed() {
    let table = AccountTable::generate_table(8, 800, None);
    let [first_run, second_run] =
        [(); 2].map(|()| collect_transfers(&generate_arrivals(Profile::MonthEnd, &table, 1000)));
    for ((_, first), (_, second)) in first_run.into_iter().zip(second_run) {
        assert_ne!(first.id, second.id);
        assert_eq!(
            first,
            Transfer {
                id: first.id,
                ..second
            }
        );
    }
}
