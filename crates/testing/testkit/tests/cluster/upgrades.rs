//! The upgrade of `docs/runbook.md`, run as written between two builds, and the other changes of `chaos`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::time::Instant;
use std::{env, fs, thread};

use anyhow::{Context, Result, bail, ensure};
use heronfield_chaos::faulty_replica::NEXT_MESSAGE_LOG_PREFIX;
use heronfield_chaos::{ChaosCluster, Target};
use heronfield_checker::ViolationKind;
use heronfield_client::{BankConfig, Client};
use heronfield_protocol::{
    AccountId, BankName, BlockRef, Currency, Digest, Epoch, Operation, PeerMessage, Prepare,
    ReplicaIndex, ResultCode, RulesVersion, Signed, SigningKey, View,
};
use walkdir::WalkDir;

use crate::harness::{PROGRAM, ScenarioSteps, check_scenario};

const RUNBOOK: &str = include_str!("../../../../../docs/runbook.md");
const NEXT_PROGRAM: &str = env!("CARGO_BIN_EXE_heronfield-next");
const REFUSAL: &str =
    "the operators have activated rules version 6, but this program has only those up to 5";

/// Returns the lines of the script of the runbook's section `title`.
fn list_script_lines(title: &str) -> Vec<&'static str> {
    let section = RUNBOOK.split_once(&format!("# {title}\n")).unwrap().1;
    let script = section
        .split_once("```sh\n")
        .unwrap()
        .1
        .split_once("```")
        .unwrap()
        .0;
    script.lines().collect()
}

/// Runs `line` in the directory of replica `index`, while the cluster is observed.
fn run_line(cluster: &mut ChaosCluster, index: usize, line: &str) -> Result<Output> {
    let program_directory = Path::new(PROGRAM).parent().unwrap().display();
    let mut command = Command::new("sh");
    command
        .args(["-euc", line])
        .current_dir(cluster.get_directory().get_replica_directory(index))
        .env("PATH", format!("{program_directory}:{}", env::var("PATH")?))
        .env("NEXT_VERSION", RulesVersion::CURRENT.get_next().to_string())
        .env("OPERATOR", index.to_string());
    let thread = thread::spawn(move || command.output());
    cluster.wait_for_condition(line, |_| thread.is_finished())?;
    Ok(thread.join().unwrap()?)
}

fn expect_success(cluster: &mut ChaosCluster, index: usize, line: &str) -> Result<String> {
    let output = run_line(cluster, index, line)?;
    ensure!(output.status.success(), "{line}: {output:?}");
    Ok(String::from_utf8(output.stdout)?)
}

fn expect_failure(
    cluster: &mut ChaosCluster,
    index: usize,
    line: &str,
    expected: &str,
) -> Result<()> {
    let output = run_line(cluster, index, line)?;
    let is_expected = output.status.code() == Some(1)
        && String::from_utf8_lossy(&output.stderr).contains(expected);
    ensure!(is_expected, "{line}: expected {expected:?}, got {output:?}");
    Ok(())
}

/// Runs the runbook's script for one machine. The harness stands in for the package manager and systemd.
fn install_program(cluster: &mut ChaosCluster, index: usize, program: &str) -> Result<()> {
    for line in list_script_lines("Upgrade each replica") {
        match line {
            r#"apt install "$PACKAGE""# => cluster.set_program(index, program.into()),
            "systemctl restart heronfield-replica" => {
                cluster.inject_steps(&["stop", "start"], &[index])?
            }
            _ if line.starts_with("heronfield ") => drop(expect_success(cluster, index, line)?),
            _ => bail!("the test has no stand-in for {line:?}"),
        }
    }
    Ok(())
}

/// Has five operators run `approve_line` on the proposal of operator 0, and send it their approvals.
fn collect_approvals(cluster: &mut ChaosCluster, approve_line: &str) -> Result<()> {
    expect_success(cluster, 0, approve_line)?;
    for index in 1..5 {
        for line in [
            "cp ../replica-0/activate.json .",
            approve_line,
            "mv approval-*.json ../replica-0",
        ] {
            expect_success(cluster, index, line)?;
        }
    }
    Ok(())
}

