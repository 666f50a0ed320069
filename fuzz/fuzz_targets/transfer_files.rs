//! The files that banks bring, CSV and ISO 20022, their result files, and the details that other banks send: reading them never panics.

#![no_main]

use heronfield_csv::{TransferFile, read_results};
use heronfield_formats::table::TableOptions;
use heronfield_iso20022::{BusinessTimeZone, PaymentDetails, read_document, read_status_report};

const HEADER: &[u8] = b"id,created_at,debit_account,credit_account,amount,currency,reference\n";

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let _ = read_document(bytes, &BusinessTimeZone::UTC);
    if let Ok(details) = PaymentDetails::decode_bytes(bytes) {
        let _ = PaymentDetails::from_summary(&details.to_summary());
    }
    let _ = read_status_report(&mut &*bytes, &mut |_, _| {});
    let _ = read_results(&mut &*bytes, &mut |_, _| {});
    let _ = TransferFile::read_file(bytes, TableOptions::default());
    let _ = TransferFile::read_file(&[HEADER, bytes].concat()[..], TableOptions::default());
});
