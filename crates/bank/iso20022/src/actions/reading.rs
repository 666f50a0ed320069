//! Reads the transactions of pacs.002, pacs.004, camt.056 and camt.029.

use std::collections::{BTreeMap, BTreeSet};
use std::io::BufRead;
use std::sync::Arc;

use heronfield_formats::text::Quoted;
use heronfield_protocol::{Digest, ReasonCode};

use super::schema::{RECALL_MESSAGE, RESOLUTION_MESSAGE, RETURN_MESSAGE, STATUS_MESSAGE};
use super::{Action, ActionKind};
use crate::block::Block;
use crate::conditions::{
    Condition, find_contradiction, find_unsupported_element, read_message_conditions,
};
use crate::details::MESSAGE_BLOCKS;
use crate::document::MessageIdentity;
use crate::envelope::{MessageReader, get_message_type};
use crate::fields::Fields;
use crate::party::{Agent, find_agent};
use crate::payment::{check_header_size, find_inconsistency};
use crate::status_request::{parse_original_message, parse_references};
use crate::{BusinessTimeZone, Document, EncodedDetails, IsoError, OriginalTerms, is_not_provided};

/// The statuses with which the credited bank takes a payment.
const ACCEPTANCE_CODES: [&str; 5] = ["ACCP", "ACSP", "ACSC", "ACCC", "ACWP"];
const REASON_NAMES: [&str; 4] = ["StsRsnInf", "RtrRsnInf", "CxlRsnInf", "CxlStsRsnInf"];

/// What the blocks before the transactions state for all of them.
struct MessageContext<'a> {
    message_type: &'a str,
    header: Fields<'a>,
    conditions: Vec<Condition>,
    details_prefix: Arc<[u8]>,
    /// The message of the payments, and the status and the reason of all transactions.
    original_message: Option<Arc<MessageIdentity>>,
    status: Option<Box<str>>,
    reason: Option<Box<str>>,
}

/// Appends the actions of the current message to `document`.
pub(crate) fn read_actions(
    reader: &mut MessageReader<impl BufRead>,
    message_name: &str,
    time_zone: &BusinessTimeZone,
    document: &mut Document,
) -> Result<(), IsoError> {
    let message_type = get_message_type(message_name);
    let children = match message_type {
        "pacs.002" => STATUS_MESSAGE,
        "pacs.004" => RETURN_MESSAGE,
        "camt.056" => RECALL_MESSAGE,
        _ => RESOLUTION_MESSAGE,
    };
    let refuse_message =
        |reason: &str| Err(IsoError::Inconsistent(format!("{message_type} {reason}")));
    let (mut header_block, header_name) = (Block::default(), children[0].0);
    if !reader.read_block(children, &mut header_block)? || header_block.name != header_name {
        return refuse_message(&format!("does not start with {header_name}"));
    }
    check_header_size(&header_block)?;
    let header = Fields::new(&header_block, time_zone);
    if matches!(header.find_text("GrpRtr")?, Some("true" | "1")) {
        return refuse_message("returns a whole message; expected one TxInf for each payment");
    }
    let mut context = MessageContext {
        message_type,
        header,
        conditions: read_message_conditions(&reader.list_headers(), header, message_name)?,
        details_prefix: EncodedDetails::encode_prefix(message_name, &header_block),
        original_message: None,
        status: None,
        reason: None,
    };
    let (first_index, mut block) = (document.actions.len(), Block::default());
    let (mut header_element, mut control_data) = (header_block.to_element(), None);
    let mut block_names = BTreeSet::new();
    while reader.read_block(children, &mut block)? {
        let fields = Fields::new(&block, time_zone);
        if block.name.starts_with("TxInf") {
            let action = context.parse_action(document.start_transaction(fields, 0)?)?;
            document.actions.push(action);
            continue;
        }
        if let Some(violation) = block.violation {
            return Err(IsoError::Inconsistent(violation));
        }
        if block.name == "SplmtryData" {
            continue;
        }
        if document.actions.len() > first_index || !block_names.insert(block.name.clone()) {
            return refuse_message(&format!(
                "has a second or late {}; expected one, before the transactions",
                block.name
            ));
        }
        if MESSAGE_BLOCKS.contains(&&*block.name) {
            header_element.children.push(block.to_element());
            context.details_prefix =
                EncodedDetails::encode_header(message_name, header_element.clone());
        }
        if block.name == "CtrlData" {
            control_data = Some(block.clone());
        } else if block.name == "Sts" || block.name.starts_with("OrgnlGrpInf") {
            context.status = fields
                .find_owned_text("GrpSts")?
                .or(fields.find_owned_text("Conf")?);
            context.reason = find_reason(&block).map(Into::into);
            if block.name != "Sts" {
                context.original_message = parse_original_message(fields, "")?;
            }
        }
    }
    let actions = &document.actions[first_index..];
    if actions.is_empty() {
        return refuse_message("has no transaction; the ledger stores transactions, not messages");
    }
    let inconsistency = match &control_data {
        Some(block) => find_control_inconsistency(Fields::new(block, time_zone), actions)?,
        None => {
            let amounts = Vec::from_iter(actions.iter().filter_map(|action| match action.kind {
                ActionKind::Return(amount, currency) => Some((amount, currency)),
                _ => None,
            }));
            find_inconsistency(header, "TtlRtrdIntrBkSttlmAmt", &amounts)?
        }
    };
    document.inconsistencies.extend(inconsistency);
    Ok(())
}