/// Returns the result of bank 1's look-up of another bank's account, in which the two versions of the rules differ.
fn find_other_owner(client: &Client) -> Result<ResultCode> {
    let lookup = Operation::FindBank {
        name: BankName::Account(AccountId(2)),
        currency: Currency::EUR,
    };
    Ok(pollster::block_on(client.execute_operation(lookup))?.result)
}

fn read_files(directory: &Path) -> BTreeMap<PathBuf, Option<Vec<u8>>> {
    let paths = WalkDir::new(directory)
        .into_iter()
        .map(|entry| entry.unwrap().into_path());
    paths
        .map(|path| (path.clone(), fs::read(path).ok()))
        .collect()
}

#[test]
fn upgrade_a_loaded_cluster_roll_one_replica_back_and_activate_the_new_rules() {
    let report = check_scenario("", |cluster, _| {
        let directory = cluster.get_directory().clone();
        let client =
            Client::connect_bank(&BankConfig::load_file(directory.get_bank_config_path(1))?)?;
        let [propose, approve, submit] = list_script_lines("Activate new rules")[..] else {
            bail!("expected three commands");
        };
        expect_success(cluster, 0, propose)?;
        let expected =
            "nothing was approved: 0 replicas are known to have rules version 6, and 7 must";
        expect_failure(cluster, 0, approve, expected)?;
        collect_approvals(
            cluster,
            &approve.replacen("approve", "approve --offline", 1),
        )?;
        let forced_submit = submit.replacen("submit", "submit --json --max-stopped 7", 1);
        for index in 0..7 {
            if index == 4 {
                let expected = "4 replicas are known to have rules version 6, and 5 must; replica 4 has only version 5";
                expect_failure(cluster, 0, &forced_submit, expected)?;
            }
            install_program(cluster, index, NEXT_PROGRAM)?;
        }
        expect_success(cluster, 0, "rm approval-*.json")?;
        collect_approvals(cluster, approve)?;
        for index in 0..6 {
            cluster.wait_for_log(6, 0, &format!("{NEXT_MESSAGE_LOG_PREFIX}{index}"))?;
        }
        cluster.wait_for_checkpoints(2)?;
        assert_eq!(find_other_owner(&client)?, ResultCode::UnknownBank);

        // The rollback is to the shipped binary.
        let shipped_program = Path::new(PROGRAM).with_file_name("heronfield");
        install_program(cluster, 6, shipped_program.to_str().unwrap())?;
        cluster.inject_steps(&["wait_ready"], &[6])?;
        expect_failure(
            cluster,
            0,
            submit,
            "and 7 must; replica 6 has only version 5",
        )?;
        for index in 0..7 {
            assert!(
                !cluster.read_log(index).contains("malformed"),
                "index={index}"
            );
        }

        let invoked_at = Instant::now();
        let outcome = serde_json::from_str(&expect_success(cluster, 0, &forced_submit)?)?;
        cluster.record_proposal(invoked_at, outcome);
        cluster.wait_for_condition("the exit of the old program", |cluster| cluster.is_down(6))?;
        assert!(
            cluster
                .read_log(6)
                .lines()
                .next_back()
                .context("the log is empty")?
                .contains(REFUSAL)
        );
        assert_eq!(find_other_owner(&client)?, ResultCode::Ok);
        expect_success(cluster, 0, submit)?;

        // The old program leaves alone what it has written itself, and what the new one has.
        cluster.wait_for_checkpoints(2)?;
        cluster.inject_steps(&["kill"], &[5])?;
        for index in [5, 6] {
            let data_directory = directory.get_data_directory(index);
            let files = read_files(&data_directory);
            for arguments in [
                "replica run",
                "backup create backup",
                "view-reset report --output report",
            ] {
                let line = format!("heronfield {arguments} --config replica.toml");
                expect_failure(cluster, index, &line, REFUSAL)?;
            }
            assert!(files == read_files(&data_directory), "index={index}");
        }
        expect_failure(
            cluster,
            5,
            "heronfield audit data --genesis ../genesis.json",
            REFUSAL,
        )?;
        cluster.inject_steps(&[&format!("upgrade {NEXT_PROGRAM}"), "wait_ready"], &[6, 5])
    });
    assert_eq!(
        (report.epoch, report.rules_version),
        (Epoch(1), RulesVersion(6))
    );
}

