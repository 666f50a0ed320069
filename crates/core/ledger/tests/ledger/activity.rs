//! Statements and feed pages.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use heronfield_ledger::{
    Activity, ActivityCollector, IndexSource, PageSource, Span, Subject, build_activity_index,
    merge_activity_indexes,
};
use heronfield_protocol::*;
use rand::rngs::StdRng;
use rand::{RngExt as _, SeedableRng as _};

use crate::harness::*;
use crate::workload::Workload;

const SEGMENT_RECORD_COUNT: u64 = 512;

pub struct TestSource {
    records: Vec<Vec<u8>>,
    segment_record_count: u64,
    first_stored_index: u64,
    pub indexes: BTreeMap<Span, Vec<u8>>,
    /// Covers half of the open segment.
    collector: Option<ActivityCollector>,
    read_record_count: AtomicU64,
    index_read_count: AtomicU64,
    pub discarded_count: AtomicU64,
}

impl TestSource {
    pub fn new(ledger: &TestLedger) -> Self {
        let records = ledger.history.records.clone();
        let segment_record_count = ledger.parameters.segment_record_count;
        let segments = records.chunks_exact(segment_record_count as usize);
        let (sealed_count, open_records) = (segments.len() as u64, segments.remainder());
        let mut collector = ActivityCollector::new(sealed_count, segment_record_count);
        let collected = open_records[..open_records.len() / 2].concat();
        collector.append_records(&mut &collected[..]).unwrap();
        let indexes = (0..).zip(segments).map(|(number, segment)| {
            let root = Digest::compute_encoded("test/span", &segment);
            let index = build_activity_index(number, segment_record_count, root, &segment.concat());
            (Span { level: 0, number }, index.unwrap())
        });
        let mut source = Self {
            indexes: indexes.collect(),
            records,
            segment_record_count,
            first_stored_index: 0,
            collector: Some(collector),
            read_record_count: AtomicU64::default(),
            index_read_count: AtomicU64::default(),
            discarded_count: AtomicU64::default(),
        };
        source.merge_indexes();
        source
    }

    /// Builds the index of each complete span from those of the segments.
    pub fn merge_indexes(&mut self) {
        let sealed_count = self.records.len() as u64 / self.segment_record_count;
        for level in 1..=Span::MAX_LEVEL {
            for number in 0..Span::from_segment(level, sealed_count).number {
                let span = Span { level, number };
                let index = merge_activity_indexes(self, span).unwrap();
                self.indexes.insert(span, index);
            }
        }
    }
}

impl IndexSource for TestSource {
    fn read_activity_index(&self, span: Span, Range { start, end }: Range<usize>) -> Option<Bytes> {
        self.index_read_count.fetch_add(1, Relaxed);
        let index = self.indexes.get(&span)?;
        Some(Bytes::copy_from_slice(
            &index[start.min(index.len())..end.min(index.len())],
        ))
    }

    fn get_span_root(&self, span: Span) -> Option<Digest> {
        let Range { start, end } = span.get_segment_numbers();
        let [start, end] = [start, end].map(|number| (number * self.segment_record_count) as usize);
        Some(Digest::compute_encoded(
            "test/span",
            &self.records.get(start..end)?,
        ))
    }

    fn has_matching_page_table(&self, _segment_number: u64) -> bool {
        true
    }

    fn discard_activity_index(&self, _span: Span) {
        self.discarded_count.fetch_add(1, Relaxed);
    }
}

impl PageSource for TestSource {
    type Error = ();

    fn read_records(&self, Range { start, end }: Range<u64>) -> Result<Option<Bytes>, ()> {
        assert_eq!(
            start / self.segment_record_count,
            (end - 1) / self.segment_record_count
        );
        self.read_record_count.fetch_add(end - start, Relaxed);
        Ok((start >= self.first_stored_index)
            .then(|| self.records[start as usize..end as usize].concat().into()))
    }

    fn find_collected_activity(&self, number: u64, subject: Subject) -> Option<(Activity, u64)> {
        let collector = self.collector.as_ref()?;
        (collector.get_segment_number() == number)
            .then(|| (collector.find_activity(subject), collector.get_end_index()))
    }
}

/// Queries cost nothing, so they add no record to the history that a [`TestSource`] copied.
pub fn build_parameters() -> Parameters {
    Parameters {
        segment_record_count: SEGMENT_RECORD_COUNT,
        retention_bytes: 60_000,
        min_retention_us: 0,
        old_read_cost_us: 0,
        recent_read_cost_us: 0,
        ..Parameters::default()
    }
}

