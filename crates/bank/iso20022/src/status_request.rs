//! Reads the transactions of pacs.028.

use std::io::BufRead;
use std::sync::Arc;

use super::block::Block;
use super::document::{MessageIdentity, References};
use super::envelope::MessageReader;
use super::fields::Fields;
use super::payment::check_header_size;
use super::schema::STATUS_REQUEST_MESSAGE;
use super::{BusinessTimeZone, Document, Instruction, IsoError, OriginalTerms};

/// Each transaction may be compared with every group.
const MAX_GROUP_COUNT: usize = 500;

/// Appends the transactions of the current message to `document`.
pub(super) fn read_status_requests(
    reader: &mut MessageReader<impl BufRead>,
    time_zone: &BusinessTimeZone,
    document: &mut Document,
) -> Result<(), IsoError> {
    let (mut groups, mut requests) = (Vec::new(), Vec::new());
    let (mut block, mut header) = (Block::default(), Block::default());
    while reader.read_block(STATUS_REQUEST_MESSAGE, &mut block)? {
        if let Some(violation) = block.violation {
            return Err(IsoError::Inconsistent(violation));
        }
        let fields = Fields::new(&block, time_zone);
        if block.name == "GrpHdr" {
            header = block.clone();
            check_header_size(&header)?;
        } else if block.name == "OrgnlGrpInf" {
            groups.extend(parse_original_message(fields, "")?);
            if groups.len() > MAX_GROUP_COUNT {
                return Err(IsoError::Inconsistent(format!(
                    "pacs.028 has more than {MAX_GROUP_COUNT} OrgnlGrpInf"
                )));
            }
        } else if block.name == "TxInf" {
            let fields = document.start_transaction(fields, requests.len())?;
            requests.push((
                parse_references(fields)?,
                OriginalTerms::parse_fields(fields, Fields::new(&header, time_zone), "ClrSysRef")?,
            ));
        }
    }
    if requests.is_empty() {
        return Err(IsoError::Inconsistent(
            "pacs.028 has no TxInf; the ledger stores transactions, not messages".into(),
        ));
    }
    // A group applies to the transactions before it too.
    let messages = Arc::from(&groups[..]);
    for (mut references, mut terms) in requests {
        match (&references.message, &groups[..]) {
            (None, [group]) => references.message = Some(group.clone()),
            (None, [_, _, ..]) => terms.messages = Some(Arc::clone(&messages)),
            _ => {}
        }
        let fields = document.start_transaction(Fields::new(&block, time_zone), 0)?;
        let id = references.require_id(fields)?;
        document
            .transactions
            .push(references.into_transaction(id, Instruction::StatusRequest(terms)));
    }
    Ok(())
}

pub(super) fn parse_original_message(
    fields: Fields,
    prefix: &str,
) -> Result<Option<Arc<MessageIdentity>>, IsoError> {
    if !fields
        .block
        .list_leaves()
        .any(|(path, _)| path.starts_with(prefix))
    {
        return Ok(None);
    }
    let id_path = format!("{prefix}OrgnlMsgId");
    let id = fields.require_element(&id_path, fields.find_owned_text(&id_path)?)?;
    let name_path = format!("{prefix}OrgnlMsgNmId");
    Ok(Some(Arc::new(MessageIdentity {
        id,
        name: fields.require_element(&name_path, fields.find_owned_text(&name_path)?)?,
        created_at: fields.find_creation_time(&format!("{prefix}OrgnlCreDtTm"))?,
    })))
}

pub(super) fn parse_references(fields: Fields) -> Result<References, IsoError> {
    Ok(References {
        message: parse_original_message(fields, "OrgnlGrpInf/")?,
        instruction_id: fields.find_owned_text("OrgnlInstrId")?,
        end_to_end_id: fields.find_owned_text("OrgnlEndToEndId")?,
        transaction_id: fields.find_owned_text("OrgnlTxId")?,
        uetr: fields.find_uetr("OrgnlUETR")?,
    })
}
