use super::*;
use crate::BankRange;

fn generate_arrivals(profile: Profile, table: &AccountTable, arrival_count: usize) -> Vec<Arrival> {
    let settings = StreamSettings {
        rate: 70_000.0,
        seed: 1,
        variation_seed: 1,
        duration_us: u64::MAX,
    };
    ProfileStream::new(&Population::build_for_profile(profile, table), settings)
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

/// Returns `seconds` of one `national` stream.
fn generate_national_arrivals(rate: f64, seconds: u64, seed: u64) -> Vec<Arrival> {
    let table = AccountTable::generate_table(1800, 20_000, None);
    let duration_us = seconds * 1_000_000;
    let settings = StreamSettings {
        rate,
        seed,
        variation_seed: 1,
        duration_us,
    };
    ProfileStream::new(
        &Population::build_for_profile(Profile::National, &table),
        settings,
    )
    .take_while(|arrival| arrival.scheduled_us < duration_us)
    .collect()
}

#[test]
fn match_national_mix() {
    let arrivals = generate_national_arrivals(50.0, 7200, 1);
    assert!(arrivals.is_sorted_by_key(|arrival| arrival.scheduled_us));
    let transfers = collect_transfers(&arrivals);
    let count_transfers = |predicate: fn(usize, Transfer) -> bool| {
        transfers
            .iter()
            .filter(|entry| predicate(entry.0, entry.1))
            .count() as f64
    };
    let step_count =
        count_transfers(|_, transfer| transfer.created_offset_us / 10_000_000 % 6 == 2);
    let transfer_count = transfers.len() as f64;
    assert_close(step_count / 1200.0, 75.0);
    assert_close((transfer_count - step_count) / 6000.0, 50.0);
    assert_close(
        count_transfers(|bank_index, _| bank_index < 2) / transfer_count,
        0.76,
    );
    // The uniform draws give the less popular half 25%, and the skewed ones 1.3%.
    assert_close(
        count_transfers(|_, transfer| transfer.credit.get_index() >= Some(10_000)) / transfer_count,
        0.263,
    );
    assert!(
        count_transfers(|_, transfer| transfer.credit.get_index() < Some(10)) / transfer_count
            > 0.15
    );

    let delays_us = Vec::from_iter(
        arrivals
            .iter()
            .filter_map(|arrival| match arrival.calls[0] {
                Call::Retry(Transfer {
                    created_offset_us, ..
                })
                | Call::GetTransfer {
                    created_offset_us, ..
                } => Some(arrival.scheduled_us - created_offset_us),
                _ => None,
            }),
    );
    assert_close(delays_us.len() as f64 / transfer_count, 0.05);
    assert!(
        delays_us
            .iter()
            .all(|delay_us| (60_000_000..=300_000_000).contains(delay_us))
    );
}

#[test]
fn vary_national_streams_together_by_a_fifth() {
    let [first_deviations, second_deviations] = [1, 2].map(|seed| {
        let mut deviations = vec![-1.0; 30_000];
        for (_, transfer) in collect_transfers(&generate_national_arrivals(500.0, 600, seed)) {
            let is_in_step = transfer.created_offset_us / 10_000_000 % 6 == 2;
            deviations[transfer.created_offset_us as usize / 20_000] +=
                1.0 / if is_in_step { 15.0 } else { 10.0 };
        }
        deviations
    });
    let products =
        std::iter::zip(first_deviations, second_deviations).map(|(first, second)| first * second);
    assert_close((products.sum::<f64>() / 30_000.0).sqrt(), 0.2);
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
