//! Direct observations of P4, P6 and P7, which a client history cannot show.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use heronfield_chaos::faulty_replica::FAULT_LOG_PREFIX;
use heronfield_chaos::{ChaosCluster, Target, copy_directory};
use heronfield_checker::ReceivedStatement;
use heronfield_client::BankConfig;
use heronfield_consensus_stage::WalStage;
use heronfield_protocol::operation::encode_operations;
use heronfield_protocol::{
    AccountId, BankId, BankMessage, Genesis, Operation, Prepare, RefusalReason, Request,
    RequestHeader, Route, SessionId, Signed, SignedStatement, SigningKey, Statement, Timestamp,
    decode_value,
};
use heronfield_storage::{OsFileSystem, Wal, WalAppend, WalConfig, WalRecovery};
use heronfield_transport::{
    ConnectionKind, ConnectionLimits, DialOptions, Hello, Identity, query_each_filtered,
};

use crate::harness::{FOLLOWERS, ScenarioSteps, TIMEOUT, check_scenario};

const NOT_READY: Option<RefusalReason> = Some(RefusalReason::NotReady);

/// Sends bank 1's read to replica `index` alone, and returns the reason if it is refused.
fn ask_replica(cluster: &ChaosCluster, index: usize) -> Result<Option<RefusalReason>> {
    let config = BankConfig::load_file(cluster.get_directory().get_bank_config_path(1))?;
    let (genesis, key) = (
        Genesis::read_file(&config.genesis_file)?,
        SigningKey::read_file(&config.key_file)?,
    );
    let (cluster_id, session_id) = (genesis.compute_cluster_id(), rand::random());
    let header = RequestHeader {
        bank_id: BankId(1),
        public_key: key.get_public_key(),
        session_id: SessionId(session_id),
        route: Route::BROADCAST,
        nonce: 0,
        expires_at: Timestamp::read_clock().saturating_add(TIMEOUT),
        operation_count: 1,
    };
    let request = Request::build_signed(
        header,
        &encode_operations(&[Operation::GetAccount(AccountId(1))]),
        cluster_id,
        &key,
    )?;
    let target = DialOptions {
        address: config.replicas[index].address.clone(),
        identity: Identity::from_seed(&key.expose_seed())?,
        remote_key: genesis.replicas[index].tls_key.0,
        hello: Hello::new(
            cluster_id.0.0,
            ConnectionKind::Bank {
                bank_id: 1,
                session_id,
            },
        ),
        limits: ConnectionLimits {
            max_frame_size: 1 << 10,
            max_queued_size: 1 << 10,
        },
        tag: 0,
        rank: 0,
        gate: None,
    };
    let is_answer = |frame: &[u8]| {
        matches!(
            decode_value(frame),
            Ok(BankMessage::Reply(_) | BankMessage::Refusal { .. })
        )
    };
    let mut answers = query_each_filtered(vec![target], request.as_bytes(), TIMEOUT, is_answer)?;
    Ok(match decode_value(&answers.remove(0)?)? {
        BankMessage::Refusal { reason, .. } => Some(reason),
        _ => None,
    })
}

/// Returns the prepare votes of replica `index` that its peers received from it after `since`.
fn list_prepares(cluster: &ChaosCluster, index: usize, since: Timestamp) -> Vec<Signed<Prepare>> {
    let mut votes = Vec::new();
    let visit = |ReceivedStatement {
                     received_at,
                     sender,
                     statement,
                 }| match statement {
        SignedStatement::Prepare(vote)
            if received_at > since && vote.signer == sender && usize::from(sender) == index =>
        {
            votes.push(vote);
        }
        _ => {}
    };
    cluster.get_message_log().visit_statements(visit).unwrap();
    votes
}

fn find_last_prepare(cluster: &ChaosCluster, index: usize) -> Result<Signed<Prepare>> {
    let votes = list_prepares(cluster, index, Timestamp(0)).into_iter();
    votes
        .max_by_key(|vote| vote.statement.get_position())
        .context("the replica has not voted")
}

