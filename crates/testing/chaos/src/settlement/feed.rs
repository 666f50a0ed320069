//! Follows live feeds, and checks that they hold every effect once and in order.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;

use anyhow::{Result, bail, ensure};
use heronfield_client::{Client, QueryError};
use heronfield_model::Model;
use heronfield_protocol::{BankId, Command, Event, Page, Record, ResultCode};
use pollster::block_on;

use super::driver::{CONTROLLER_ID, Driver, SUPERVISOR_ID, is_member};
use super::member::AnsweredCall;

/// The records of all feeds, by record index.
pub type Records<'a> = BTreeMap<u64, Record<'a>>;

/// The pages that one member received.
pub struct ReceivedFeed {
    bank_id: BankId,
    pages: Vec<Page>,
}

impl ReceivedFeed {
    /// Follows the feed from the first record until it has reached `driver.feed_end_index`.
    pub fn follow_feed(client: &Client, driver: &Driver) -> Result<Self> {
        let (mut feed, mut pages) = (client.open_feed(Some(0)), Vec::new());
        while feed.get_cursor() < Some(driver.feed_end_index.load(Ordering::Relaxed)) {
            let page = match block_on(feed.read_page()) {
                Err(
                    QueryError::Timeout(_)
                    | QueryError::UnknownKey
                    | QueryError::Refused(ResultCode::Throttled),
                ) => {
                    continue;
                }
                page => page?,
            };
            for (_, record) in page.entries.iterate_records() {
                driver.coverage.add_event(&record.event);
            }
            pages.push(page);
        }
        Ok(Self {
            bank_id: client.get_bank_id(),
            pages,
        })
    }

    fn iterate_records(&self) -> impl Iterator<Item = (u64, Record<'_>)> {
        self.pages
            .iter()
            .flat_map(|page| page.entries.iterate_records())
    }
}

/// Merges the feeds, and checks that each holds exactly the records to which its member is a party.
/// Those of the supervising delegates must hold all.
pub fn merge_feeds(feeds: &[ReceivedFeed]) -> Result<Records<'_>> {
    let records = Records::from_iter(feeds.iter().flat_map(ReceivedFeed::iterate_records));
    for feed in feeds {
        let is_supervising = [SUPERVISOR_ID, CONTROLLER_ID].contains(&feed.bank_id);
        let expected = records
            .iter()
            .filter(|(_, record)| {
                is_supervising || record.list_parties().any(|id| id == feed.bank_id)
            })
            .map(|(&index, record)| (index, record.clone()));
        require_equal_items(
            &format!("the feed of bank {}", feed.bank_id),
            feed.iterate_records(),
            expected,
        )?;
    }
    Ok(records)
}

/// Checks `records` against the answers to `calls`, and against the `model` that has replayed them.
pub fn check_records(records: &Records<'_>, calls: &[AnsweredCall], model: &Model) -> Result<()> {
    check_writes(records, calls)?;
    check_movements(records, model)?;
    check_payment_ends(records, model)?;
    check_hold_releases(records)
}

fn check_writes(records: &Records<'_>, calls: &[AnsweredCall]) -> Result<()> {
    let expected = BTreeSet::from_iter(calls.iter().filter_map(|call| {
        let (write, outcome) = call.get_recorded_write()?;
        let has_effect = matches!(
            outcome.result,
            ResultCode::Ok | ResultCode::Offered | ResultCode::Queued
        );
        let is_listed = !matches!(
            write.command,
            Command::Marker | Command::AnswerPayment { .. }
        );
        (has_effect && is_listed).then_some((outcome.sequence, call.bank_id, write.id))
    }));
    let actual = records.values().filter_map(|record| match &record.event {
        Event::Write(write) if is_member(write.bank_id) => {
            Some((record.sequence, write.bank_id, write.id))
        }
        _ => None,
    });
    require_equal_items("the writes in the feeds", actual, expected)
}

fn check_movements(records: &Records<'_>, model: &Model) -> Result<()> {
    let mut changes = BTreeMap::<_, Vec<_>>::new();
    for record in records.values() {
        let Some(movement) = record.get_movement() else {
            continue;
        };
        for id in [movement.debit_account, movement.credit_account]
            .into_iter()
            .flatten()
        {
            let change = movement
                .get_change(id)
                .map(|change| (record.timestamp, change.0));
            changes.entry(id).or_default().extend(change);
        }
    }
    for id in BTreeSet::from_iter(changes.keys().chain(model.get_movements().keys())) {
        let [actual, expected] =
            [&changes, model.get_movements()].map(|lists| lists.get(id).into_iter().flatten());
        require_equal_items(&format!("the movements of account {id}"), actual, expected)?;
    }
    Ok(())
}

/// Checks that every offer and queued transfer ends exactly once, and as in the model.
fn check_payment_ends(records: &Records<'_>, model: &Model) -> Result<()> {
    let mut ends = Vec::from_iter(records.values().filter_map(|record| match &record.event {
        Event::PaymentEnded(ended) => Some((ended.get_payment_ref().key, ended.end.into())),
        _ => None,
    }));
    ends.sort_by_key(|&(key, _)| key);
    require_equal_items("the ends of payments", ends, model.iterate_payment_states())
}

/// Checks that every hold is released exactly once.
fn check_hold_releases(records: &Records<'_>) -> Result<()> {
    let mut open_holds = BTreeSet::new();
    for (index, record) in records {
        match &record.event {
            Event::Write(write) if matches!(write.command, Command::CreateHold(_)) => {
                open_holds.insert((write.bank_id, write.id));
            }
            Event::HoldReleased { hold, .. } => ensure!(
                open_holds.remove(&(hold.bank_id, hold.hold_id)),
                "record {index} releases {hold:?}, which is not open"
            ),
            _ => {}
        }
    }
    ensure!(
        open_holds.is_empty(),
        "the holds {open_holds:?} were never released"
    );
    Ok(())
}

/// Fails with the first difference between two sequences.
pub fn require_equal_items<T: PartialEq + std::fmt::Debug>(
    description: &str,
    actual: impl IntoIterator<Item = T>,
    expected: impl IntoIterator<Item = T>,
) -> Result<()> {
    let (mut actual, mut expected) = (actual.into_iter(), expected.into_iter());
    loop {
        match (actual.next(), expected.next()) {
            (None, None) => return Ok(()),
            (actual, expected) if actual == expected => {}
            (actual, expected) => bail!("{description}: got {actual:?}, expected {expected:?}"),
        }
    }
}
