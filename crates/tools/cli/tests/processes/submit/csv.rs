//! CSV files that would pay other than they say.

use heronfield_interchange::identity::derive_id;

use super::{format_balance, write_file};
use crate::support::{CommandResult, TestCluster};

const HEADER: &str = "id,created_at,debit_account,credit_account,amount";
const TERMS: &str = "2026-12-15,1,2";

#[test]
fn pay_nothing_from_truncated_or_ambiguous_file() {
    let cluster = TestCluster::start_cluster("");
    let submit_text = |text: &str| {
        write_file(&cluster, "transfers.csv", text);
        cluster.run_command("submit transfers.csv --config bank-1/bank.toml")
    };
    submit_text(&format!("{HEADER}\n1001,{TERMS},1250.50\n")).expect_success();
    for (text, expected_message) in [
        (
            format!("{HEADER}\n1001.0,{TERMS},1250.50\n"),
            "\"1001.0\" is an integer with",
        ),
        (format!("{HEADER}\na,{TERMS},12"), "may be truncated"),
        (
            format!("{HEADER},Ccy\nb,{TERMS},500,JPY\n"),
            "1 of 1 transfers were rejected",
        ),
        (
            format!("Amounts in JPY\n{HEADER}\nc,{TERMS},500\n"),
            "the title names JPY",
        ),
        (
            format!("{HEADER},Status\nd,{TERMS},5,cancelled\n"),
            "column \"Status\"",
        ),
        (
            format!("{HEADER},reference\ne,{TERMS},5,\"x\nf,{TERMS},6,\"y\"\n"),
            "contains another row",
        ),
    ] {
        submit_text(&text).expect_failure(expected_message);
    }
    assert_eq!(cluster.read_balance(2), format_balance(125_050));
}

#[test]
fn report_earlier_payments_of_refused_file() {
    let cluster = TestCluster::start_cluster("");
    // `transfer` takes any id, as earlier releases did in a file.
    let id = derive_id("Jan-27");
    let options = "--created-at 2026-12-15 --config bank-1/bank.toml";
    let arguments =
        format!("transfer --from 1 --to 2 --amount 5.00 --currency EUR --id {id} {options}");
    cluster.run_command(&arguments).expect_success();

    let text = format!("Amounts in £\n{HEADER},Parked\nJan-27,{TERMS},5.00,yes\n");
    let result = cluster.submit_content("paid.csv", &text);
    assert_eq!(result.expect_success()["applied_count"], 1);
    assert!(
        result.stderr.contains("a new file would be refused"),
        "{result:#?}"
    );
    let results = cluster.read_file("paid.csv.results.csv");
    assert!(results.contains(",applied,ok,"), "{results}");

    let applied_message = "has already applied the ids of 1 of its rows (row 3)";
    let conflict_message = "1 of its rows (row 3) have the id of an earlier payment";
    for (changed_text, expected_message) in [
        (format!("{text}new-1,{TERMS},7.00,\n"), applied_message),
        (text.replace("5.00", "6.00"), conflict_message),
        (text.replace("5.00", "5k"), conflict_message),
        (text.replace("12-15", "12-16"), applied_message),
    ] {
        cluster
            .submit_content("paid.csv", &changed_text)
            .expect_failure(expected_message);
    }
    cluster
        .submit_content("paid.csv", &text.replace("Jan", "Feb"))
        .expect_failure("was refused and nothing was sent");
    assert_eq!(cluster.read_file("paid.csv.results.csv"), results);
    assert_eq!(cluster.read_balance(2), format_balance(500));
}

#[test]
fn name_the_rows_of_a_refused_file_whose_ids_paid_other_terms() {
    let cluster = TestCluster::start_cluster("");
    let text = format!("{HEADER}\na-1,{TERMS},5.00\na-2,{TERMS},6.00\n");
    cluster.submit_content("rows.csv", &text).expect_success();
    let text = format!("{text}a-3,{TERMS},many\n");
    let result = cluster.submit_content("rows.csv", &text);
    result.expect_failure("(row 2, 3)");
    assert!(!format!("{result:?}").contains("look up"), "{result:#?}");
    let result = cluster.submit_content("rows.csv", &text.replace("6.00", "7.00"));
    result.expect_failure("has already applied the ids of 1 of its rows (row 2)");
    result.expect_failure("1 of its rows (row 3) have the id of an earlier payment");
    let text = format!("{HEADER},reference\na-1,{TERMS},5.00,Rent\na-3,{TERMS},many,Rent\n");
    cluster
        .submit_content("rows.csv", &text)
        .expect_failure("1 of its rows (row 2) have the id of an earlier payment");
}