/// Returns a ledger after a random workload, with the accounts as they were before each block.
fn build_history(seed: u64, segment_record_count: u64) -> (TestLedger, Vec<(Timestamp, Vec<i64>)>) {
    let parameters = Parameters {
        segment_record_count,
        ..build_parameters()
    };
    let (mut ledger, mut workload) = (TestLedger::new(parameters), Workload::new(seed));
    let mut balances = Vec::new();
    while ledger.history.records.len() < 5 * SEGMENT_RECORD_COUNT as usize + 100 {
        balances.push((
            ledger.now,
            (1..=ACCOUNT_COUNT)
                .map(|number| ledger.get_balance(number))
                .collect(),
        ));
        let requests = workload.generate_block(&ledger);
        ledger.execute_block(&requests);
    }
    // Every hold expires, so later blocks add no record.
    ledger.now.0 += 1_000_000;
    ledger.execute_block(&[]);
    (ledger, balances)
}

fn run_query(
    ledger: &mut TestLedger,
    source: &TestSource,
    bank_id: u32,
    query: ActivityQuery,
) -> Outcome {
    let mut output = ledger
        .try_execute_block(&[ledger.build_request(bank_id, &[Operation::Query(query)])])
        .unwrap();
    let reply = output.replies.pop().unwrap_or_else(|| {
        loop {
            if let Some(reply) = output.page_jobs[0].run_step(source).unwrap() {
                break reply;
            }
        }
    });
    decode_reply(&reply, 1).remove(0)
}

pub fn unwrap_page(outcome: Outcome) -> Page {
    let Detail::Page(page) = outcome.detail else {
        panic!("expected a page: {outcome:?}")
    };
    *page
}

pub fn read_pages(
    ledger: &mut TestLedger,
    source: &TestSource,
    (bank_id, account_id): (u32, Option<AccountId>),
    Range {
        start: mut start_index,
        end: end_index,
    }: Range<u64>,
    max_entry_count: u32,
) -> Vec<Page> {
    let mut pages = Vec::new();
    while start_index < end_index {
        let query = ActivityQuery::ReadPage {
            account_id,
            start_index,
            end_index,
            max_entry_count,
        };
        let page = unwrap_page(run_query(ledger, source, bank_id, query));
        assert!(page.start_index == start_index && page.end_index > start_index);
        assert!(page.entries.iterate_records().count() <= max_entry_count as usize);
        start_index = page.end_index;
        pages.push(page);
    }
    pages
}

/// Requires identical pages from all `sources`, with exactly the records that the bank sent.
/// Returns the number of pages.
pub fn check_pages_of_writes(
    ledger: &mut TestLedger,
    sources: &[&TestSource],
    bank_id: u32,
    mut indexes: Range<u64>,
    max_entry_count: u32,
) -> usize {
    let is_own = |record: &Record<'_>| match &record.event {
        Event::Write(write) => write.bank_id.0 == bank_id,
        Event::Repeat(repeat) => repeat.first.write.bank_id.0 == bank_id,
        _ => false,
    };
    let decode_entry = |index| {
        (
            index,
            Record::decode_exact(&sources[0].records[index as usize]).unwrap(),
        )
    };
    let expected = Vec::from_iter(
        indexes
            .clone()
            .map(decode_entry)
            .filter(|entry| is_own(&entry.1)),
    );
    let mut pages = Vec::new();
    while !indexes.is_empty() {
        let query = ActivityQuery::ReadWrites {
            start_index: indexes.start,
            end_index: indexes.end,
            max_entry_count,
        };
        let mut copies = sources
            .iter()
            .map(|source| unwrap_page(run_query(ledger, source, bank_id, query)));
        let page = copies.next().unwrap();
        assert!(page.start_index == indexes.start && page.end_index > indexes.start);
        assert!(copies.all(|copy| copy == page));
        indexes.start = page.end_index;
        pages.push(page);
    }
    assert_eq!(list_entries(&pages), expected);
    pages.len()
}

pub fn list_entries(pages: &[Page]) -> Vec<(u64, Record<'_>)> {
    pages
        .iter()
        .flat_map(|page| page.entries.iterate_records())
        .collect()
}

pub fn list_expected_feed(
    records: &[Vec<u8>],
    bank_id: u32,
    indexes: Range<u64>,
) -> Vec<(u64, Record<'_>)> {
    indexes
        .map(|index| {
            (
                index,
                Record::decode_exact(&records[index as usize]).unwrap(),
            )
        })
        .filter(|(_, record)| record.list_parties().any(|id| id.0 == bank_id))
        .collect()
}

