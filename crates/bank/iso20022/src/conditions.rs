//! Reads the elements that decide whether and when a payment may settle.

use std::sync::Arc;

use heronfield_formats::text::Quoted;
use heronfield_formats::time::{CivilTime, TimeOfDay};
use heronfield_formats::time_zone::Day;
use heronfield_protocol::Timestamp;
use jiff::tz::Offset;

use super::block::Block;
use super::envelope::get_message_type;
use super::fields::Fields;
use super::terms::normalize_leaf;
use super::{BusinessTimeZone, IsoError, SCHEME_NAME};

/// Instruction codes that only ask for an advice by telephone or telecommunication.
const ADVICE_CODES: [&str; 4] = ["PHOA", "TELA", "PHOB", "TELB"];
/// The elements that can name the debited or the credited side.
const SETTLING_ELEMENTS: [&str; 5] = ["InstgAgt", "InstdAgt", "IntrmyAgt1", "Dbtr", "Cdtr"];

/// How a refusal names a time that has one reading, and one that has two.
const START_NAMES: [&str; 2] = ["FrTm", "in 1 of 2 readings, FrTm"];
const DEADLINE_ELEMENTS: [(&str, [&str; 2]); 3] = [
    (
        "SttlmTmReq/RjctTm",
        ["RjctTm", "in 1 of 2 readings of its offset, RjctTm"],
    ),
    (
        "SttlmTmReq/TillTm",
        ["TillTm", "in 1 of 2 readings of its offset, TillTm"],
    ),
    (
        "SttlmTmReq/CLSTm",
        ["CLSTm", "in 1 of 2 readings of its offset, CLSTm"],
    ),
];

