//! Seeded tests that no shift, cut or conversion of a file pays a wrong amount or pays twice.

use heronfield_formats::table::IgnoredText;
use heronfield_submission::duplicates::DuplicateFinder;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};

use super::duplicate_check::RowIndex;
use super::*;

const NAMES: [&str; 9] = [
    "id",
    "created_at",
    "debit_account",
    "credit_account",
    "amount",
    "currency",
    "reference",
    "note",
    "code",
];

/// The id, the accounts and the amount in cents.
type Terms = (String, u64, u64, i64);

fn generate_number(random: &mut StdRng) -> u64 {
    let digit_count = random.random_range(1..=7);
    random.random_range(1..10_u64.pow(digit_count))
}

/// Generates text of up to three parts between separators. Most parts are valid in another column.
fn generate_text(random: &mut StdRng, separator: &str) -> String {
    const PARTS: [&str; 10] = [
        "Rent",
        "Invoices 1001",
        " 2027",
        "12",
        "250",
        "4711",
        "7.25",
        "200.00",
        "EUR",
        "3 chairs",
    ];
    let part_count = *[0, 0, 1, 1, 1, 2, 3].choose(random).unwrap();
    Vec::from_iter((0..part_count).map(|_| *PARTS.choose(random).unwrap())).join(separator)
}

fn generate_amount(random: &mut StdRng) -> (String, i64) {
    let integer = generate_number(random);
    let cents = random.random_bool(0.5).then(|| random.random_range(0..100));
    let (group_mark, decimal_mark) = *[
        ("", "."),
        ("", "."),
        ("", ","),
        (",", "."),
        (".", ","),
        (" ", ","),
    ]
    .choose(random)
    .unwrap();
    let digits = integer.to_string();
    let groups = digits
        .as_bytes()
        .rchunks(3)
        .rev()
        .map(String::from_utf8_lossy);
    let fraction = cents.map_or(String::new(), |cents| format!("{decimal_mark}{cents:02}"));
    let [prefix, suffix] = [["", ""], ["", ""], ["€", ""], ["", " EUR"]]
        .choose(random)
        .unwrap();
    let text = format!(
        "{prefix}{}{fraction}{suffix}",
        Vec::from_iter(groups).join(group_mark)
    );
    (text, (integer * 100 + cents.unwrap_or(0)) as i64)
}

/// Generates a file with any columns in any order, and the terms that its author means. Without `has_quotes`,
/// values with separators are unquoted, and rows omit their empty last fields.
fn generate_file(random: &mut StdRng, row_count: usize, has_quotes: bool) -> (String, Vec<Terms>) {
    let separator = *[",", ",", ",", ";", "\t"].choose(random).unwrap();
    let mut indexes =
        Vec::from_iter((0..NAMES.len()).filter(|&index| index < 5 || random.random_bool(0.7)));
    let fixed_count = *[0, 4, indexes.len()].choose(random).unwrap();
    indexes[fixed_count..].shuffle(random);
    let format_row = |values: [String; 9]| {
        let fields = indexes.iter().map(|&index| match &values[index] {
            value if has_quotes && value.contains(separator) => format!("\"{value}\""),
            value => value.clone(),
        });
        let line = Vec::from_iter(fields).join(separator);
        let line = if has_quotes {
            &line
        } else {
            line.trim_end_matches(separator)
        };
        format!("{line}\r\n")
    };
    let (mut text, mut terms) = (format_row(NAMES.map(String::from)), Vec::new());
    for index in 0..row_count {
        let id = format!(
            "{}{}{index}",
            ["", "inv-"].choose(random).unwrap(),
            generate_number(random)
        );
        let [debit, credit] = [(); 2].map(|()| generate_number(random));
        let (amount, cents) = generate_amount(random);
        let currency = ["EUR", "EUR", ""].choose(random).unwrap().to_string();
        let [reference, note, code] = [(); 3].map(|()| generate_text(random, separator));
        let time = "2026-12-15T09:30:45Z".into();
        text += &format_row([
            id.clone(),
            time,
            debit.to_string(),
            credit.to_string(),
            amount,
            currency,
            reference,
            note,
            code,
        ]);
        terms.push((id, debit, credit, cents));
    }
    (text, terms)
}

/// Returns what a bank with euro accounts would pay, or `None` if the file is refused.
fn read_terms(bytes: &[u8], control_totals: ControlTotals) -> Option<Vec<Terms>> {
    let ignored_text = IgnoredText {
        column_names: vec!["note".into(), "code".into()],
        ..Default::default()
    };
    let mut file = TransferFile::read_file(
        bytes,
        TableOptions {
            ignored_text,
            ..Default::default()
        },
    )
    .ok()?;
    file.check_without_ledger(control_totals);
    let convert_row = |row: &TransferRow| {
        let amount = match &row.amount {
            RowAmount::Resolved(amount, _) => *amount,
            RowAmount::Unresolved(amount) => amount.resolve_amount(Currency::EUR).ok()?,
        };
        assert_eq!(row.created_at.0 % 60_000_000, 45_000_000, "row={row:?}");
        Some((
            row.source_id.to_string(),
            row.debit_account.0,
            row.credit_account.0,
            amount.0,
        ))
    };
    let is_accepted = file.get_errors().is_none();
    is_accepted.then(|| file.rows.iter().map(convert_row).collect())?
}