/// With 4 records per segment, the history has spans of 16 and of 256 segments.
#[test]
fn add_statement_entries_up_to_the_balances_at_both_ends() {
    [4, SEGMENT_RECORD_COUNT]
        .into_iter()
        .for_each(check_statements);
}

fn check_statements(segment_record_count: u64) {
    let (mut ledger, balances) = build_history(1, segment_record_count);
    let (source, mut random) = (TestSource::new(&ledger), StdRng::seed_from_u64(1));
    assert!(
        ledger.follower.get_first_retained_index() > 0,
        "the test covers the archive"
    );
    for _ in 0..60 {
        let number = random.random_range(1..=ACCOUNT_COUNT);
        let subject @ (bank_id, account_id) = (
            build_opening_account(number).bank_id.0,
            Some(AccountId(number)),
        );
        let first = random.random_range(0..balances.len());
        let [(from, opening), (to, closing)] = [first, random.random_range(first..balances.len())]
            .map(|index| {
                (
                    Some(balances[index].0),
                    balances[index].1[number as usize - 1],
                )
            });
        let outcome = run_query(
            &mut ledger,
            &source,
            bank_id,
            ActivityQuery::FindRange {
                account_id,
                from,
                to,
            },
        );
        let Detail::Range(range) = outcome.detail else {
            panic!("expected a range: {outcome:?}")
        };
        let mut sum_range = |indexes| -> i64 {
            read_pages(&mut ledger, &source, subject, indexes, 0)
                .iter()
                .map(|page| page.net_amount.0)
                .sum()
        };
        assert_eq!(
            range.account.unwrap().balance.0 - sum_range(range.end_index..range.record_count),
            closing
        );
        assert_eq!(
            closing - sum_range(range.start_index..range.end_index),
            opening
        );
        let pages = read_pages(
            &mut ledger,
            &source,
            subject,
            range.start_index..range.end_index,
            7,
        );
        let get_change = |(_, record): &(u64, Record<'_>)| {
            record
                .get_movement()
                .unwrap()
                .get_change(AccountId(number))
                .unwrap()
                .0
        };
        assert_eq!(
            opening + list_entries(&pages).iter().map(get_change).sum::<i64>(),
            closing
        );
        let query = ActivityQuery::OpenStatement {
            account_id: AccountId(number),
            from,
            to,
            max_entry_count: 7,
        };
        let Detail::Statement(start) = run_query(&mut ledger, &source, bank_id, query).detail
        else {
            panic!("expected a statement")
        };
        assert_eq!(
            (start.opening_balance.0, start.closing_balance.0),
            (opening, closing)
        );
        let empty_page = Page::build_empty(range.start_index);
        assert_eq!(&start.first_page, pages.first().unwrap_or(&empty_page));
    }
}

#[test]
fn send_identical_pages_with_intact_missing_and_damaged_indexes() {
    [4, SEGMENT_RECORD_COUNT]
        .into_iter()
        .for_each(compare_pages_of_sources);
}

fn compare_pages_of_sources(segment_record_count: u64) {
    let (mut ledger, _) = build_history(2, segment_record_count);
    let mut random = StdRng::seed_from_u64(2);
    let [intact, mut missing, mut damaged] = [(); 3].map(|()| TestSource::new(&ledger));
    missing.indexes.clear();
    missing.collector = None;
    let mut indexes = damaged.indexes.values_mut();
    std::mem::swap(indexes.next().unwrap(), indexes.next().unwrap());
    for index in indexes {
        let offset = random.random_range(0..index.len());
        index[offset] ^= 1;
    }
    for _ in 0..100 {
        let number = random.random_range(1..=ACCOUNT_COUNT);
        let subject = (
            build_opening_account(number).bank_id.0,
            random.random_bool(0.5).then_some(AccountId(number)),
        );
        let start = random.random_range(0..intact.records.len() as u64);
        let indexes = start..random.random_range(start..=intact.records.len() as u64);
        let max_entry_count = [0, 13, u32::MAX][random.random_range(0..3)];
        let [pages, others @ ..] = [&intact, &missing, &damaged].map(|source| {
            read_pages(
                &mut ledger,
                source,
                subject,
                indexes.clone(),
                max_entry_count,
            )
        });
        assert_eq!(others, [pages.clone(), pages.clone()]);
        check_pages_of_writes(
            &mut ledger,
            &[&intact, &missing, &damaged],
            subject.0,
            indexes.clone(),
            max_entry_count,
        );
        if subject.1.is_none() && max_entry_count > 0 {
            assert_eq!(
                list_entries(&pages),
                list_expected_feed(&intact.records, subject.0, indexes)
            );
        }
    }
    assert!(intact.read_record_count.load(Relaxed) < missing.read_record_count.load(Relaxed));
    assert!(intact.discarded_count.load(Relaxed) == 0 && damaged.discarded_count.load(Relaxed) > 0);
}