/// A restriction on the settlement of a payment. Each `&str` is the name of an element.
#[derive(Clone, Debug)]
pub(super) enum Condition {
    /// The message never settles, for this reason.
    Unsupported(Arc<str>),
    /// The payment is rejected after this time.
    RejectAfter(&'static str, Timestamp),
    /// The payment is refused before this time.
    NotBefore(&'static str, Timestamp),
    /// `FrTm` without `IntrBkSttlmDt`: the payment is refused before this time on any day.
    NotBeforeTimeOfDay(Box<(TimeOfDay, BusinessTimeZone)>),
    /// The payment is refused after this time.
    NotAfter(&'static str, Timestamp),
}

impl Condition {
    /// Returns the name of the element and the time before which it refuses the payment, on the day of `now`.
    pub(super) fn get_start(&self, now: Timestamp) -> Option<(&'static str, Timestamp)> {
        match self {
            &Self::NotBefore(name, start) => Some((name, start)),
            Self::NotBeforeTimeOfDay(start) => {
                let (time, time_zone) = &**start;
                let readings = time_zone.list_readings(*time, Day::Containing(now));
                Some(("FrTm", time_zone.resolve_start(readings)))
            }
            _ => None,
        }
    }
}

impl From<String> for Condition {
    fn from(reason: String) -> Self {
        Self::Unsupported(reason.into())
    }
}

/// Returns why a transaction with `conditions` is never executed, whatever the time and the directory are.
pub(super) fn find_refusal(conditions: &[Condition]) -> Option<&str> {
    conditions.iter().find_map(|condition| match condition {
        Condition::Unsupported(reason) => Some(&**reason),
        _ => None,
    })
}

/// Returns the conditions that `GrpHdr` and the headers in the envelope put on every payment of the
/// message.
pub(super) fn read_message_conditions(
    outer_headers: &[&Block],
    header: Fields,
    message_name: &str,
) -> Result<Vec<Condition>, IsoError> {
    let reason = outer_headers
        .iter()
        .find_map(|block| find_unsupported_header(block, message_name))
        .or_else(|| find_unsupported_element(header.block));
    let mut conditions = Vec::from_iter(reason.map(Condition::from));
    for block in outer_headers {
        if let Some(time) = read_processing_time(block, header.time_zone)? {
            conditions.push(Condition::NotBefore("BizPrcgDt", time));
        }
    }
    if let Some(time) = header.find_time("XpryDtTm")? {
        conditions.extend(list_expiry_conditions(time, header)?);
    }
    Ok(conditions)
}

/// Returns the first and the last instant that the deadline `time` can mean. They differ for a local time that a change
/// of the offset repeats or skips, unless the first precedes the `CreDtTm` in `header`.
fn resolve_deadline(time: CivilTime, header: Fields) -> Result<[Timestamp; 2], IsoError> {
    let time_zone = header.time_zone;
    let (first, last) = (
        time_zone.resolve_earliest(time),
        time_zone.resolve_latest(time),
    );
    let precedes_message = first != last
        && header
            .find_time("CreDtTm")?
            .is_some_and(|created_at| first < time_zone.resolve_earliest(created_at));
    Ok([if precedes_message { last } else { first }, last])
}

/// Returns the conditions of an `XpryDtTm` with the value `time`.
fn list_expiry_conditions(time: CivilTime, header: Fields) -> Result<Vec<Condition>, IsoError> {
    let [first, last] = resolve_deadline(time, header)?;
    let refusal = (first != last).then_some(Condition::NotAfter(
        "in 1 of 2 readings of its offset, XpryDtTm",
        first,
    ));
    Ok(Vec::from_iter(
        refusal
            .into_iter()
            .chain([Condition::RejectAfter("XpryDtTm", last)]),
    ))
}

/// Appends the conditions of the `CdtTrfTxInf` in `fields`.
pub(super) fn read_payment_conditions(
    fields: Fields,
    header: Fields,
    conditions: &mut Vec<Condition>,
) -> Result<(), IsoError> {
    let reason = find_unsupported_element(fields.block)
        .or_else(|| find_contradiction(fields.block, header.block));
    conditions.extend(reason.map(Condition::from));
    let time_zone = fields.time_zone;
    let settlement_date = fields
        .find_time("IntrBkSttlmDt")?
        .or(header.find_time("IntrBkSttlmDt")?);
    if let Some(date) = settlement_date {
        conditions.push(Condition::NotBefore(
            "IntrBkSttlmDt",
            time_zone.resolve_latest(date),
        ));
    }
    let day = match settlement_date {
        Some(date) => Day::Stated(date),
        // West of UTC, the write's `created_at` may be earlier than this instant.
        None => Day::Containing(
            time_zone
                .resolve_earliest(header.require_element("CreDtTm", header.find_time("CreDtTm")?)?),
        ),
    };
    read_time_request(fields, header, day, conditions)?;
    for path in ["XpryDtTm", "AddtlDtTm/XpryDtTm"] {
        if let Some(time) = fields.find_time(path)? {
            conditions.extend(list_expiry_conditions(time, header)?);
        }
    }
    Ok(())
}

/// Appends the conditions of `SttlmTmReq`. A time with an offset has two readings, and the payment
/// settles only when both permit it, unless the one within the business day leaves no time to settle.
fn read_time_request(
    fields: Fields,
    header: Fields,
    day: Day,
    conditions: &mut Vec<Condition>,
) -> Result<(), IsoError> {
    let time_zone = fields.time_zone;
    let start_time = fields.find_time_of_day("SttlmTmReq/FrTm")?;
    let mut starts = start_time.map(|time| {
        time_zone
            .list_readings(time, day)
            .map(|reading| time_zone.resolve_latest(reading))
    });
    let (mut deadlines, mut is_literal) = (Vec::new(), false);
    for (path, names) in DEADLINE_ELEMENTS {
        let Some(time) = fields.find_time_of_day(path)? else {
            continue;
        };
        let [within_day, literal] = time_zone.list_readings(time, day);
        // Only a time without an offset, whose two readings are equal, can be repeated or skipped.
        let [within_day, literal] = match time.offset {
            Some(_) => [within_day, literal].map(|reading| time_zone.resolve_earliest(reading)),
            None => resolve_deadline(literal, header)?,
        };
        let day_start = match day {
            Day::Stated(date) => time_zone.resolve_earliest(date),
            // `Z` says nothing about the sender's day.
            Day::Containing(_) if time.offset == Some(Offset::UTC) => Timestamp(0),
            Day::Containing(created_at) => created_at,
        };
        let [first_start, literal_start] = starts.unwrap_or_default();
        let other = time.offset.map_or(within_day, |_| literal);
        is_literal |=
            within_day <= day_start.max(first_start) && other > day_start.max(literal_start);
        deadlines.push((names, time.offset.is_some(), [within_day, literal]));
    }
    if is_literal {
        let all_readings = deadlines
            .iter_mut()
            .filter_map(|(_, has_offset, readings)| has_offset.then_some(readings));
        all_readings
            .chain(&mut starts)
            .for_each(|readings| readings[0] = readings[1]);
    }
    if let Some([first, second]) = starts {
        let name = START_NAMES[usize::from(first != second)];
        conditions.push(Condition::NotBefore(name, first.max(second)));
    }
    if let (Some(time), Day::Containing(_), false) = (start_time, day, is_literal) {
        conditions.push(Condition::NotBeforeTimeOfDay(Box::new((
            time,
            time_zone.clone(),
        ))));
    }
    for (names, _, [first, second]) in deadlines {
        let name = names[usize::from(first != second)];
        conditions.push(Condition::NotAfter(name, first.min(second)));
        // A rejection is final, so it waits for the later reading.
        if names[0] == "RjctTm" {
            conditions.push(Condition::RejectAfter(names[0], first.max(second)));
        }
    }
    Ok(())
}

/// Returns the time before which the header `block` refuses its payments.
pub(super) fn read_processing_time(
    block: &Block,
    time_zone: &BusinessTimeZone,
) -> Result<Option<Timestamp>, IsoError> {
    let time = Fields::new(block, time_zone).find_time("BizPrcgDt")?;
    Ok(time.map(|time| time_zone.resolve_latest(time)))
}

pub(super) fn find_unsupported_header(block: &Block, message_name: &str) -> Option<String> {
    let reason = block.list_leaves().find_map(|(path, value)| {
        let predicate = match path {
            "CpyDplct" if value != "DUPL" => "marks a copy, which moves no money",
            "BizSvc" if value.split('.').any(is_advice) => "marks an advice, which moves no money",
            "BizSvc" if value.eq_ignore_ascii_case("TEST") => "marks a test, which moves no money",
            "MsgDefIdr" | "MsgName"
                if !value
                    .to_ascii_lowercase()
                    .contains(get_message_type(message_name)) =>
            {
                "is not the type of the message"
            }
            _ => return None,
        };
        Some(format!(
            "{}/{path} {} {predicate}",
            block.name,
            Quoted(value)
        ))
    });
    reason.or_else(|| block.violation.clone())
}

/// Checks the values of a `GrpHdr` or `CdtTrfTxInf` that need no other context.
pub(super) fn find_unsupported_element(block: &Block) -> Option<String> {
    let describe_leaf = |(path, value): (&str, &str)| {
        let predicate = match (path, value) {
            ("SttlmInf/SttlmMtd", "CLRG") | ("SttlmInf/ClrSys/Cd" | "SttlmInf/ClrSys/Prtry", _) => {
                return None;
            }
            ("SttlmInf/SttlmMtd", "COVE") => "only announces money; the pacs.009 cover moves it",
            ("SttlmInf/SttlmMtd", "INDA" | "INGA") => {
                "settles in an agent's own books; expected CLRG"
            }
            ("SttlmInf/SttlmMtd", _) => "is not supported; expected CLRG",
            _ if path.starts_with("SttlmInf/") => "is not supported",
            ("PmtTpInf/LclInstrm/Cd" | "PmtTpInf/LclInstrm/Prtry", _) if is_advice(value) => {
                "marks an advice, which moves no money"
            }
            ("InstrForCdtrAgt/Cd" | "InstrForNxtAgt/Cd", _) if !ADVICE_CODES.contains(&value) => {
                "cannot be forwarded to the credited bank"
            }
            _ if value.eq_ignore_ascii_case(SCHEME_NAME) && is_misplaced_scheme(path) => {
                "is not supported in this element"
            }
            _ => return None,
        };
        Some(format!("{path:.200} {} {predicate}", Quoted(value)))
    };
    block
        .violation
        .clone()
        .or_else(|| block.list_leaves().find_map(describe_leaf))
}

pub(super) fn is_advice(code: &str) -> bool {
    code.eq_ignore_ascii_case("ADV")
}

/// Returns whether the scheme name at `path` marks a ledger account or member that is not read.
fn is_misplaced_scheme(path: &str) -> bool {
    let is_scheme = ["/SchmeNm/Cd", "/SchmeNm/Prtry"]
        .iter()
        .any(|suffix| path.ends_with(suffix));
    let is_read = path.ends_with("Acct/Id/Othr/SchmeNm/Prtry") && !path.starts_with("IntrmyAgt1");
    is_scheme && !is_read && SETTLING_ELEMENTS.iter().any(|name| path.starts_with(name))
}

/// Compares the elements that both a transaction and its `GrpHdr` can have.
pub(super) fn find_contradiction(transaction: &Block, header: &Block) -> Option<String> {
    ["IntrBkSttlmDt", "InstgAgt", "InstdAgt"]
        .into_iter()
        .find_map(|name| {
            let [mut own_leaves, mut group_leaves] = [transaction, header].map(|block| {
                block
                    .list_leaves()
                    .filter(|leaf| leaf.0.starts_with(name))
                    .map(normalize_leaf)
                    .peekable()
            });
            let is_in_both = group_leaves.peek().is_some() && own_leaves.peek().is_some();
            (is_in_both && own_leaves.ne(group_leaves))
                .then(|| format!("{name} differs between GrpHdr and CdtTrfTxInf"))
        })
}