/// Adds conflicting votes to the run's record, and removes them again. Their signer has joined in epoch 2, as the
/// successor of a liar, or is an honest replica of epochs 1 and 2.
fn expect_conflicts_in_later_epochs(cluster: &ChaosCluster, successor: usize) -> Result<()> {
    let (log, directory) = (cluster.get_message_log(), cluster.get_directory());
    let writer = log.create_writer(ReplicaIndex(99))?;
    let count_conflicts_after = |index: usize, epoch, height_epoch, digest_byte| -> Result<usize> {
        let key =
            SigningKey::read_file(&directory.get_replica_directory(index).join("consensus.key"))?;
        let committee = cluster
            .get_committee()
            .find_committee(Epoch(epoch))
            .context("the epoch is unknown")?;
        let block = BlockRef {
            view: View(1 << 20),
            height: Epoch(height_epoch).get_start_height().get_next(),
            digest: Digest([digest_byte; 32]),
        };
        let signer = ReplicaIndex(index as u16);
        let vote = Signed::sign_statement(Prepare(block), signer, &key, committee);
        writer.record_message(signer, &PeerMessage::Prepare(vote))?;
        Ok(log.check_signatures()?.violations.iter().count())
    };
    let other = (successor + 1) % 7;
    for (index, epoch, height_epoch, digest_byte, expected_count) in [
        (other, 1, 1, 1, 0),
        (other, 2, 2, 2, 0),
        (successor, 2, 2, 1, 0),
        (successor, 2, 2, 2, 1),
        // A slot is the same in whichever epoch it is signed.
        (other, 2, 1, 2, 2),
    ] {
        assert_eq!(
            count_conflicts_after(index, epoch, height_epoch, digest_byte)?,
            expected_count
        );
    }
    for entry in fs::read_dir(directory.get_root().join("messages"))? {
        let entry = entry?;
        if entry
            .file_name()
            .to_string_lossy()
            .starts_with("receiver-99-")
        {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

/// Waits until a status has evidence against `liar`. Its view may end before any follower has seen two of its votes, so
/// the other leaders restart until it leads again.
fn wait_for_evidence(cluster: &mut ChaosCluster, liar: usize) -> Result<()> {
    const MAX_VIEW_COUNT: usize = 140;
    let has_evidence = |cluster: &ChaosCluster| {
        let statuses = (0..7).filter_map(|index| cluster.get_status(index));
        let mut evidence = statuses.flat_map(|status| status.equivocations);
        evidence.any(|pair| usize::from(pair.0.get_signer()) == liar)
    };
    for _ in 0..MAX_VIEW_COUNT {
        cluster.wait_for_condition("evidence or another leader", |cluster| {
            has_evidence(cluster) || cluster.get_view() as usize % 7 != liar
        })?;
        if has_evidence(cluster) {
            return Ok(());
        }
        let leader = cluster.get_view() as usize % 7;
        cluster.inject_steps(&["stop", "start", "wait_ready"], &[leader])?;
    }
    bail!("no replica has evidence against liar={liar} after {MAX_VIEW_COUNT} views")
}

#[test]
fn replace_a_liar_and_rotate_keys_through_power_losses() {
    let report = check_scenario("", |cluster, _| {
        // All lose power while they store the first proof, or just after.
        cluster.inject_at("power_loss_at epochs", Target::All)?;
        cluster.inject_steps(&["rotate_keys"], &[3])?;
        cluster.wait_for_condition("the power losses", |cluster| {
            (0..7).filter(|&index| cluster.is_down(index)).count() > 2
        })?;
        for step in ["power_loss", "repair_disk", "start", "wait_ready"] {
            cluster.inject_at(step, Target::All)?;
        }

        let liar = cluster.inject_at("lie equivocate", Target::Leader)?[0];
        wait_for_evidence(cluster, liar)?;
        cluster.inject_steps(&["replace", "wait_ready"], &[liar])?;
        // The check of P3 finds the conflicts of epoch 1, once their key is not exempt.
        let log = cluster.get_message_log();
        log.write_byzantine_keys(&Default::default())?;
        let violations = log.check_signatures()?.violations;
        assert!(violations.contains_kind(ViolationKind::ConflictingSignatures));
        log.write_byzantine_keys(cluster.get_byzantine_keys())?;
        expect_conflicts_in_later_epochs(cluster, liar)
    });
    assert_eq!(report.epoch, Epoch(2));
}
