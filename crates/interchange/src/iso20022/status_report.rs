//! Writes pacs.002.001.10, the payment status report.

use std::io::{self, BufRead, Write};

use quick_xml::events::Event;
use uuid::Uuid;

use super::document::References;
use super::xml_writer::{MAX_IDENTIFIER_LENGTH, XmlWriter, is_valid_uetr};
use super::{Document, TransactionStatus};
use crate::execution::WriteStatus;
use crate::identity::{derive_end_to_end_id, derive_id};
use crate::time::format_time;

const MAX_ADDITIONAL_INFORMATION_LENGTH: usize = 105;

/// Writes the report that gives each transaction of `document` its entry of `statuses`.
pub fn write_status_report(
    output: impl Write,
    document: &Document,
    statuses: &[TransactionStatus],
) -> io::Result<()> {
    let mut writer = XmlWriter::start_document(output, "pacs.002.001.10")?;
    writer.open_path("FIToFIPmtStsRpt")?;
    writer.write_group_header()?;
    for (transaction, status) in document.transactions.iter().zip(statuses) {
        writer.open_path("TxInfAndSts")?;
        write_references(&mut writer, &transaction.references)?;
        write_status(&mut writer, status)?;
        // The schema does not allow this UETR in `OrgnlUETR`.
        if let Some(uetr) = transaction
            .references
            .uetr
            .filter(|&uetr| !is_valid_uetr(uetr))
        {
            writer.write_value("AcctSvcrRef", Uuid::from(uetr).simple())?;
        }
        if let Some(sequence) = status.sequence {
            writer.write_value("ClrSysRef", sequence)?;
        }
        writer.close_path("TxInfAndSts")?;
    }
    writer.close_path("FIToFIPmtStsRpt")?;
    writer.finish_document()
}

fn write_references(writer: &mut XmlWriter<impl Write>, references: &References) -> io::Result<()> {
    if let Some(message) = &references.message {
        writer.open_path("OrgnlGrpInf")?;
        writer.write_text("OrgnlMsgId", &message.id, MAX_IDENTIFIER_LENGTH)?;
        writer.write_text("OrgnlMsgNmId", &message.name, MAX_IDENTIFIER_LENGTH)?;
        if let Some(created_at) = message.created_at {
            writer.write_value("OrgnlCreDtTm", format_time(created_at))?;
        }
        writer.close_path("OrgnlGrpInf")?;
    }
    for (name, text) in [
        ("OrgnlInstrId", &references.instruction_id),
        ("OrgnlEndToEndId", &references.end_to_end_id),
        ("OrgnlTxId", &references.transaction_id),
    ] {
        writer.write_text(
            name,
            text.as_deref().unwrap_or_default(),
            MAX_IDENTIFIER_LENGTH,
        )?;
    }
    references
        .uetr
        .map_or(Ok(()), |uetr| writer.write_uetr("OrgnlUETR", uetr))
}

fn write_status(writer: &mut XmlWriter<impl Write>, status: &TransactionStatus) -> io::Result<()> {
    let status_code = match status.status {
        WriteStatus::Applied => "ACSC",
        WriteStatus::Rejected => "RJCT",
        WriteStatus::Unknown => "PDNG",
    };
    writer.write_value("TxSts", status_code)?;
    if let Some(reason_code) = status.reason_code {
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
    Ok(())
}

/// Reads a report of [`write_status_report`]. Passes the id of each transaction to `visit`,
/// and whether its status is final.
pub fn read_status_report(
    input: &mut dyn BufRead,
    visit: &mut dyn FnMut(&str, bool),
) -> io::Result<()> {
    const NAMES: [&str; 6] = [
        "AcctSvcrRef",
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
                let [
                    other_uetr,
                    uetr,
                    transaction_id,
                    message_id,
                    end_to_end_id,
                    status,
                ] = std::mem::take(&mut values);
                // Reports of earlier releases lack `AcctSvcrRef`, so it is a second key.
                let id = ([uetr, transaction_id].iter().find(|text| !text.is_empty())).map_or_else(
                    || derive_end_to_end_id(&message_id, &end_to_end_id),
                    |text| derive_id(text),
                );
                for id in [Some(id), other_uetr.parse().ok()].into_iter().flatten() {
                    visit(&id.to_string(), status != "PDNG");
                }
            }
            Event::Eof => return Ok(()),
            _ => {}
        }
    }
}