#[test]
fn pay_no_other_terms_after_an_unquoted_separator() {
    const SEED_COUNT: u64 = 20_000;
    let mut accepted_count = 0;
    for seed in 0..SEED_COUNT {
        let (text, expected) = generate_file(&mut StdRng::seed_from_u64(seed), 1, false);
        if let Some(actual) = read_terms(text.as_bytes(), ControlTotals::default()) {
            assert_eq!(actual, expected, "seed={seed} text={text:?}");
            accepted_count += 1;
        }
    }
    assert!(
        accepted_count > SEED_COUNT / 3,
        "accepted_count={accepted_count}"
    );
}

#[test]
fn pay_only_whole_rows_of_a_truncated_file_and_none_with_a_control_total() {
    const SEED_COUNT: u64 = 100;
    let mut accepted_count = 0;
    for seed in 0..SEED_COUNT {
        let (text, expected) = generate_file(&mut StdRng::seed_from_u64(seed), 2, true);
        let total = Amount(expected[0].3 + expected[1].3).format_decimal(Currency::EUR);
        let controls = [(Some(2), None), (None, total.parse().ok())];
        for length in text.find('\n').unwrap()..=text.len() {
            let bytes = &text.as_bytes()[..length];
            let Some(actual) = read_terms(bytes, ControlTotals::default()) else {
                continue;
            };
            let context = format!("seed={seed} length={length} text={text:?}");
            assert!(expected.starts_with(&actual), "actual={actual:?} {context}");
            for (count, total) in controls {
                let is_accepted = read_terms(bytes, ControlTotals { count, total }).is_some();
                assert_eq!(is_accepted, actual == expected, "{context}");
            }
            accepted_count += u64::from(length == text.len());
        }
    }
    assert!(
        accepted_count > SEED_COUNT / 2,
        "accepted_count={accepted_count}"
    );
}

/// Rewrites `id` as an editor, a converter or a spreadsheet may.
fn convert_id(id: &str, random: &mut StdRng) -> String {
    use encoding_rs::{GBK, KOI8_R, SHIFT_JIS, UTF_8, WINDOWS_1250, WINDOWS_1251, WINDOWS_1252};

    let encodings = [
        UTF_8,
        WINDOWS_1250,
        WINDOWS_1251,
        WINDOWS_1252,
        KOI8_R,
        SHIFT_JIS,
        GBK,
    ];
    let [source, target] = [(); 2].map(|()| *encodings.choose(random).unwrap());
    let is_non_ascii = |character: char| !character.is_ascii();
    match (
        random.random_range(0..7),
        id.parse::<f64>(),
        id.split_once('-'),
    ) {
        (0, ..) => id.replace(is_non_ascii, ["", "?", "o", "ue"].choose(random).unwrap()),
        (1, ..) => id.to_uppercase(),
        (2, ..) => id.replace('-', "\u{2013}").replace('ó', "o\u{301}"),
        (3 | 4, Ok(number), _) => number.to_string(),
        (3, _, Some((_, last))) => format!("adr.{last}"),
        (4, _, Some((first, last))) if !id.contains(char::is_alphabetic) => {
            format!("{last}-{first}")
        }
        _ => target
            .decode_without_bom_handling(&source.encode(id).0)
            .0
            .into(),
    }
}

/// Adds the new rows of `text` to `paid_rows`, unless the reader or the duplicate check refuses it.
fn submit_to_model(text: &str, paid_rows: &mut Vec<TransferRow>) {
    let all_rows = read_file(text).unwrap_or_default();
    let (row_index, mut rows) = (RowIndex::new(&all_rows), all_rows.clone());
    rows.retain(|row| paid_rows.iter().all(|paid| paid.id != row.id));
    let payments = Vec::from_iter(rows.iter().map(TransferRow::to_new_payment));
    let mut finder = DuplicateFinder::new(&payments);
    for paid in paid_rows
        .iter()
        .filter(|paid| !row_index.contains_payment(paid.id, paid.get_movement()))
    {
        finder.add_paid_transfer(&paid.to_new_payment(), 1);
    }
    if finder.list_duplicates().is_empty() {
        paid_rows.extend(rows);
    }
}

#[test]
fn pay_any_two_conversions_of_a_file_once() {
    const SEED_COUNT: u64 = 5000;
    const PREFIXES: [&str; 11] = [
        "inv-",
        "Łódź-",
        "Счёт-",
        "請求書-",
        "Ж",
        "00",
        "",
        "11-",
        "2027.",
        "1234567890123456789",
        "12e",
    ];
    const TIMES: [&str; 3] = [
        "2026-12-15T09:30:45.25Z",
        "2026-12-15 09:30:45",
        "15.12.2026 09:30",
    ];
    let mut paid_file_count = 0;
    for seed in 0..SEED_COUNT {
        let random = &mut StdRng::seed_from_u64(seed);
        let originals = [10, 25, 99].map(|number| {
            (
                format!("{}{number}", PREFIXES.choose(random).unwrap()),
                random.random_range(1..3),
            )
        });
        let mut paid_rows = Vec::new();
        for _ in 0..2 {
            let time = TIMES.choose(random).unwrap();
            let mut rows = originals.each_ref().map(|(id, amount)| {
                format!("{},{time},1,2,{amount},EUR,\n", convert_id(id, random))
            });
            rows.shuffle(random);
            submit_to_model(&format!("{HEADER}{}", rows.concat()), &mut paid_rows);
        }
        assert!(
            paid_rows.len() <= originals.len(),
            "seed={seed} paid_rows={paid_rows:?}"
        );
        paid_file_count += u64::from(!paid_rows.is_empty());
    }
    assert!(
        paid_file_count > SEED_COUNT / 2,
        "paid_file_count={paid_file_count}"
    );
}
