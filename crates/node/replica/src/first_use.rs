//! Claims [the first use of a key](FirstUseClaim) on status connections, while its replica is stopped.
//!
//! The witnesses that have just enacted a change are reachable then, which they need not be at the first start.

use std::sync::Arc;
use std::time::{Duration, Instant};

use heronfield_consensus_stage::{FirstUseClaim, WalStage};
use heronfield_membership::resolve_locations;
use heronfield_protocol::peer_message::FirstUse;
use heronfield_protocol::{Epoch, PeerMessage, decode_value, encode_value};
use heronfield_storage::OsFileSystem;
use heronfield_transport::query_each;

use crate::status_query::list_status_targets;
use crate::{ReplicaConfig, ReplicaError, ReplicaKeys, open_data_directory};

/// On a status connection, this byte and a [`PeerMessage::FirstUseClaim`] ask for an `Option<FirstUse>`, which is `None`
/// until the witness has synced it.
const CLAIM_TAG: u8 = 32;
const CLAIM_TIMEOUT: Duration = Duration::from_secs(10);
const QUERY_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// Returns the epoch and the nonce of `frame`, if it is a claim.
pub(crate) fn decode_claim(frame: &[u8]) -> Option<(Epoch, u64)> {
    match decode_value(frame).ok()? {
        (CLAIM_TAG, PeerMessage::FirstUseClaim { epoch, nonce }) => Some((epoch, nonce)),
        _ => None,
    }
}

/// Opens the data directory, and claims the first use if `keys` are a new voter's. Returns whether the voting record is
/// then intact. The replica continues a claim that too few witnesses have answered.
pub fn claim_first_use(config: &ReplicaConfig, keys: &ReplicaKeys) -> Result<bool, ReplicaError> {
    let (committee, file_system) = (&keys.committee, Arc::new(OsFileSystem));
    let directory = open_data_directory(&*file_system, config, committee)?;
    let (wal_path, wal_config) = (directory.get_wal_path(), config.wal.build_config());
    let (mut wal, mut log) = WalStage::open_log(file_system, &wal_path, wal_config, committee)
        .map_err(ReplicaError::Wal)?;
    // The logged blocks of an earlier epoch may be the only way to its sealed state.
    let is_same_epoch = log.record.get_epoch() == committee.get_epoch();
    log.enter_epoch(committee, keys.index)?;
    if is_same_epoch
        && let Some(mut claim) = log
            .record
            .start_claim(committee, keys.index, rand::random())
    {
        wal.store_record(&log.record)
            .map_err(ReplicaError::WalCreation)?;
        ask_witnesses(&mut claim, config, keys)?;
        if log.record.accept_claim(&claim) {
            wal.store_record(&log.record)
                .map_err(ReplicaError::WalCreation)?;
        }
    }
    Ok(!log.record.is_lost())
}

fn ask_witnesses(
    claim: &mut FirstUseClaim,
    config: &ReplicaConfig,
    keys: &ReplicaKeys,
) -> Result<(), ReplicaError> {
    let locations = resolve_locations(&keys.committee, &config.list_locations());
    let targets = list_status_targets(&keys.committee, locations, &keys.tls_key)?;
    let question = encode_value(&(CLAIM_TAG, claim.get_message()));
    let deadline = Instant::now() + CLAIM_TIMEOUT;
    // A witness answers only a repeated question, so one slow round must not be the last.
    for round_index in 0.. {
        let witnesses = Vec::from_iter(claim.list_pending_witnesses());
        let pending_targets = witnesses
            .iter()
            .map(|&witness| targets[usize::from(witness)].clone());
        let answers = query_each(pending_targets.collect(), &question, QUERY_TIMEOUT)?;
        for (witness, answer) in witnesses.into_iter().zip(answers) {
            if let Ok(Ok(Some(answer))) =
                answer.map(|bytes| decode_value::<Option<FirstUse>>(&bytes))
            {
                claim.record_answer(witness, answer);
            }
        }
        if claim.is_granted() || claim.is_refused() || round_index > 0 && Instant::now() >= deadline
        {
            break;
        }
        std::thread::sleep(RETRY_INTERVAL);
    }
    Ok(())
}
