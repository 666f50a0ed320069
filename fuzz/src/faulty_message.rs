//! What a faulty replica sends: a well-formed message, optionally changed in its encoding and
//! signed again. Changing the encoding reaches every field of every message without naming it.

use arbitrary::Arbitrary;
use borsh::BorshDeserialize;
use heronfield_protocol::peer_message::Proposal;
use heronfield_protocol::view_start::{ChainReport, FastChain, ReportMessage, ViewStart};
use heronfield_protocol::{
    Block, BlockHeader, Certificate, Commit, Evidence, FastVote, Height, PeerMessage, Prepare,
    ReplicaIndex, Request, RulesVersion, Signed, Statement, Suspect, Timeout, TimeoutMessage,
    Timestamp, View, ViewReport, encode_value,
};

use crate::replica::ClusterKeys;
use crate::traffic_log::{Age, TrafficLog};

#[derive(Arbitrary, Debug)]
pub struct FaultyMessage {
    template: Template,
    /// Each at a byte offset.
    changes: Vec<(u16, Change)>,
    /// Whether a changed vote keeps its signature, which is then invalid.
    keeps_signature: bool,
}

#[derive(Arbitrary, Debug)]
enum Template {
    /// A message that any replica has sent.
    Recorded {
        kind_selector: u8,
        age: Age,
    },
    Built(BuiltMessage),
}

#[derive(Arbitrary, Debug)]
enum BuiltMessage {
    Proposal {
        parent: Age,
        requests: Vec<Age>,
        view_proof: Option<Age>,
        view_start: Option<StartTemplate>,
    },
    Prepare(Age),
    Commit(Age),
    FastVote(Age),
    /// With the certificate of a recorded report or else of genesis, and a chain of these blocks.
    Report(Option<Age>, Vec<Age>),
    GetReportedBlock(Age),
    ReportedBlock(Age, Vec<Age>),
    Suspect,
    /// With the sender's own suspect as evidence, and a hidden high certificate.
    Timeout,
    Requests(Vec<Age>),
    Announcement(u64, u8, Vec<Age>),
    Acknowledgement(u8, Vec<u8>),
    Inventory(u8, Vec<Age>),
    GetBlocks(Age, u8),
    Blocks(Age, Vec<Age>),
    GetBodies(Age, Vec<u8>),
    Bodies(Age, Vec<Age>),
    ViewChangeRequest,
    Encoded([u8; 32]),
}

#[derive(Arbitrary, Debug)]
enum StartTemplate {
    Recorded(Age),
    /// These recorded reports, with the highest of their certificates.
    Reports(Vec<Age>),
}

#[derive(Arbitrary, Debug)]
enum Change {
    AddToByte(i8),
    WriteSmallInteger(u8),
    /// Writes `u64::MAX`, shifted right and reduced by these values.
    WriteLargeInteger(Option<u8>, Option<u8>),
    WriteBlockDigest(Age),
    WriteRequestDigest(Age),
}

/// What a faulty replica knows.
pub struct FaultySender<'a> {
    pub index: ReplicaIndex,
    pub view: View,
    pub wall_time: Timestamp,
    pub keys: &'a ClusterKeys,
    pub log: &'a TrafficLog,
}

