//! Group commit of the voting record and its blocks.
//!
//! An append is the encoding of `(APPEND_TAG, VotingRecord, LogEntry)`. Each holds the whole record, so the
//! newest append alone restores it and truncation can never drop it.

use std::collections::VecDeque;
use std::path::Path;
use std::sync::Arc;

use heronfield_consensus::LogEntry;
use heronfield_protocol::encoding::encode_into;
use heronfield_protocol::{
    BlockRef, Committee, DecodeError, Height, PeerMessage, ReplicaIndex, decode_value, encode_value,
};
use heronfield_safety::{DurableLog, EpochRefusal, PendingRecord, VotingRecord};
use heronfield_storage::{FileSystem, Wal, WalConfig, WalError, WalRecovery};

/// Starts an append of format version 2. One of version 1 starts with its record, and so with 0, 1 or 2.
const APPEND_TAG: u8 = 0x82;

/// Why the WAL stage must stop the replica.
#[derive(Debug, thiserror::Error)]
pub enum WalStageError {
    /// A read, write or sync failed.
    #[error(transparent)]
    Wal(#[from] WalError),
    /// An append has a valid checksum but was not written by this version.
    #[error("cannot decode a WAL append: {0}")]
    Decode(#[from] DecodeError),
    /// The same for an append of format version 1.
    #[error("cannot decode a WAL append of format version 1: {0}")]
    DecodeVersion1(#[from] std::io::Error),
}

/// One append from the ordering stage.
#[derive(Debug)]
pub struct WalCommand {
    pub(crate) record: PendingRecord,
    pub(crate) entry: LogEntry,
    pub(crate) byte_count: usize,
    /// The block of a checkpoint that has become stable and locally durable.
    pub(crate) truncation_block: Option<BlockRef>,
}

impl WalCommand {
    /// Returns the height up to which this command discards the log, if it does.
    pub fn get_truncation_height(&self) -> Option<Height> {
        self.truncation_block.map(|block| block.height)
    }

    fn merge_command(mut self, later: Self) -> Self {
        self.record.merge_record(later.record);
        self.entry.merge_entry(later.entry);
        self.byte_count += later.byte_count;
        self.truncation_block = later.truncation_block.or(self.truncation_block);
        self
    }
}

/// The acknowledgement of a sync, with the signed messages that it has released.
#[derive(Debug, Default)]
pub struct Persisted {
    pub(crate) messages: Vec<PeerMessage>,
    pub(crate) suspects: Vec<PeerMessage>,
    /// The number of [`WalCommand`]s that this acknowledges.
    pub(crate) command_count: usize,
    pub(crate) byte_count: usize,
}

impl Persisted {
    /// Returns the messages to broadcast.
    pub fn get_messages(&self) -> &[PeerMessage] {
        &self.messages
    }

    /// Returns the suspects. They are signed in advance, and only ordering may send them.
    pub fn get_suspects(&self) -> &[PeerMessage] {
        &self.suspects
    }
}

/// What the WAL held at start.
#[derive(Debug)]
pub struct RecoveredLog {
    /// The newest voting record.
    pub record: VotingRecord,
    /// The merged entries of all appends.
    pub entry: LogEntry,
    /// Whether an incomplete last append was dropped.
    pub had_torn_tail: bool,
}

impl RecoveredLog {
    /// Continues as `replica` in the epoch of `committee`. The blocks and votes of an earlier one are dropped.
    pub fn enter_epoch(
        &mut self,
        committee: &Committee,
        replica: ReplicaIndex,
    ) -> Result<(), EpochRefusal> {
        let record = self.record.enter_epoch(committee, replica)?;
        if record.get_epoch() != self.record.get_epoch() {
            self.entry = LogEntry::default();
        }
        self.record = record;
        Ok(())
    }

    /// Returns the voting record.
    pub fn get_record(&self) -> &VotingRecord {
        &self.record
    }
}

/// Creates the WAL of a founder of a network, with `record`. Only initialization may call this.
pub fn create_voting_record(
    file_system: Arc<dyn FileSystem>,
    directory: &Path,
    config: WalConfig,
    record: &VotingRecord,
) -> Result<(), WalError> {
    Wal::create_log(file_system, directory, config, &encode_first_append(record)).map(drop)
}

/// Returns the only append of a new WAL with `record`.
pub fn encode_first_append(record: &VotingRecord) -> Vec<u8> {
    encode_value(&(APPEND_TAG, record, LogEntry::default()))
}

fn decode_append(mut bytes: &[u8]) -> Result<(VotingRecord, LogEntry), WalStageError> {
    match bytes {
        [APPEND_TAG, content @ ..] => Ok(decode_value(content)?),
        _ => Ok((
            VotingRecord::decode_version_1(&mut bytes)?,
            LogEntry::decode_version_1(bytes)?,
        )),
    }
}

/// A block's reset number and height. A lossy view reset continues below the blocks that it drops.
type ChainPosition = (u64, Height);

fn get_position(block: BlockRef) -> ChainPosition {
    (block.view.get_reset_number(), block.height)
}

fn get_max_position(entry: &LogEntry) -> ChainPosition {
    let positions = entry
        .blocks
        .iter()
        .map(|full| get_position(full.block.get_ref()));
    positions.max().unwrap_or_default()
}

/// The owner of the WAL.
#[derive(Debug)]
pub struct WalStage {
    wal: Wal,
    /// The [`get_max_position`] of each retained append.
    positions: VecDeque<ChainPosition>,
    buffer: Vec<u8>,
}

impl WalStage {
    /// Reads the WAL. If it is missing or damaged, replaces it with one that records the loss.
    pub fn open_log(
        file_system: Arc<dyn FileSystem>,
        directory: &Path,
        config: WalConfig,
        committee: &Committee,
    ) -> Result<(Self, RecoveredLog), WalStageError> {
        let mut log = RecoveredLog {
            record: VotingRecord::new_lost(committee),
            entry: LogEntry::default(),
            had_torn_tail: false,
        };
        let mut positions = VecDeque::new();
        let wal = match Wal::open_log(Arc::clone(&file_system), directory)? {
            WalRecovery::Intact {
                wal,
                appends,
                had_torn_tail,
            } => {
                for append in appends {
                    let (record, entry) = decode_append(&append.bytes)?;
                    if record.get_epoch() != log.record.get_epoch() {
                        log.entry = LogEntry::default();
                    }
                    log.record = record;
                    positions.push_back(get_max_position(&entry));
                    log.entry.merge_entry(entry);
                }
                log.had_torn_tail = had_torn_tail;
                *wal
            }
            WalRecovery::Lost(loss) => {
                tracing::warn!(%loss, "the voting record is lost");
                let first_append = encode_first_append(&log.record);
                positions.push_back(ChainPosition::default());
                Wal::create_log(file_system, directory, config, &first_append)?
            }
        };
        let buffer = Vec::new();
        Ok((
            Self {
                wal,
                positions,
                buffer,
            },
            log,
        ))
    }

    /// Writes `commands` as one append with one sync. An error is fatal.
    pub fn handle_commands(
        &mut self,
        commands: Vec<WalCommand>,
    ) -> Result<Persisted, WalStageError> {
        let command_count = commands.len();
        let Some(command) = commands.into_iter().reduce(WalCommand::merge_command) else {
            return Ok(Persisted::default());
        };
        if let Some(block) = command.truncation_block {
            // The checkpoint's own block stays, because its calendar time bounds that of its child.
            self.wal.truncate_while(|height| {
                let is_obsolete = |position: &mut ChainPosition| {
                    height <= block.height.0.saturating_sub(1) || *position < get_position(block)
                };
                self.positions.pop_front_if(is_obsolete).is_some()
            });
        }
        let mut messages = command
            .record
            .persist_and_sign(self.build_append(&command.entry))?;
        let is_suspect = |message: &mut PeerMessage| matches!(message, PeerMessage::Suspect(_));
        Ok(Persisted {
            suspects: messages.extract_if(.., is_suspect).collect(),
            messages,
            command_count,
            byte_count: command.byte_count,
        })
    }

    /// Appends and syncs the changed `record` of a stopped replica.
    pub fn store_record(&mut self, record: &VotingRecord) -> Result<(), WalError> {
        self.build_append(&LogEntry::default())
            .append_and_sync(record)
    }

    /// Returns the append that stores `entry` with a voting record.
    pub fn build_append<'a>(
        &'a mut self,
        entry: &'a LogEntry,
    ) -> impl DurableLog<Error = WalError> {
        Append { stage: self, entry }
    }

    /// See [`Wal::check_invariants`].
    pub fn check_invariants(&self) {
        self.wal.check_invariants();
    }

    /// Returns the size of the appends that have not been truncated.
    pub fn get_size_bytes(&self) -> u64 {
        self.wal.get_retained_size()
    }
}

struct Append<'a> {
    stage: &'a mut WalStage,
    entry: &'a LogEntry,
}

impl DurableLog for Append<'_> {
    type Error = WalError;

    fn append_and_sync(self, record: &VotingRecord) -> Result<(), WalError> {
        let WalStage {
            wal,
            positions,
            buffer,
        } = self.stage;
        positions.push_back(get_max_position(self.entry));
        buffer.clear();
        encode_into(&(APPEND_TAG, record, self.entry), buffer);
        wal.append_parts(&[buffer], self.entry.get_max_height().0)
    }
}