#[test]
fn bound_the_reads_of_a_page_without_entries() {
    let mut ledger = TestLedger::new(build_parameters());
    // Each block of 64 records has one credit to bank 2, and markers of bank 3.
    for _ in 0..600 {
        let transfer = Operation::Write(ledger.build_write(build_transfer_command(1, 2, 1)));
        let markers = [(); 63].map(|()| Operation::Write(ledger.build_write(Command::Marker)));
        ledger.execute_block(&[
            ledger.build_request(1, &[transfer]),
            ledger.build_request(3, &markers),
        ]);
    }
    let (source, indexes) = (
        TestSource::new(&ledger),
        0..ledger.follower.get_record_count(),
    );
    assert!(check_pages_of_writes(&mut ledger, &[&source], 2, indexes.clone(), 100) >= 3);
    let feed_pages = read_pages(&mut ledger, &source, (3, None), indexes, 100);
    assert!(feed_pages.len() >= 3 && list_entries(&feed_pages).is_empty());
}

#[test]
fn open_a_statement_with_reads_that_do_not_grow_with_the_history() {
    let (mut ledger, _) = build_history(4, 4);
    let source = TestSource::new(&ledger);
    let segment_count = source.records.len() as u64 / 4;
    for number in 1..=ACCOUNT_COUNT {
        source.index_read_count.store(0, Relaxed);
        source.read_record_count.store(0, Relaxed);
        let query = ActivityQuery::OpenStatement {
            account_id: AccountId(number),
            from: Some(START_TIME),
            to: None,
            max_entry_count: 5,
        };
        let bank_id = build_opening_account(number).bank_id.0;
        assert_eq!(
            run_query(&mut ledger, &source, bank_id, query).result,
            ResultCode::Ok
        );
        let counts =
            [&source.index_read_count, &source.read_record_count].map(|count| count.load(Relaxed));
        assert!(
            counts.iter().all(|&count| count < segment_count / 4),
            "{counts:?} of {segment_count}"
        );
    }
}

#[test]
fn refuse_foreign_accounts_mixed_requests_and_discarded_history() {
    let (mut ledger, _) = build_history(3, SEGMENT_RECORD_COUNT);
    let first_stored_index = ledger.follower.get_first_retained_index();
    let source = TestSource {
        first_stored_index,
        ..TestSource::new(&ledger)
    };
    let account_id = Some(AccountId(1));
    let build_page_query = |start_index| ActivityQuery::ReadPage {
        account_id,
        start_index,
        end_index: u64::MAX,
        max_entry_count: 0,
    };
    let build_range_query = |from| ActivityQuery::FindRange {
        account_id,
        from,
        to: None,
    };
    for (bank_id, query, expected) in [
        (
            2,
            build_page_query(first_stored_index),
            ResultCode::Unauthorized,
        ),
        (2, build_range_query(None), ResultCode::Unauthorized),
        (1, build_page_query(first_stored_index), ResultCode::Ok),
        (1, build_page_query(u64::MAX), ResultCode::Ok),
        (
            1,
            build_page_query(first_stored_index - 1),
            ResultCode::TooOld,
        ),
        (1, build_range_query(None), ResultCode::Ok),
        (1, build_range_query(Some(ledger.now)), ResultCode::Ok),
        (1, build_range_query(Some(START_TIME)), ResultCode::TooOld),
    ] {
        assert_eq!(
            run_query(&mut ledger, &source, bank_id, query).result,
            expected,
            "{query:?}"
        );
    }
    let outcomes = ledger.submit_operations(1, &vec![Operation::Query(build_range_query(None)); 2]);
    assert_eq!(list_results(&outcomes), [ResultCode::Malformed; 2]);
}

#[test]
fn throttle_a_flood_of_queries() {
    let mut ledger = TestLedger::default();
    let query = ActivityQuery::FindRange {
        account_id: None,
        from: None,
        to: None,
    };
    let mut requests = vec![ledger.build_request(1, &[Operation::Query(query)]); 60];
    for (nonce, request) in (0..).zip(&mut requests) {
        request.header.nonce = nonce;
    }
    let output = ledger.try_execute_block(&requests).unwrap();
    assert_eq!((output.page_jobs.len(), output.replies.len()), (50, 10));
    assert_eq!(
        decode_reply(&output.replies[0], 1)[0].result,
        ResultCode::Throttled
    );
}