/// Blocks the syncs that match `pattern` and returns once each replica waits in one.
fn hold_syncs(cluster: &mut ChaosCluster, indexes: &[usize], pattern: &str) -> Result<()> {
    let offsets: Vec<_> = indexes
        .iter()
        .map(|&index| cluster.read_log(index).len())
        .collect();
    cluster.inject_steps(&[&format!("hold_sync {pattern}")], indexes)?;
    indexes
        .iter()
        .zip(offsets)
        .try_for_each(|(&index, offset)| cluster.wait_for_log(index, offset, FAULT_LOG_PREFIX))
}

/// Copies the WAL of a replica that is down, since opening a WAL may modify it.
fn copy_wal(cluster: &ChaosCluster, index: usize) -> Result<tempfile::TempDir> {
    let copy = tempfile::tempdir_in(cluster.get_directory().get_root())?;
    copy_directory(
        &cluster
            .get_directory()
            .get_data_directory(index)
            .join("wal"),
        copy.path(),
    )?;
    Ok(copy)
}

/// Returns the slot of the last prepare vote in the WAL of a replica that is down.
fn read_last_durable_prepare(cluster: &ChaosCluster, index: usize) -> Result<Option<(u64, u64)>> {
    let committee =
        Genesis::read_file(&cluster.get_directory().get_genesis_path())?.build_committee();
    let wal = copy_wal(cluster, index)?;
    let (_, log) = WalStage::open_log(
        Arc::new(OsFileSystem),
        wal.path(),
        WalConfig::default(),
        &committee,
    )?;
    Ok(log
        .get_record()
        .get_last_prepare()
        .map(|vote| vote.get_position()))
}

/// Restarts replica `index`, and returns the oldest append with a block that its WAL held in between.
fn read_oldest_append(cluster: &mut ChaosCluster, index: usize) -> Result<WalAppend> {
    cluster.inject_steps(&["kill"], &[index])?;
    let recovery = Wal::open_log(Arc::new(OsFileSystem), copy_wal(cluster, index)?.path())?;
    cluster.inject_steps(&["start"], &[index])?;
    match recovery {
        WalRecovery::Intact { appends, .. } => appends
            .into_iter()
            .find(|append| append.height > 0)
            .context("the WAL has no block"),
        WalRecovery::Lost(loss) => Err(loss.into()),
    }
}

#[test]
fn refuse_requests_and_cast_no_vote_until_state_matches_certificate() {
    check_scenario("", |cluster, _| {
        let index = FOLLOWERS[0];
        assert_eq!(ask_replica(cluster, index)?, None);
        cluster.inject_steps(&["kill"], &[index])?;
        cluster.wait_for_checkpoints(20)?;
        let required_number = cluster.get_checkpoint_number();
        // The replica may repeat this vote, even if it was killed before it first sent it.
        let durable = read_last_durable_prepare(cluster, index)?;
        // Its voting record is intact and it follows the chain, but it cannot store what it missed.
        cluster.inject_steps(&["hold_sync sync:state/segment", "start"], &[index])?;
        let height = cluster.get_height();
        cluster.wait_for_status(index, "the current blocks", |status| {
            status.height.0 > height
        })?;
        for _ in 0..3 {
            assert_eq!(ask_replica(cluster, index)?, NOT_READY);
            cluster.wait_for_checkpoints(1)?;
        }
        let received = find_last_prepare(cluster, index)?.statement.get_position();
        assert!(
            Some(received) <= durable,
            "voted for {received:?} while not ready"
        );

        cluster.inject_steps(&["repair_disk"], &[index])?;
        let status = cluster.wait_for_status(index, "readiness", |status| status.is_ready)?;
        assert!(status.stable_checkpoint.map(|checkpoint| checkpoint.number) >= required_number);
        assert_eq!(ask_replica(cluster, index)?, None);
        Ok(())
    });
}

