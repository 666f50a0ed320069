//! Ids that another program has rewritten.

use super::*;

fn build_file(id: &str) -> String {
    format!(
        "{HEADER}\"{}\",2026-12-15,1,2,5,EUR,\n",
        id.replace('"', "\"\"")
    )
}

#[test]
fn refuse_rewritten_ids() {
    for (ids, expected) in [
        (
            "1001.0|1001,00|1001.|1,001|1.001|1 001|1'001|1,001.00",
            "is an integer with",
        ),
        (
            "1.001E+3|1.001e+03|1,001E+03|1.001E3|1e+21|1.00E-05",
            "scientific notation",
        ),
        (
            "10\u{ad}01|a\u{2060}|\u{202a}a|a\u{fe0f}|a\u{3164}|a\u{34f}|a\u{e0041}|a\u{2800}|a\tb",
            "an invisible character",
        ),
        (
            "a\u{a0}1|a\u{202f}1|a\u{2013}1|a\u{2011}1|a\u{2212}1|１００１|o\u{2019}n|\u{fb01}n",
            "looks like an ASCII character",
        ),
        ("inv\u{43e}ice-1|\u{391}BC", "mixes Latin"),
        ("cafe\u{301}", "normalization form C"),
        ("caf\u{fffd}|cafÃ©", "invalid in the file's encoding"),
        ("'1001|=\"1001\"|\"a\"", "includes the quote"),
        ("#N/A|#REF!|nan|NULL|NA|\\N|####", "placeholder"),
    ] {
        for id in ids.split('|') {
            assert_refusal(build_file(id), expected);
        }
    }
}

#[test]
fn refuse_undecodable_bytes_in_id() {
    let text = format!("\u{feff}{}", build_file("a?"));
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
    let ids = "1001|007|12e45|12E-4|2026.001|1001.1|1.2.3|INV 1,001|v1.0|#17|O'Neil-1|Nº 007/a|№5|\
        café-1|Größe-2|СЧЕТ-A1|請求書A-1|ﾃｽﾄ1|فاتورة-1|ชำระ1";
    for id in ids.split('|') {
        let actual = read_file(build_file(id)).map(|rows| rows[0].id);
        assert_eq!(actual, Ok(derive_id(id)), "id={id}");
    }
}

#[test]
fn accept_native_punctuation_and_digits_of_script() {
    for id in [
        "請求１２３",
        "請求書（1月）",
        "发票：A１",
        "「家賃」1〜3",
        "송장－1",
        "חשבון־1",
    ] {
        let actual = read_file(build_file(id)).map(|rows| rows[0].id);
        assert_eq!(actual, Ok(derive_id(id)), "id={id}");
    }
    for id in ["請求\u{a0}1", "請求\u{2013}1"] {
        assert_refusal(build_file(id), "looks like an ASCII character");
    }
}

#[test]
fn refuse_row_that_is_commented_out() {
    for id in ["# t1", "//t1", "-- t1"] {
        assert_refusal(build_file(id), "comment marker");
    }
    let text = build_file("#17") + "18,2026-12-15,1,2,5,EUR,\n";
    assert_refusal(
        &text,
        "row 2, column id: \"#17\" starts with a comment marker",
    );
    assert_eq!(read_file(text.replace("18", "#18")).unwrap().len(), 2);
}