#[test]
fn write_the_markers_of_a_file_with_a_row_of_1970() {
    let cluster = TestCluster::start_cluster("");
    let text = format!("{HEADER}\na-1,1970-01-01,1,2,1.00\nŁódź-1,{TERMS},5.00\n");
    cluster.submit_content("rows.csv", &text);
    cluster
        .submit_content("rows.csv", &format!("{HEADER}\nLodz-1,{TERMS},5.00\n"))
        .expect_failure("differs only in diacritics");
    assert_eq!(cluster.read_balance(2), format_balance(500));
}

#[test]
fn pay_file_once_under_any_encoding() {
    let cluster = TestCluster::start_cluster("");
    let bytes = [
        HEADER.as_bytes(),
        b"\n\xc8\xe1stka-1,",
        TERMS.as_bytes(),
        b",5.00\n",
    ]
    .concat();
    std::fs::write(cluster.directory.get_root().join("legacy.csv"), bytes).unwrap();
    let submit_file = |encoding| {
        cluster.run_command(&format!(
            "submit legacy.csv --encoding {encoding} --config bank-1/bank.toml"
        ))
    };
    submit_file("windows-1250").expect_success();
    submit_file("windows-1252").expect_failure("was applied as \"Částka-1\"");
    submit_file("windows-1250").expect_success();
    assert_eq!(cluster.read_balance(2), format_balance(500));
}

#[test]
fn pay_no_id_again_under_another_decoding() {
    let cluster = TestCluster::start_cluster("");
    let submit_file = |ids: &[Vec<u8>], encoding: &str| {
        let terms = format!(",{TERMS},5.00\n");
        let rows = ids.iter().flat_map(|id| [id, terms.as_bytes()].concat());
        let bytes = Vec::from_iter(format!("{HEADER}\n").bytes().chain(rows));
        std::fs::write(cluster.directory.get_root().join("legacy.csv"), bytes).unwrap();
        cluster.run_command(&format!(
            "submit legacy.csv --encoding {encoding} --config bank-1/bank.toml"
        ))
    };
    let mut ids =
        Vec::from_iter((b'a'..=b'z').map(|letter| [b"n\xe1jem-", &[letter][..]].concat()));
    ids.push(b"Dvo\xf8\xe1k-1".into());
    submit_file(&ids, "windows-1252").expect_success();
    submit_file(&ids, "windows-1250").expect_failure("was applied as \"Dvoøák-1\"");
    submit_file(&["Dvořák-1".into()], "utf-8").expect_failure("was applied as \"Dvoøák-1\"");
    // The last byte is a no-break space in windows-1252.
    submit_file(&["7-città".into()], "utf-8").expect_success();
    submit_file(&["7-città".into()], "windows-1252").expect_failure("was applied as \"7-città\"");
    assert_eq!(cluster.read_balance(2), format_balance(28 * 500));
}

#[test]
fn report_row_that_was_paid_without_its_currency_column() {
    let cluster = TestCluster::start_cluster("");
    // Release 0.1 ignored the column `Ccy`.
    cluster
        .submit_content("rows.csv", &format!("{HEADER}\na-1,{TERMS},5.00\n"))
        .expect_success();
    cluster
        .submit_content("rows.csv", &format!("{HEADER},Ccy\na-1,{TERMS},5.00,USD\n"))
        .expect_failure("1 of its rows (row 2) have the id of an earlier payment");
    assert_eq!(cluster.read_balance(2), format_balance(500));
}

#[test]
fn report_earlier_outcome_of_refused_group_file() {
    let cluster = TestCluster::start_cluster("");
    let legs = "debit_account,credit_account,amount,currency\n1,2,5.00,EUR\n";
    let send_group = |title: &str, id: &str| {
        write_file(&cluster, "legs.csv", &format!("{title}{legs}"));
        let options = format!("--id {} --created-at 2026-12-15", derive_id(id));
        cluster.run_command(&format!(
            "transfer-group legs.csv {options} --config bank-1/bank.toml"
        ))
    };
    send_group("", "g-1").expect_success();
    send_group("NOT FINAL\n", "g-1")
        .expect_failure("an earlier write with this id has the result ok");
    send_group("NOT FINAL\n", "g-2").expect_failure("error: group file");
    assert_eq!(cluster.read_balance(2), format_balance(500));
}

#[test]
fn pay_row_whose_id_is_a_decoding_of_another_payment() {
    let cluster = TestCluster::start_cluster("");
    let submit_row = |id: &str, values: &str| {
        let text = format!("{HEADER},reference\n{id},{TERMS},{values}\n");
        cluster.submit_content(&format!("{id}.csv"), &text)
    };
    submit_row("1-Д", "5.00,").expect_success();
    submit_row("1-Ф", "7.00,").expect_success();
    submit_row("2-Д", "5.00,Аренда").expect_success();
    submit_row("2-Ф", "5.00,Зарплата").expect_success();
    submit_row("3-Д", "5.00,").expect_success();
    submit_row("3-Ф", "5.00,").expect_failure("may repeat a payment with equal terms");
    assert_eq!(cluster.read_balance(2), format_balance(2700));
}