/// A replica signs a checkpoint only after syncing its history, so these three sign none.
#[test]
fn keep_wal_while_only_four_replicas_sign_checkpoints() {
    check_scenario("", |cluster, _| {
        hold_syncs(cluster, &FOLLOWERS, "sync:state/segment")?;
        // Earlier checkpoints become stable and durable meanwhile.
        cluster.wait_for(Duration::from_secs(2))?;
        let stable = cluster
            .wait_for_status(0, "a status", |_| true)?
            .stable_checkpoint
            .context("no checkpoint")?;
        let operation_count = cluster
            .wait_for_status(0, "a status", |_| true)?
            .committed_operation_count;
        cluster.wait_for_status(0, "eight checkpoints' worth of commits", |status| {
            status.committed_operation_count > operation_count + 8 * 256
        })?;
        assert_eq!(
            cluster.get_checkpoint_number(),
            Some(stable.number),
            "a checkpoint became stable with four signatures"
        );
        cluster.wait_for_status(0, "an alarm", |status| {
            status.alarms.contains_key("checkpoint_stalled")
        })?;
        let oldest_height = read_oldest_append(cluster, 0)?.height;
        let stable_height = stable.block.height.0;
        assert!(
            oldest_height <= stable_height + 64,
            "oldest_height={oldest_height}, stable_height={stable_height}"
        );

        cluster.inject_steps(&["repair_disk"], &FOLLOWERS[..1])?;
        let height = cluster.get_height();
        cluster.inject_steps(&["wait_ready"], &[0])?;
        // The stalled checkpoints become stable at once, so they do not count towards the twelve.
        cluster.wait_for_status(0, "a new stable checkpoint", |status| {
            status
                .stable_checkpoint
                .is_some_and(|stable| stable.block.height.0 > height)
        })?;
        cluster.wait_for_checkpoints(12)?;
        assert!(
            read_oldest_append(cluster, 0)?.height > height,
            "five signatures did not truncate the WAL"
        );
        Ok(())
    });
}

#[test]
fn release_no_signature_before_sync_returns() {
    check_scenario("", |cluster, _| {
        for target in [Target::Follower, Target::Leader].repeat(4) {
            let index = cluster.resolve_target(target)?[0];
            hold_syncs(cluster, &[index], "sync:wal")?;
            cluster.wait_for_checkpoints(2)?;
            cluster.inject_steps(&["power_loss drop", "repair_disk"], &[index])?;
            let durable = read_last_durable_prepare(cluster, index)?;
            let received = find_last_prepare(cluster, index)?.statement.get_position();
            assert!(
                Some(received) <= durable,
                "peers received a vote for {received:?}, but the WAL ends at {durable:?}"
            );
            cluster.restore_replicas()?;
        }
        Ok(())
    });
}

/// Three replicas answer the handshake but cannot sign, so nothing commits. The leader still votes
/// for an empty block every 100 ms, so its first power loss may leave a stored vote that was never
/// sent. It proposes nothing after that restart.
#[test]
fn resend_same_vote_after_power_loss() {
    check_scenario("", |cluster, _| {
        hold_syncs(cluster, &FOLLOWERS, "sync:wal")?;
        cluster.wait_for(Duration::from_secs(2))?;
        let leader = cluster.resolve_target(Target::Leader)?[0];
        for (index, is_last_vote_sent) in [(leader, false), (leader, true), (0, true)] {
            cluster.inject_steps(&["power_loss"], &[index])?;
            let durable = read_last_durable_prepare(cluster, index)?;
            let is_durable =
                |vote: &Signed<Prepare>| Some(vote.statement.get_position()) == durable;
            let (received, restarted_at) =
                (find_last_prepare(cluster, index)?, Timestamp::read_clock());
            assert!(Some(received.statement.get_position()) <= durable);
            cluster.inject_steps(&["start"], &[index])?;
            cluster.wait_for_condition("the stored vote again", |cluster| {
                list_prepares(cluster, index, restarted_at)
                    .iter()
                    .any(is_durable)
            })?;
            let expected = match is_last_vote_sent {
                true => received,
                false => find_last_prepare(cluster, index)?,
            };
            assert!(is_durable(&expected));
            assert!(list_prepares(cluster, index, restarted_at).contains(&expected));
            assert_eq!(find_last_prepare(cluster, index)?, expected);
        }
        Ok(())
    });
}
