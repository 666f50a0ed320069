//! Checks the outcome of every committed operation against the [`Model`] (P2).
//!
//! No replica need send a given reply, so each block is executed once more here, without faults.
//! The model checks those outcomes, and every reply of a replica must equal one of them.

use std::convert::Infallible;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use hashbrown::HashMap;
use heronfield_ledger::{
    BlockOutput, Executor, HashSeed, HistoryIndex, HistoryReader, IndexSource, PageSource,
    RequestContent, Span, Tables,
};
use heronfield_model::{IdWindow, Mismatch, Model};
use heronfield_pipeline::CommittedBlock;
use heronfield_protocol::outcome::decode_outcomes;
use heronfield_protocol::record::split_records;
use heronfield_protocol::{
    BankId, Block, BlockContext, BlockRef, Committee, Compact, Genesis, OperationId, Record,
    ResetPayload, Seal,
};
use heronfield_workload::settlement::classify_event;

use crate::coverage::Coverage;

/// Every record since genesis, without an index.
struct History {
    records: Vec<Vec<u8>>,
    id_window: IdWindow,
    /// The lowest index that the current query has read.
    min_read_index: AtomicU64,
}

/// The reply to one execution of a request, by a replica that has every record.
#[derive(Debug, Default)]
pub struct ExpectedReply {
    pub payload: Bytes,
    /// Whether it is that of a query which reads a record that has left the state.
    pub reads_expired_record: bool,
}

impl HistoryReader for History {
    type Error = Infallible;

    fn read_record(&self, record_index: u64, output: &mut Vec<u8>) -> Result<(), Infallible> {
        output.extend(&self.records[record_index as usize]);
        Ok(())
    }

    fn get_first_id_index(&self) -> Option<u64> {
        self.id_window.get_first_index()
    }

    fn find_expired_id(&self, id: (BankId, OperationId)) -> Result<Option<u64>, Self::Error> {
        Ok(self.id_window.find_record_index(id))
    }
}

impl IndexSource for History {
    fn read_activity_index(&self, _: Span, _: Range<usize>) -> Option<Bytes> {
        None
    }

    fn discard_activity_index(&self, _: Span) {}
}

impl PageSource for History {
    type Error = Infallible;

    fn read_records(&self, Range { start, end }: Range<u64>) -> Result<Option<Bytes>, Infallible> {
        self.min_read_index.fetch_min(start, Ordering::Relaxed);
        Ok(Some(
            self.records[start as usize..end as usize].concat().into(),
        ))
    }
}

pub struct OutcomeChecker {
    executor: Executor,
    history: History,
    model: Option<Model>,
    /// That of the last block that has ended an epoch.
    seal: Option<Seal>,
}

impl OutcomeChecker {
    pub fn new(genesis: &Genesis, tables: Tables, has_model: bool) -> Self {
        let (cluster_id, parameters) = (genesis.compute_cluster_id(), genesis.parameters);
        let operator_keys = Vec::from_iter(genesis.replicas.iter().map(|keys| keys.operator_key));
        let accounts = tables.iterate_accounts();
        let model = Model::new(
            cluster_id,
            parameters,
            &operator_keys,
            &genesis.banks,
            accounts,
        )
        .with_genesis_time(genesis.timestamp)
        .with_replicas(&genesis.replicas);
        let index = HistoryIndex::new(&parameters, HashSeed([0; 16]), 0..0);
        Self {
            executor: Executor::new(tables, index, parameters, cluster_id)
                .expect("the history is empty")
                .with_genesis_time(genesis.timestamp),
            history: History {
                records: Vec::new(),
                id_window: IdWindow::new(parameters),
                min_read_index: AtomicU64::default(),
            },
            model: has_model.then_some(model),
            seal: None,
        }
    }

    pub fn get_sealed_block(&self) -> Option<BlockRef> {
        self.seal.map(|seal| seal.block)
    }

    /// Returns the context in which `block` is executed. Of an epoch that has ended, only that of a view reset is.
    pub fn find_context(&self, block: &Block) -> Option<BlockContext> {
        let context = block.get_context();
        match self
            .seal
            .filter(|seal| block.epoch <= seal.block.height.get_epoch())
        {
            Some(Seal {
                timestamp,
                calendar_time,
                ..
            }) => context.reset_number.and(Some(BlockContext {
                timestamp,
                calendar_time,
                ..context
            })),
            None => Some(context),
        }
    }