/// Compares the `CtrlData` of a camt.056 with its recalls. Its sum is that of the original amounts, which are optional.
fn find_control_inconsistency(
    control: Fields,
    actions: &[Action],
) -> Result<Option<String>, IsoError> {
    let amounts = actions
        .iter()
        .map(|action| action.terms.list_amounts().next());
    match amounts.collect::<Option<Vec<_>>>() {
        Some(amounts) => find_inconsistency(control, "CtrlSum", &amounts),
        None => {
            let count = control.find_text("NbOfTxs")?;
            let wrong_count = count.filter(|count| count.parse() != Ok(actions.len()));
            Ok(wrong_count.map(|count| {
                format!(
                    "CtrlData, element NbOfTxs: the value is {count}, but the transactions give {}",
                    actions.len()
                )
            }))
        }
    }
}

/// Refuses a document that has one return twice, or both accepts and rejects one payment.
pub(crate) fn check_unique_actions(actions: &[Action]) -> Result<(), IsoError> {
    let mut first_actions = BTreeMap::new();
    for (number, action) in (1_usize..).zip(actions) {
        let return_id = match action.kind {
            ActionKind::Accept | ActionKind::Reject => None,
            ActionKind::Return(..) => Some(action.message_id),
            ActionKind::Recall | ActionKind::RefuseRecall => continue,
        };
        let debtor_key = action
            .terms
            .agents
            .get_debtor_key()
            .filter(|_| action.references.uetr.is_none());
        let payer = action
            .addressee
            .as_ref()
            .or(action.terms.agents.debtor.as_ref());
        let payer_name = payer.into_iter().flat_map(Agent::list_names).next();
        let key = (
            action.id,
            debtor_key.map(|key| (key.hash, key.branch)),
            payer_name,
            return_id,
        );
        let (first_number, first_kind) = *first_actions.entry(key).or_insert((number, action.kind));
        let relation = match return_id {
            Some(_) if first_number != number => "repeats the return of",
            None if first_kind != action.kind => "contradicts the answer of",
            _ => continue,
        };
        return Err(IsoError::Inconsistent(format!(
            "action {number} {relation} action {first_number} for the same payment"
        )));
    }
    Ok(())
}

fn find_reason(block: &Block) -> Option<&str> {
    REASON_NAMES
        .iter()
        .find_map(|name| block.list_values(name, "Rsn/Cd").next())
}

