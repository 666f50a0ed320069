//! Ids that another program has rewritten.

use super::*;

fn build_id_file(id: &str) -> String {
    format!(
        "{HEADER}\"{}\",2026-12-15,1,2,5,EUR,\n",
        id.replace('"', "\"\"")
    )
}

#[test]
fn refuse_rewritten_ids() {
    for (ids, expected) in [
        (
            "1001.0|1001,00|1.001E+3|1.001e+03|1,001E+03|1e+21",
            "is a floating-point number",
        ),
        (
            "10\u{ad}01|a\u{2060}|\u{202a}a|a\u{fe0f}|a\u{3164}|a\u{34f}|a\u{e0041}|a\u{2800}|a\tb",
            "an invisible character",
        ),
        ("cafe\u{301}", "normalization form C"),
        ("caf\u{fffd}", "invalid in the file's encoding"),
        ("M?ller-1|????-1", "contains \"?\""),
        (
            "'1001|=\"1001\"|#N/A|#REF!|\\N|#17|# t1|//t1|-- t1",
            "does not start with a letter or a digit",
        ),
        (
            "00000000-0000-0000-0000-000000000000|FFFFFFFFFFFFFFFFFFFFFFFFFFFFFFFF",
            "is a reserved UUID",
        ),
    ] {
        for id in ids.split('|') {
            assert_refusal(build_id_file(id), expected);
        }
    }
}

#[test]
fn refuse_undecodable_bytes_in_id() {
    let text = format!("\u{feff}{}", build_id_file("a?"));
    let unpaired_surrogate = |unit| {
        if unit == u16::from(b'?') {
            0xd800
        } else {
            unit
        }
    };
    let bytes = text
        .encode_utf16()
        .map(unpaired_surrogate)
        .flat_map(u16::to_le_bytes);
    assert_refusal(Vec::from_iter(bytes), "invalid in the file's encoding");

    let bytes = [HEADER.as_bytes(), b"a\xff,2026-12-15,1,2,5,EUR,\n"].concat();
    assert_refusal(&bytes, "column id: the value is not UTF-8");
    let options = TableOptions {
        encoding: Some(encoding_rs::UTF_8),
        ..Default::default()
    };
    let message = read_rows(&bytes[..], options).unwrap_err();
    assert!(
        message.contains("invalid in the file's encoding"),
        "{message}"
    );
}

#[test]
fn derive_ordinary_ids_from_unchanged_text() {
    let ids = "1001|007|12e45|12E-4|2026.001|1001.1|1.2.3|INV 1,001|v1.0|ΤΙΜ-1001|Jan-27|請求書（1月）|O'Neil-1|Nº 007/a|\
        café-1|Größe-2|СЧЕТ-A1|請求書A-1|ﾃｽﾄ1|فاتورة-1|ชำระ1";
    for id in ids.split('|') {
        let actual = read_file(build_id_file(id)).map(|rows| rows[0].id);
        assert_eq!(actual, Ok(derive_id(id)), "id={id}");
    }
}
