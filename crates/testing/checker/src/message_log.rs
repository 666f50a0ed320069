//! The record of signed messages as their receivers saw them.
//!
//! ```text
//! genesis.json, epochs.json    the keys that verify the signatures
//! byzantine.json               the consensus keys that were set to sign Byzantine messages
//! receiver-N-TIME.messages     one file per process: borsh-encoded `ReceivedStatement`s
//! ```
//!
//! A receiver writes each message through to the kernel before acting on it, so killing it loses
//! nothing that had an effect. A truncated last record is ignored.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::hash::{BuildHasher, RandomState};
use std::io::{self, BufRead, BufReader, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use hashbrown::{HashMap, HashSet};
use heronfield_protocol::{
    Committee, Epoch, EpochProof, Genesis, PeerMessage, PublicKey, ReplicaIndex, SignedStatement,
    Timestamp,
};
use serde::Serialize;

use super::signatures::{SignatureChecker, encode_content, get_statement_key};
use super::violation::Violations;

const GENESIS_NAME: &str = "genesis.json";
const PROOFS_NAME: &str = "epochs.json";
const BYZANTINE_KEYS_NAME: &str = "byzantine.json";
const EXTENSION: &str = "messages";

/// One signed statement, alone or from inside a certificate, at the moment of its arrival.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct ReceivedStatement {
    /// The receiver's wall clock.
    pub received_at: Timestamp,
    /// The replica whose connection delivered the statement. It need not be the signer.
    pub sender: ReplicaIndex,
    /// The statement.
    pub statement: SignedStatement,
}

/// What [`MessageLog::check_signatures`] found.
#[derive(Debug, Default, Serialize)]
pub struct SignatureReport {
    /// Number of received statements, counting every copy.
    pub signed_messages_checked: u64,
    /// The conflicting statements of honest replicas.
    #[serde(skip)]
    pub violations: Violations,
}

/// A directory of recorded messages.
#[derive(Clone, Debug)]
pub struct MessageLog {
    directory: PathBuf,
}

impl MessageLog {
    /// Names the log in `directory`.
    pub fn new(directory: impl Into<PathBuf>) -> Self {
        Self {
            directory: directory.into(),
        }
    }

    /// Creates an empty log for the cluster of `genesis_path`.
    pub fn create_directory(&self, genesis_path: &Path) -> Result<()> {
        fs::create_dir_all(&self.directory)?;
        fs::copy(genesis_path, self.directory.join(GENESIS_NAME))?;
        self.write_committee(&Genesis::read_file(genesis_path)?.build_committee())?;
        self.write_byzantine_keys(&BTreeSet::new())
    }

    /// Records the proofs of every epoch up to that of `newest`.
    pub fn write_committee(&self, newest: &Committee) -> Result<()> {
        let proofs = serde_json::to_vec(&newest.list_proofs_since(Epoch(0)))?;
        Ok(fs::write(self.directory.join(PROOFS_NAME), proofs)?)
    }

    /// Records the consensus keys whose signatures P3 does not cover.
    pub fn write_byzantine_keys(&self, keys: &BTreeSet<PublicKey>) -> Result<()> {
        Ok(fs::write(
            self.directory.join(BYZANTINE_KEYS_NAME),
            serde_json::to_vec(keys)?,
        )?)
    }

    /// Creates the file of one process of `receiver`.
    pub fn create_writer(&self, receiver: ReplicaIndex) -> Result<MessageWriter> {
        let name = format!(
            "receiver-{receiver}-{}.{EXTENSION}",
            Timestamp::read_clock().0
        );
        let path = self.directory.join(name);
        let file = File::options().append(true).create_new(true).open(&path);
        Ok(MessageWriter(file.with_context(|| {
            format!("cannot create {}", path.display())
        })?))
    }

    /// Calls `visit` with every recorded statement, in order of arrival within each process.
    pub fn visit_statements(&self, mut visit: impl FnMut(ReceivedStatement)) -> Result<()> {
        for entry in fs::read_dir(&self.directory)? {
            let path = entry?.path();
            if path
                .extension()
                .is_some_and(|extension| extension == EXTENSION)
            {
                read_statements(&path, &mut visit)
                    .with_context(|| format!("cannot read {}", path.display()))?;
            }
        }
        Ok(())
    }

    /// Checks P3. The first pass keeps 16 bytes per position and finds those with differing
    /// statements; the second examines only these.
    pub fn check_signatures(&self) -> Result<SignatureReport> {
        let first = Genesis::read_file(&self.directory.join(GENESIS_NAME))?.build_committee();
        let proofs: Vec<EpochProof> =
            serde_json::from_slice(&fs::read(self.directory.join(PROOFS_NAME))?)?;
        let byzantine_keys =
            serde_json::from_slice(&fs::read(self.directory.join(BYZANTINE_KEYS_NAME))?)?;
        let mut checker = SignatureChecker::new(first.follow_proofs(&proofs)?, byzantine_keys);
        let hasher = RandomState::new();
        let (mut content_hashes, mut disputed_keys) = (HashMap::new(), HashSet::new());
        let mut signed_messages_checked = 0;
        self.visit_statements(|ReceivedStatement { statement, .. }| {
            signed_messages_checked += 1;
            let key = get_statement_key(&statement);
            let content_hash = hasher.hash_one(encode_content(&statement));
            let first_hash = *content_hashes
                .entry(hasher.hash_one(key))
                .or_insert(content_hash);
            if first_hash != content_hash
                && checker
                    .list_honest_committees(statement.get_signer())
                    .next()
                    .is_some()
            {
                disputed_keys.insert(key);
            }
        })?;
        if !disputed_keys.is_empty() {
            self.visit_statements(|ReceivedStatement { statement, .. }| {
                if disputed_keys.contains(&get_statement_key(&statement)) {
                    checker.add_statement(statement);
                }
            })?;
        }
        Ok(SignatureReport {
            signed_messages_checked,
            violations: checker.get_violations().clone(),
        })
    }
}

fn read_statements(path: &Path, visit: &mut impl FnMut(ReceivedStatement)) -> io::Result<()> {
    let file = File::open(path)?;
    // A running receiver may be appending, so the end of the file must not move.
    let length = file.metadata()?.len();
    let mut reader = BufReader::with_capacity(1 << 20, io::Read::take(file, length));
    loop {
        match ReceivedStatement::deserialize_reader(&mut reader) {
            Ok(received) => visit(received),
            Err(_) if reader.fill_buf()?.is_empty() => return Ok(()),
            Err(error) => return Err(error),
        }
    }
}

/// Appends to the file of one process. Threads may share it.
#[derive(Debug)]
pub struct MessageWriter(File);

impl MessageWriter {
    /// Records every signed statement in `message`, with one write.
    pub fn record_message(&self, sender: ReplicaIndex, message: &PeerMessage) -> io::Result<()> {
        let (received_at, mut buffer) = (Timestamp::read_clock(), Vec::new());
        for statement in message.list_statements() {
            BorshSerialize::serialize(
                &ReceivedStatement {
                    received_at,
                    sender,
                    statement,
                },
                &mut buffer,
            )?;
        }
        (&self.0).write_all(&buffer)
    }
}