    /// Checks the next block, and returns the reply to each of its requests.
    pub fn check_block(
        &mut self,
        committed: &CommittedBlock,
        newest: &Committee,
        coverage: &mut Coverage,
    ) -> Result<Vec<ExpectedReply>, Mismatch> {
        let committee = newest
            .find_committee(committed.block.epoch)
            .unwrap_or(newest);
        self.executor.set_committee(committee.clone());
        let context = self
            .find_context(&committed.block)
            .expect("the block is executed");
        let replies = self.execute_block(committed, context, coverage);
        let Some(model) = &mut self.model else {
            return Ok(replies);
        };
        let mut requests = &committed.requests[..];
        match context.reset_number {
            Some(reset_number) => {
                let lists = std::mem::take(&mut requests)
                    .iter()
                    .flat_map(|request| ResetPayload::decode_exact(request.get_payload()));
                let carried = Vec::from_iter(lists.flat_map(|list| list.to_vec()));
                model.execute_reset(context, reset_number, &carried);
            }
            None => model.start_block(context),
        }
        for (request, reply) in requests.iter().zip(&replies) {
            let outcomes =
                decode_outcomes(&reply.payload, request.get_operation_count()).unwrap_or_default();
            outcomes
                .iter()
                .for_each(|outcome| coverage.count_path(outcome.result.as_str()));
            model.check_request(request.get_header(), request.get_payload(), &outcomes)?;
        }
        model.finish_block();
        let expired_count = self.executor.get_tables().get_first_retained_index() as usize;
        model.expire_records(&self.history.records[..expired_count]);
        Ok(replies)
    }

    fn execute_block(
        &mut self,
        committed: &CommittedBlock,
        context: BlockContext,
        coverage: &mut Coverage,
    ) -> Vec<ExpectedReply> {
        // The end of a digest only addresses the reply, so it can name the position in the block.
        let contents =
            Vec::from_iter((0_u64..).zip(&committed.requests).map(|(index, request)| {
                let mut digest = request.get_digest();
                digest.0[24..].copy_from_slice(&index.to_le_bytes());
                RequestContent {
                    header: request.get_header(),
                    digest,
                    payload: request.get_payload(),
                    should_reply: true,
                }
            }));
        let output = self
            .executor
            .execute_requests(context, &contents, &self.history);
        let BlockOutput {
            records,
            replies,
            page_jobs,
            replica_change,
            ..
        } = output.expect("the history is intact");
        let seal = replica_change.map(|change| Seal {
            block: committed.block.get_ref(),
            timestamp: context.timestamp,
            calendar_time: context.calendar_time,
            proposal_digest: change.proposal.compute_digest(),
        });
        self.seal = seal.or(self.seal);
        for encoded in split_records(&records).flatten() {
            if let Some(kind) = classify_event(&decode_record(encoded).event) {
                coverage.count_path(kind);
            }
            self.history.records.push(encoded.to_vec());
        }
        let expired_count = self.executor.get_tables().get_first_retained_index() as usize;
        let History {
            records, id_window, ..
        } = &mut self.history;
        id_window.expire_records(&records[..expired_count], committed.block.rules);
        let mut replies = Vec::from_iter(replies.into_iter().map(|reply| (reply, false)));
        for mut job in page_jobs {
            *self.history.min_read_index.get_mut() = u64::MAX;
            let mut steps = std::iter::repeat_with(|| job.run_step(&self.history));
            let reply = steps.find_map(Result::transpose).and_then(Result::ok);
            let is_expired = job.is_expired_record(*self.history.min_read_index.get_mut());
            replies.extend(reply.map(|reply| (reply, is_expired)));
        }
        let mut expected_replies = HashMap::new();
        for (reply, reads_expired_record) in replies {
            expected_replies
                .entry(reply.request_digest)
                .or_insert(ExpectedReply {
                    payload: reply.payload,
                    reads_expired_record,
                });
        }
        let take_reply = |content: &RequestContent<'_>| {
            expected_replies.remove(&content.digest).unwrap_or_default()
        };
        contents.iter().map(take_reply).collect()
    }
}

fn decode_record(encoded: &[u8]) -> Record<'_> {
    Record::decode_exact(encoded).expect("the executor writes valid records")
}