impl MessageContext<'_> {
    fn parse_action(&self, fields: Fields) -> Result<Action, IsoError> {
        let mut references = parse_references(fields)?;
        references.message = references.message.or_else(|| self.original_message.clone());
        let id = references.require_id(fields)?;
        let mut conditions = self.conditions.clone();
        let (kind, refusal) = self.parse_kind(fields)?;
        let reason = find_reason(fields.block).or(self.reason.as_deref());
        let reason = reason.map_or(Ok(ReasonCode::NOT_SPECIFIED), str::parse);
        let details = EncodedDetails::new(&self.details_prefix, fields.block);
        let refusals = [
            // Of a pacs.002, only the status and the reason are sent.
            details
                .find_excess()
                .filter(|_| self.message_type != "pacs.002"),
            find_unsupported_element(fields.block),
            find_contradiction(fields.block, self.header.block),
            references
                .find_placeholder()
                .and_then(|_| references.find_ambiguous_id()),
            refusal,
            reason.as_ref().err().map(ToString::to_string),
        ];
        conditions.extend(refusals.into_iter().flatten().map(Condition::from));
        if let Some(date) = fields
            .find_time("IntrBkSttlmDt")?
            .or(self.header.find_time("IntrBkSttlmDt")?)
        {
            conditions.push(Condition::NotBefore(
                "IntrBkSttlmDt",
                fields.time_zone.resolve_latest(date),
            ));
        }
        let sources = [fields, self.header];
        let mut terms = OriginalTerms::parse_fields(fields, self.header, "OrgnlClrSysRef")?;
        terms.may_name_recall = matches!(kind, ActionKind::Return(..) | ActionKind::RefuseRecall);
        Ok(Action {
            kind,
            id,
            references,
            conditions,
            reason: reason.unwrap_or(ReasonCode::NOT_SPECIFIED),
            terms,
            message_id: self.derive_message_id(fields, kind)?,
            sender: find_agent(&sources, &["InstgAgt", "Assgnr/Agt"])?,
            addressee: find_agent(&sources, &["InstdAgt", "Assgne/Agt"])?,
            details,
        })
    }

    /// A return is identified by its `RtrId`. Any other transaction is a repeat only with the same content too, and
    /// without an id of its own only in the same message.
    fn derive_message_id(&self, fields: Fields, kind: ActionKind) -> Result<Digest, IsoError> {
        let name = kind.get_id_element();
        let own_id = fields
            .find_text(name)?
            .filter(|text| !is_not_provided(text));
        let message_id = self
            .header
            .find_text("MsgId")?
            .or(self.header.find_text("Id")?);
        let has_return_id = name == "RtrId" && own_id.is_some();
        let content = Vec::from_iter(fields.block.list_leaves().filter(|_| !has_return_id));
        let reason = self.reason.as_deref().filter(|_| !has_return_id);
        let parts = (
            name,
            own_id,
            message_id.filter(|_| own_id.is_none()),
            reason,
            content,
        );
        Ok(Digest::compute_encoded("heronfield/action-id", &parts))
    }

    /// Also returns why the stated status asks for nothing that the ledger can do.
    fn parse_kind(&self, fields: Fields) -> Result<(ActionKind, Option<String>), IsoError> {
        let status_name = match self.message_type {
            "pacs.004" => {
                let amount = fields.find_amount("RtrdIntrBkSttlmAmt")?;
                let (amount, currency) = fields.require_element("RtrdIntrBkSttlmAmt", amount)?;
                return Ok((ActionKind::Return(amount, currency), None));
            }
            "camt.056" => return Ok((ActionKind::Recall, None)),
            "pacs.002" => "TxSts",
            _ => "TxCxlSts",
        };
        let group_status = self
            .status
            .as_deref()
            .filter(|&status| status != "PART" && status != "PECR");
        let status =
            fields.require_element(status_name, fields.find_text(status_name)?.or(group_status))?;
        let (kind, expected) = match (status_name, status) {
            ("TxCxlSts", "RJCR") => (ActionKind::RefuseRecall, None),
            ("TxCxlSts", _) => (
                ActionKind::RefuseRecall,
                Some("RJCR, or a pacs.004 that returns the payment"),
            ),
            (_, "RJCT") => (ActionKind::Reject, None),
            _ if ACCEPTANCE_CODES.contains(&status) => (ActionKind::Accept, None),
            _ => (ActionKind::Accept, Some("ACCP or RJCT")),
        };
        let is_accepted = |status| ACCEPTANCE_CODES.contains(&status);
        let refusal = match (expected, group_status) {
            (Some(expected), _) => Some(format!(
                "status {} is not supported; expected {expected}",
                Quoted(status)
            )),
            (_, Some(other)) if other != status && !(is_accepted(other) && is_accepted(status)) => {
                Some(format!(
                    "{status_name} {status} differs from the message's status {}",
                    Quoted(other)
                ))
            }
            _ => None,
        };
        Ok((kind, refusal))
    }
}
