//! Old reads on replicas whose disks are slower than the read budget assumes.

use heronfield_checker::CallOperation;
use heronfield_protocol::Parameters;
use heronfield_simulator::Simulation;

use crate::SECOND;
use crate::leader_monitor::byzantine_monitoring::build_load_settings;

/// The read budget refills with block time however slow execution is, and flow control gives an old read
/// the weight of a new transfer.
#[test]
fn answer_other_banks_within_5_s_while_one_reads_old_pages_faster_than_the_disk() {
    let default_cost_us = Parameters::default().old_read_cost_us;
    // The control has the price of format 3, at which the budget allows 40 MB/s.
    for (old_read_cost_us, max_latency_s) in [(8 * default_cost_us, 1), (default_cost_us, 5)] {
        let simulation = run_old_reads(old_read_cost_us, 50.0, false, 1);
        assert!(
            simulation.count_delay_periods(1, max_latency_s * SECOND) == 0,
            "a call of bank 2 has waited for over {max_latency_s} s, old_read_cost_us={old_read_cost_us}"
        );
    }
}

#[test]
fn answer_other_banks_within_5_s_beside_old_resends_and_on_other_disks() {
    for (disk_megabytes_per_second, uses_resends) in [(50.0, true), (200.0, true), (100.0, false)] {
        let cost_us = Parameters::default().old_read_cost_us;
        let simulation = run_old_reads(cost_us, disk_megabytes_per_second, uses_resends, 1);
        assert!(
            simulation.count_delay_periods(1, 5 * SECOND) == 0,
            "a call of bank 2 has waited for over 5 s, disk_megabytes_per_second={disk_megabytes_per_second}, uses_resends={uses_resends}"
        );
    }
}

/// The blocks that are ordered before the limit starts must still execute, so it cannot wait for the end of a slow block.
#[test]
fn answer_other_banks_within_5_s_when_old_reads_start_on_disks_of_20_mb_per_second() {
    let simulation = run_old_reads(Parameters::default().old_read_cost_us, 20.0, false, 1);
    assert!(
        simulation.count_delay_periods(1, 5 * SECOND) == 0,
        "a call of bank 2 has waited for over 5 s"
    );
}

#[test]
fn answer_other_banks_within_5_s_when_old_reads_start_on_disks_of_25_mb_per_second() {
    for seed in 1..=6 {
        let simulation = run_old_reads(Parameters::default().old_read_cost_us, 25.0, false, seed);
        assert!(
            simulation.count_delay_periods(1, 5 * SECOND) == 0,
            "a call of bank 2 has waited for over 5 s, seed={seed}"
        );
    }
}

/// An open bug: the read budget holds 0.5 s, and a bank sends its backlog much faster than that refills.
#[test]
#[should_panic(expected = "calls of the backlog have no outcome")]
fn answer_a_backlog_of_3_s_of_old_ids_at_the_first_attempt() {
    let (mut simulation, transfers) =
        start_with_old_pages(Parameters::default().old_read_cost_us, 1);
    let initial_count = simulation.count_answered_calls();
    // The control has a tenth of the backlog, which the budget holds.
    let [control_count, call_count] = [7_500, 75_000];
    let mut count_answers = |count| {
        simulation.submit_calls(0, transfers.iter().copied().cycle().take(count));
        simulation.run_for(5 * SECOND);
        simulation.count_answered_calls() - initial_count
    };
    assert_eq!(count_answers(control_count), control_count);
    let missing_count = control_count + call_count - count_answers(call_count);
    assert!(
        missing_count == 0,
        "{missing_count} calls of the backlog have no outcome"
    );
}

/// Lets bank 1 fill 1,000 old pages of 14 kB, and returns the first transfer of each.
fn start_with_old_pages(old_read_cost_us: u64, seed: u64) -> (Simulation, Vec<CallOperation>) {
    const PAGE_COUNT: usize = 1_000;
    const PAGE_RECORD_COUNT: usize = 64;
    const REFERENCE_LENGTH: u128 = 175;
    let mut settings = build_load_settings(4);
    settings.history_cache_bytes = 0;
    settings.parameters.recent_record_count = 0;
    settings.parameters.old_read_cost_us = old_read_cost_us;
    let [debit_account, credit_account] = [0, 1].map(|index| settings.get_account_id(0, index));
    let mut simulation = Simulation::start_cluster(settings, seed);
    simulation.run_for(3 * SECOND);

    // The upper half of an id is its `created_at`, and its lowest byte is the length of its reference.
    let first_id = u128::from(simulation.read_wall_clock(0).0) << 64 | REFERENCE_LENGTH;
    let ids = (0..PAGE_COUNT * PAGE_RECORD_COUNT).map(|index| first_id | (index as u128) << 8);
    let build_transfer = |id| CallOperation::Transfer {
        id,
        debit_account,
        credit_account,
        amount: 1,
    };
    simulation.submit_calls(0, ids.clone().map(build_transfer));
    simulation.run_for(2 * SECOND);
    assert_eq!(simulation.count_answered_calls(), ids.len());
    let transfers = ids.step_by(PAGE_RECORD_COUNT).map(build_transfer);
    (simulation, transfers.collect())
}

/// For 5 s, bank 1 looks up or resends 20,000 old pages a second, while bank 2 sends transfers.
fn run_old_reads(
    old_read_cost_us: u64,
    disk_megabytes_per_second: f64,
    uses_resends: bool,
    seed: u64,
) -> Simulation {
    let (mut simulation, transfers) = start_with_old_pages(old_read_cost_us, seed);
    for machine in 0..4 {
        simulation.change_hardware(machine, |hardware| {
            hardware.disk_megabytes_per_second = disk_megabytes_per_second
        });
    }
    simulation.set_bank_rate(1, 10.0);
    let reads = transfers.iter().map(|&transfer| match transfer {
        CallOperation::Transfer { id, .. } if !uses_resends => CallOperation::GetTransfer { id },
        _ => transfer,
    });
    for _ in 0..100 {
        simulation.submit_calls(0, reads.clone());
        simulation.run_for(SECOND / 20);
    }
    simulation.run_for(6 * SECOND);
    let violations = simulation.get_violations();
    assert!(violations.is_empty(), "{violations}");
    simulation
}