impl FaultySender<'_> {
    /// Returns `None` if `faulty` refers to nothing that exists, or does not decode.
    pub fn build_message(&self, faulty: FaultyMessage) -> Option<PeerMessage> {
        let mut message = match faulty.template {
            Template::Recorded { kind_selector, age } => {
                self.log.select_message(kind_selector, age)?.clone()
            }
            Template::Built(built) => self.build_template(built)?,
        };
        self.sign_message(&mut message);
        if faulty.changes.is_empty() {
            return Some(message);
        }
        let mut bytes = encode_value(&message);
        for (offset, change) in faulty.changes {
            let offset = usize::from(offset) % bytes.len();
            let new_bytes = self.build_replacement(change, bytes[offset])?;
            bytes[offset..]
                .iter_mut()
                .zip(new_bytes)
                .for_each(|(byte, new_byte)| *byte = new_byte);
        }
        let mut message = PeerMessage::deserialize(&mut &bytes[..]).ok()?;
        if !faulty.keeps_signature {
            self.sign_message(&mut message);
        }
        Some(message)
    }

    fn build_template(&self, built: BuiltMessage) -> Option<PeerMessage> {
        let get_block = |age: Age| age.select_item(&self.log.blocks);
        let list_requests = |ages: Vec<Age>| {
            Vec::from_iter(
                ages.iter()
                    .filter_map(|age| age.select_item(&self.log.requests).cloned()),
            )
        };
        let list_digests = |ages| {
            list_requests(ages)
                .iter()
                .map(Request::get_digest)
                .collect()
        };
        let list_indexes =
            |indexes: Vec<u8>| indexes.iter().map(|&index| u16::from(index % 4)).collect();
        Some(match built {
            BuiltMessage::Proposal {
                parent,
                requests,
                view_proof,
                view_start,
            } => {
                let parent =
                    get_block(parent).map_or(self.keys.committee.get_start_block(), Block::get_ref);
                let block = Block::new(BlockHeader {
                    rules: RulesVersion::CURRENT,
                    view: self.view,
                    height: Height(parent.height.0.wrapping_add(1)),
                    parent_digest: parent.digest,
                    timestamp: self.wall_time,
                    calendar_time: self.wall_time,
                    request_digests: list_digests(requests),
                    ..BlockHeader::default()
                });
                let view_proof =
                    view_proof.and_then(|age| age.select_item(&self.log.view_proofs).cloned());
                PeerMessage::Proposal(Box::new(Proposal {
                    block,
                    view_proof,
                    view_start: view_start.and_then(|template| self.build_view_start(template)),
                }))
            }
            BuiltMessage::Prepare(age) => {
                PeerMessage::Prepare(self.sign_statement(Prepare(get_block(age)?.get_ref())))
            }
            BuiltMessage::Commit(age) => {
                PeerMessage::Commit(self.sign_statement(Commit(get_block(age)?.get_ref())))
            }
            BuiltMessage::FastVote(age) => {
                PeerMessage::FastVote(self.sign_statement(FastVote(get_block(age)?.get_ref())))
            }
            BuiltMessage::Report(report, ages) => {
                let report = report.and_then(|age| age.select_item(&self.log.reports));
                let high_certificate = report.map_or_else(
                    || Certificate::for_genesis(&self.keys.committee),
                    |report| report.high_certificate.clone(),
                );
                let chain = FastChain {
                    contents_digests: ages
                        .into_iter()
                        .filter_map(get_block)
                        .map(Block::get_contents_digest)
                        .collect(),
                    leader_signature: report
                        .and_then(|report| report.chain_report.chain.leader_signature),
                };
                let high_block = high_certificate.statement.0;
                let report = self.sign_statement(ViewReport {
                    view: self.view,
                    high_block,
                    last_digest: chain.get_last_block(high_block).digest,
                });
                PeerMessage::Report(Box::new(ReportMessage {
                    chain_report: ChainReport { report, chain },
                    high_certificate,
                }))
            }
            BuiltMessage::GetReportedBlock(age) => {
                PeerMessage::GetReportedBlock(get_block(age)?.get_digest())
            }
            BuiltMessage::ReportedBlock(age, ages) => PeerMessage::ReportedBlock {
                block: get_block(age)?.clone(),
                requests: list_requests(ages),
            },
            BuiltMessage::Suspect => PeerMessage::Suspect(self.sign_statement(Suspect(self.view))),
            BuiltMessage::Timeout => {
                let high_certificate = Certificate::for_genesis(&self.keys.committee);
                PeerMessage::Timeout(Box::new(TimeoutMessage {
                    timeout: self.sign_statement(Timeout {
                        view: self.view,
                        high_slot: high_certificate.get_slot(),
                    }),
                    evidence: Evidence::Handover(self.sign_statement(Suspect(self.view))),
                    high_certificate,
                    view_proof: None,
                }))
            }
            BuiltMessage::Requests(ages) => PeerMessage::Requests(list_requests(ages)),
            BuiltMessage::Announcement(time_us, number, ages) => PeerMessage::Announcement {
                committed_until: Timestamp(time_us),
                number: number.into(),
                digests: list_digests(ages),
            },
            BuiltMessage::Acknowledgement(number, indexes) => PeerMessage::Acknowledgement {
                number: (number % 4).into(),
                missing_indexes: list_indexes(indexes),
            },
            BuiltMessage::Inventory(height, ages) => PeerMessage::Inventory {
                received_height: Height(height.into()),
                short_ids: list_digests(ages)
                    .iter()
                    .map(|digest| u64::from_le_bytes(digest.0.as_chunks().0[0]))
                    .collect(),
            },
            BuiltMessage::GetBlocks(age, height) => PeerMessage::GetBlocks {
                digest: get_block(age)?.get_digest(),
                min_height: Height(height.into()),
            },
            BuiltMessage::Blocks(age, ages) => PeerMessage::Blocks {
                digest: get_block(age)?.get_digest(),
                blocks: [age]
                    .into_iter()
                    .chain(ages)
                    .filter_map(get_block)
                    .cloned()
                    .collect(),
            },
            BuiltMessage::GetBodies(age, indexes) => PeerMessage::GetBodies {
                block_digest: get_block(age)?.get_digest(),
                indexes: list_indexes(indexes),
            },
            BuiltMessage::Bodies(age, ages) => PeerMessage::Bodies {
                block_digest: get_block(age)?.get_digest(),
                requests: list_requests(ages),
            },
            BuiltMessage::ViewChangeRequest => PeerMessage::ViewChangeRequest(self.view),
            BuiltMessage::Encoded(bytes) => PeerMessage::deserialize(&mut &bytes[..]).ok()?,
        })
    }

    fn build_view_start(&self, template: StartTemplate) -> Option<ViewStart> {
        let ages = match template {
            StartTemplate::Recorded(age) => return age.select_item(&self.log.view_starts).cloned(),
            StartTemplate::Reports(ages) => ages,
        };
        let mut messages = Vec::from_iter(
            ages.iter()
                .filter_map(|age| age.select_item(&self.log.reports)),
        );
        messages.sort_by_key(|message| message.chain_report.report.signer);
        let certificates = messages.iter().map(|message| &message.high_certificate);
        Some(ViewStart {
            view: self.view,
            high_certificate: certificates
                .max_by_key(|certificate| certificate.get_slot())?
                .clone(),
            reports: Vec::from_iter(messages.iter().map(|message| message.chain_report.clone())),
        })
    }

    fn build_replacement(&self, change: Change, old_byte: u8) -> Option<Vec<u8>> {
        Some(match change {
            Change::AddToByte(addend) => vec![old_byte.wrapping_add_signed(addend)],
            Change::WriteSmallInteger(value) => encode_value(&u64::from(value)),
            Change::WriteLargeInteger(shift, reduction) => {
                let value = u64::MAX >> (shift.unwrap_or(0) % 56);
                encode_value(&(value - u64::from(reduction.unwrap_or(0))))
            }
            Change::WriteBlockDigest(age) => {
                encode_value(&age.select_item(&self.log.blocks)?.get_digest())
            }
            Change::WriteRequestDigest(age) => {
                encode_value(&age.select_item(&self.log.requests)?.get_digest())
            }
        })
    }

    /// Makes a vote the sender's own.
    fn sign_message(&self, message: &mut PeerMessage) {
        match message {
            PeerMessage::Prepare(vote) => *vote = self.sign_statement(vote.statement),
            PeerMessage::Commit(vote) => *vote = self.sign_statement(vote.statement),
            PeerMessage::FastVote(vote) => *vote = self.sign_statement(vote.statement),
            PeerMessage::Report(message) => {
                let report = &mut message.chain_report.report;
                *report = self.sign_statement(report.statement)
            }
            PeerMessage::Suspect(vote) => *vote = self.sign_statement(vote.statement),
            PeerMessage::Checkpoint(vote) => *vote = self.sign_statement(vote.statement),
            PeerMessage::Timeout(message) => {
                message.timeout = self.sign_statement(message.timeout.statement)
            }
            _ => {}
        }
    }

    fn sign_statement<S: Statement>(&self, statement: S) -> Signed<S> {
        let key = &self.keys.consensus_keys[usize::from(self.index)];
        Signed::sign_statement(statement, self.index, key, &self.keys.committee)
    }
}