/// The last byte of the reference is a letter in IBM866 and a no-break space in windows-1251.
#[test]
fn pay_no_id_again_whose_reference_another_decoding_trims() {
    let cluster = TestCluster::start_cluster("");
    let (header, terms) = (format!("{HEADER},reference\n"), format!(",{TERMS},5.00,"));
    let parts = [
        header.as_bytes(),
        b"\xe1\xe7\xa5\xe2-1",
        terms.as_bytes(),
        b"\xe2\xae\xa2\xa0\xe0\xa0\n",
    ];
    std::fs::write(
        cluster.directory.get_root().join("legacy.csv"),
        parts.concat(),
    )
    .unwrap();
    let submit_file = |encoding: &str| {
        cluster.run_command(&format!(
            "submit legacy.csv --encoding {encoding} --config bank-1/bank.toml"
        ))
    };
    submit_file("ibm866").expect_success();
    submit_file("windows-1251").expect_failure("was applied as");
    assert_eq!(cluster.read_balance(2), format_balance(500));
}

#[test]
fn pay_no_id_again_that_was_saved_without_its_diacritics() {
    let cluster = TestCluster::start_cluster("");
    let submit_row = |id: &str| submit_rows(&cluster, &[(id, 5)]);
    submit_row("Łódź-1").expect_success();
    assert_eq!(cluster.read_balance(2), format_balance(500));
    // Both a refusal and the first outcome are correct.
    submit_row("Lodz-1");
    assert_ne!(
        cluster.read_balance(2),
        format_balance(1000),
        "the id without diacritics was paid again"
    );
}

/// Submits a file with a row for each id and whole amount of `rows`.
fn submit_rows(cluster: &TestCluster, rows: &[(&str, u32)]) -> CommandResult {
    let rows = rows
        .iter()
        .map(|(id, amount)| format!("{id},{TERMS},{amount}.00\n"));
    cluster.submit_content(
        "rows.csv",
        &format!("{HEADER}\n{}", String::from_iter(rows)),
    )
}

#[test]
fn distinguish_payments_whose_ids_differ_in_diacritics() {
    let cluster = TestCluster::start_cluster("");
    let ids = [
        "Łódź-1",
        "Lodz-2",
        "Å-3",
        "Ä-3",
        "A-3",
        "Müller-4",
        "Mueller-5",
        "Счёт-6",
    ];
    let paid_rows = ids.map(|id| (id, 1));
    submit_rows(&cluster, &paid_rows).expect_success();
    for id in [
        "Lodz-1",
        "Lódz-1",
        "odz-1",
        "Łódź-2",
        "Mueller-4",
        "Müller-5",
        "Счет-6",
    ] {
        submit_rows(&cluster, &[("new-1", 1), (id, 1)])
            .expect_failure("differs only in diacritics");
    }
    submit_rows(&cluster, &paid_rows).expect_success();
    assert_eq!(cluster.read_balance(2), format_balance(800));
    submit_rows(
        &cluster,
        &[("Lodz-1", 2), ("Łódź-2", 2), ("Ä-3", 1), ("A-3", 1)],
    )
    .expect_success();
    assert_eq!(cluster.read_balance(2), format_balance(1200));
}

#[test]
fn pay_no_id_again_that_was_simplified_partly() {
    let cluster = TestCluster::start_cluster("");
    for (original, converted) in [
        ("Dvořák-1", "Dvoák-1"),
        ("Łódź-2", "ód-2"),
        ("Nguyễn-Hóa-3", "Nguyn-Hóa-3"),
        ("São-nº4", "Sao-no4"),
        ("Müller-Café-5", "Mueller-Café-5"),
        ("ÖBB-Übertrag-6", "OEBB-Uebertrag-6"),
        ("Šárka-7", "árka-7"),
        ("Reçu-n°8", "Recu-n8"),
    ] {
        for (first, second, amount) in [(original, converted, 1), (converted, original, 2)] {
            let submit_id = |id| submit_rows(&cluster, &[(&format!("{id}-{amount}"), amount)]);
            submit_id(first).expect_success();
            submit_id(second).expect_failure("differs only in diacritics");
        }
    }
    assert_eq!(cluster.read_balance(2), format_balance(2400));
}

/// An open bug: both ids are conversions of `Dvořák-1`, which was never submitted and so has no markers.
#[test]
#[should_panic(expected = "the second conversion was paid again")]
fn pay_only_one_of_two_conversions_of_an_unsubmitted_id() {
    let cluster = TestCluster::start_cluster("");
    submit_rows(&cluster, &[("Dvoák-1", 1)]).expect_success();
    submit_rows(&cluster, &[("Dvorak-1", 1)]);
    assert_eq!(
        cluster.read_balance(2),
        format_balance(100),
        "the second conversion was paid again"
    );
}

