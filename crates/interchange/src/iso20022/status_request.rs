//! Reads the transactions of pacs.028.

use std::io::BufRead;
use std::sync::Arc;

use super::block::Block;
use super::document::{MessageIdentity, References};
use super::envelope::MessageReader;
use super::fields::Fields;
use super::schema::STATUS_REQUEST_MESSAGE;
use super::{BusinessTimeZone, Document, Instruction, IsoError, OriginalTerms, Transaction};

/// Appends the transactions of the current message to `document`.
pub(super) fn read_status_requests(
    reader: &mut MessageReader<impl BufRead>,
    time_zone: &BusinessTimeZone,
    document: &mut Document,
) -> Result<(), IsoError> {
    let first_index = document.transactions.len();
    let mut groups = Vec::new();
    let mut block = Block::default();
    while reader.read_block(STATUS_REQUEST_MESSAGE, &mut block)? {
        if let Some(violation) = block.violation {
            return Err(IsoError::Inconsistent(violation));
        }
        let fields = Fields::new(&block, time_zone);
        if block.name == "OrgnlGrpInf" {
            groups.extend(parse_original_message(fields, "")?);
        } else if block.name == "TxInf" {
            let default_message = groups.first().filter(|_| groups.len() == 1);
            let transaction =
                parse_status_request(document.start_transaction(fields)?, default_message)?;
            document.transactions.push(transaction);
        }
    }
    match document.transactions.len() > first_index {
        true => Ok(()),
        false => Err(IsoError::Inconsistent(
            "pacs.028 has no TxInf; the ledger stores transactions, not messages".into(),
        )),
    }
}

fn parse_original_message(
    fields: Fields,
    prefix: &str,
) -> Result<Option<Arc<MessageIdentity>>, IsoError> {
    let Some(id) = fields.find_owned_text(&format!("{prefix}OrgnlMsgId"))? else {
        return Ok(None);
    };
    let name_path = format!("{prefix}OrgnlMsgNmId");
    Ok(Some(Arc::new(MessageIdentity {
        id,
        name: fields.require_element(&name_path, fields.find_owned_text(&name_path)?)?,
        created_at: fields.find_creation_time(&format!("{prefix}OrgnlCreDtTm"))?,
    })))
}

fn parse_status_request(
    fields: Fields,
    default_message: Option<&Arc<MessageIdentity>>,
) -> Result<Transaction, IsoError> {
    let references = References {
        message: parse_original_message(fields, "OrgnlGrpInf/")?.or(default_message.cloned()),
        instruction_id: fields.find_owned_text("OrgnlInstrId")?,
        end_to_end_id: fields.find_owned_text("OrgnlEndToEndId")?,
        transaction_id: fields.find_owned_text("OrgnlTxId")?,
        uetr: fields.find_uetr("OrgnlUETR")?,
    };
    let id = references.derive_id().ok_or_else(|| {
        fields.create_error(
            "OrgnlUETR",
            "expected OrgnlUETR, OrgnlTxId, or OrgnlMsgId with OrgnlEndToEndId",
        )
    })?;
    let terms = OriginalTerms::parse_fields(fields)?;
    Ok(references.into_transaction(id, Instruction::StatusRequest(terms)))
}
