//! Writes pacs.002.001.10, the payment status report.

use std::io::{self, BufRead, Write};

use heronfield_formats::identity::{derive_end_to_end_id, derive_id};
use heronfield_formats::time::format_time;
use heronfield_protocol::OperationId;
use heronfield_submission::execution::WriteStatus;
use quick_xml::events::Event;

use super::document::References;
use super::xml_writer::{MAX_IDENTIFIER_LENGTH, XmlWriter, is_valid_uetr};
use super::{Document, TransactionStatus};

const MAX_ADDITIONAL_INFORMATION_LENGTH: usize = 105;
const SUPPLEMENT_PATH: &str = "SplmtryData/Envlp/OrgnlIds";

/// Writes the report that gives each transaction and action of `document` its entry of `statuses`.
pub fn write_status_report(
    output: impl Write,
    document: &Document,
    statuses: &[TransactionStatus],
) -> io::Result<()> {
    let mut writer = XmlWriter::start_document(output, "pacs.002.001.10")?;
    writer.open_path("FIToFIPmtStsRpt")?;
    writer.write_group_header()?;
    let references = document
        .transactions
        .iter()
        .map(|transaction| &transaction.references);
    let references = references.chain(document.actions.iter().map(|action| &action.references));
    for (references, status) in references.zip(statuses) {
        writer.open_path("TxInfAndSts")?;
        let unfit_identifiers = write_references(&mut writer, references)?;
        write_status(&mut writer, status)?;
        if !unfit_identifiers.is_empty() {
            writer.open_path(SUPPLEMENT_PATH)?;
            for (name, text) in unfit_identifiers {
                writer.write_text(name, &text, usize::MAX)?;
            }
            writer.close_path(SUPPLEMENT_PATH)?;
        }
        writer.close_path("TxInfAndSts")?;
    }
    writer.close_path("FIToFIPmtStsRpt")?;
    writer.finish_document()
}

/// Returns the identifiers that the schema does not allow. Shortened, they would name other payments.
fn write_references(
    writer: &mut XmlWriter<impl Write>,
    references: &References,
) -> io::Result<Vec<(&'static str, String)>> {
    let is_too_long = |text: &str| text.chars().count() > MAX_IDENTIFIER_LENGTH;
    let mut unfit_identifiers = Vec::new();
    match &references.message {
        Some(message) if is_too_long(&message.id) => {
            unfit_identifiers.push(("OrgnlMsgId", message.id.to_string()))
        }
        Some(message) => {
            writer.open_path("OrgnlGrpInf")?;
            writer.write_text("OrgnlMsgId", &message.id, MAX_IDENTIFIER_LENGTH)?;
            writer.write_text("OrgnlMsgNmId", &message.name, MAX_IDENTIFIER_LENGTH)?;
            if let Some(created_at) = message.created_at {
                writer.write_value("OrgnlCreDtTm", format_time(created_at))?;
            }
            writer.close_path("OrgnlGrpInf")?;
        }
        None => {}
    }
    for (name, text) in [
        ("OrgnlInstrId", &references.instruction_id),
        ("OrgnlEndToEndId", &references.end_to_end_id),
        ("OrgnlTxId", &references.transaction_id),
    ] {
        match text.as_deref().unwrap_or_default() {
            text if is_too_long(text) => unfit_identifiers.push((name, text.to_owned())),
            text => writer.write_text(name, text, MAX_IDENTIFIER_LENGTH)?,
        }
    }
    match references.uetr {
        Some(uetr) if is_valid_uetr(uetr) => writer.write_value("OrgnlUETR", uetr)?,
        uetr => unfit_identifiers.extend(uetr.map(|uetr| ("OrgnlUETR", uetr.to_string()))),
    }
    Ok(unfit_identifiers)
}

fn write_status(writer: &mut XmlWriter<impl Write>, status: &TransactionStatus) -> io::Result<()> {
    writer.write_value("TxSts", status.get_status_code())?;
    if let Some(reason_code) = status.get_reason() {
        writer.open_path("StsRsnInf")?;
        writer.write_value("Rsn/Cd", reason_code)?;
        writer.write_text(
            "AddtlInf",
            &status.description,
            MAX_ADDITIONAL_INFORMATION_LENGTH,
        )?;
        writer.close_path("StsRsnInf")?;
    }
    if let Some(created_at) = status.repeat_of {
        let created_at = format_time(created_at);
        let note = format_args!(
            "duplicate: a repeat of the payment created at {created_at}, not executed again"
        );
        writer.write_value("StsRsnInf/AddtlInf", note)?;
    }
    if status.lacks_details && status.repeat_of.is_none() {
        let note = "without details: the other bank has no encryption key";
        writer.write_value("StsRsnInf/AddtlInf", note)?;
    }
    status
        .sequence
        .map_or(Ok(()), |sequence| writer.write_value("ClrSysRef", sequence))
}

/// Reads a report of [`write_status_report`]. Passes the id and the status of each transaction to `visit`.
pub fn read_status_report(
    input: &mut dyn BufRead,
    visit: &mut dyn FnMut(OperationId, WriteStatus),
) -> io::Result<()> {
    const NAMES: [&str; 5] = [
        "OrgnlUETR",
        "OrgnlTxId",
        "OrgnlMsgId",
        "OrgnlEndToEndId",
        "TxSts",
    ];
    let (mut reader, mut buffer) = (quick_xml::Reader::from_reader(input), Vec::new());
    let mut values = NAMES.map(|_| String::new());
    loop {
        buffer.clear();
        match reader
            .read_event_into(&mut buffer)
            .map_err(io::Error::other)?
        {
            Event::Start(start) => {
                if let Some(index) = NAMES
                    .iter()
                    .position(|&name| name == start.name().into_inner())
                {
                    let mut content = Vec::new();
                    let text = reader
                        .read_text_into(start.name(), &mut content)
                        .map_err(io::Error::other)?;
                    values[index] = text.to_string();
                }
            }
            Event::End(end) if end.name().into_inner() == "TxInfAndSts" => {
                let [uetr, transaction_id, message_id, end_to_end_id, status] =
                    std::mem::take(&mut values);
                // Earlier releases shortened long identifiers and omitted an invalid UETR.
                let shorten =
                    |text: &str| String::from_iter(text.chars().take(MAX_IDENTIFIER_LENGTH));
                let uetr = uetr.parse::<OperationId>().ok();
                let shortened_id =
                    (!uetr.is_some_and(is_valid_uetr)).then(|| match transaction_id.as_str() {
                        "" => derive_end_to_end_id(&shorten(&message_id), &shorten(&end_to_end_id)),
                        text => derive_id(&shorten(text)),
                    });
                let status = match status.as_str() {
                    "PDNG" => WriteStatus::Unknown,
                    "RJCT" => WriteStatus::Rejected,
                    _ => WriteStatus::Applied,
                };
                for id in uetr.into_iter().chain(shortened_id) {
                    visit(id, status);
                }
            }
            Event::Eof => return Ok(()),
            _ => {}
        }
    }
}