#[test]
fn pay_equal_amounts_whose_ids_differ_in_non_ascii_letters() {
    let cluster = TestCluster::start_cluster("");
    let ids = "pay-Иванов pay-Петров pay-张伟 pay-王芳 pay-ユーキ pay-ユキ Müller-1 Möller-1 \
               Kříž-1 Číž-1 fee-€ fee-£";
    for id in ids.split_whitespace() {
        submit_rows(&cluster, &[(id, 1)]).expect_success();
    }
    assert_eq!(cluster.read_balance(2), format_balance(1200));
}

#[test]
fn pay_only_one_of_two_ids_that_look_alike() {
    let cluster = TestCluster::start_cluster("");
    let paid_rows = [("ΕΝΟΊΚΙΟ-1", 1), ("PAC-1", 1)];
    submit_rows(&cluster, &paid_rows).expect_success();
    for row in [("ΕΝΟΙΚΙΟ-1", 1), ("\u{420}\u{410}\u{421}-1", 2)] {
        submit_rows(&cluster, &[row]).expect_failure("look like Latin");
    }
    submit_rows(&cluster, &paid_rows).expect_success();
    assert_eq!(cluster.read_balance(2), format_balance(200));
}

/// An open bug: the ledger has only the hash of the first id.
#[test]
#[should_panic(expected = "the id without diacritics was paid again")]
fn pay_no_id_again_whose_diacritics_left_no_marker() {
    let cluster = TestCluster::start_cluster("");
    // Like an earlier release, `transfer` leaves no marker.
    let id = derive_id("Łódź-1");
    let options = "--from 1 --to 2 --amount 5 --created-at 2026-12-15 --config bank-1/bank.toml";
    cluster
        .run_command(&format!("transfer --id {id} {options}"))
        .expect_success();
    submit_rows(&cluster, &[("Lodz-1", 5)]);
    assert_eq!(
        cluster.read_balance(2),
        format_balance(500),
        "the id without diacritics was paid again"
    );
}

#[test]
fn pay_no_id_again_that_has_lost_its_only_letter() {
    let cluster = TestCluster::start_cluster("");
    for (first, second) in [("Č1001", "1001"), ("1002", "Č1002"), ("№1003", "1003")] {
        submit_rows(&cluster, &[(first, 1)]).expect_success();
        submit_rows(&cluster, &[(second, 1)]).expect_failure("differs only in diacritics");
        submit_rows(&cluster, &[(second, 2)]).expect_success();
    }
    submit_rows(&cluster, &[("Š1001", 1), ("Č1004", 1), ("1004", 1)]).expect_success();
    assert_eq!(cluster.read_balance(2), format_balance(1200));
}

#[test]
fn pay_no_numeric_month_again_under_its_name_in_any_language() {
    let cluster = TestCluster::start_cluster("");
    submit_rows(&cluster, &[("inv.27", 1)]).expect_success();
    submit_rows(&cluster, &[("2027-03", 1), ("4/2026", 2)]).expect_success();
    for row in [("adr.27", 1), ("Maw-27", 1), ("Ebrill 2026", 2)] {
        submit_rows(&cluster, &[row]).expect_failure("may be a spreadsheet's spelling");
    }
    // A used id, another amount, another year, a code, and both spellings in one file.
    submit_rows(
        &cluster,
        &[("inv.27", 1), ("adr.27", 2), ("adr.26", 1), ("INV-27", 1)],
    )
    .expect_success();
    submit_rows(&cluster, &[("2027-03", 1), ("pay.27", 1)]).expect_success();
    assert_eq!(cluster.read_balance(2), format_balance(900));
}

#[test]
fn pay_ordinary_ids_that_end_in_the_year_of_a_numeric_month() {
    let cluster = TestCluster::start_cluster("");
    submit_rows(&cluster, &[("2027/1", 1), ("2026/12", 1)]).expect_success();
    let ids = [
        "invoice-26",
        "acme-order-27",
        "Christmas bonus 2026",
        "Rent February 2027",
    ];
    submit_rows(&cluster, &ids.map(|id| (id, 1))).expect_success();
    assert_eq!(cluster.read_balance(2), format_balance(600));
}

/// `acme-27` has the shape of the Welsh month `Maw-27`.
#[test]
#[should_panic(expected = "the unknown word is taken for a month")]
fn pay_an_unknown_word_with_the_year_of_a_numeric_month() {
    let cluster = TestCluster::start_cluster("");
    submit_rows(&cluster, &[("2027/1", 1)]).expect_success();
    submit_rows(&cluster, &[("acme-27", 1)]);
    assert_eq!(
        cluster.read_balance(2),
        format_balance(200),
        "the unknown word is taken for a month"
    );
}
