use std::collections::HashSet;

use heronfield_formats::table::TableOptions;
use heronfield_protocol::{Reference, TermsDigest};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::TransferFile;

/// Each of `rows` has an id, a credit account and an amount.
fn read_rows(rows: impl IntoIterator<Item = (String, u32, u32)>) -> Vec<TransferRow> {
    let lines = rows
        .into_iter()
        .map(|(id, account, amount)| format!("\"{id}\",2020-12-15,1,{account},{amount}.00,EUR\n"));
    let text = format!(
        "id,created_at,debit_account,credit_account,amount,currency\n{}",
        String::from_iter(lines)
    );
    let file = TransferFile::read_file(text.as_bytes(), TableOptions::default()).unwrap();
    assert_eq!(file.get_errors().map(ToString::to_string), None);
    file.rows
}

type HashId = fn(&str) -> Option<TermsDigest>;

const CURRENT_RELEASE: HashId = |text| Some(hash_text_id(text));
const RELEASE_0_4: HashId = |text| {
    let mask = heronfield_submission::duplicates::hash_id_pattern(text)?;
    Some(hash_text_id(text).with_fingerprints(vec![mask].try_into().unwrap()))
};
const FORMAT_3_RELEASE: HashId = |_| None;

fn count_duplicates(paid_rows: &[TransferRow], new_rows: &[TransferRow], hash_id: HashId) -> usize {
    let new_rows = Vec::from_iter(new_rows);
    let mut finder = ConversionFinder::new(&new_rows);
    for row in paid_rows {
        finder.add_paid_transfer(
            row.id,
            hash_id(&row.source_id).as_ref(),
            row.get_movement(),
            row.reference.as_str(),
            1,
        );
    }
    finder.list_duplicates().len()
}

fn is_duplicate(paid_id: &str, new_id: &str, hash_id: HashId) -> bool {
    let [paid_rows, new_rows] = [paid_id, new_id].map(|id| read_rows([(id.into(), 2, 100)]));
    count_duplicates(&paid_rows, &new_rows, hash_id) == 1
}

#[test]
fn find_a_conversion_in_either_direction() {
    for (original, copy) in [
        ("Łódź-1", "Lodz-1"),
        ("Łódź-1", "odz-1"),
        ("Müller", "Mueller"),
        ("Счёт-1", "Счет-1"),
        ("Счёт-1", "Schet-1"),
        ("Č1001", "1001"),
        ("Zamówienie-1", "ZamÃ³wienie-1"),
        ("請求書１２", "請求書12"),
        ("a-1", "a–1"),
        ("007", "7"),
        ("SEPT2", "2-Sep"),
        ("JAN27", "Jan-27"),
        ("1001", "1,001"),
        ("2027-01", "Jan-27"),
        ("1-3", "01.03.2027"),
        ("2027-01-05", "5-Jan-27"),
        ("01.03.2027", "46447"),
        ("20270109.10", "20270109.1"),
        ("2027-01-09-09", "2027-01-09-9"),
        ("20270109-01", "20270109-1"),
        ("20270109/0001", "20270109/01"),
        ("2027-0017", "2027-17"),
        ("01.03.27", "01.03.2027"),
        ("2027-01-09 09:30:00", "1/9/2027 9:30"),
        ("2027-01-09 09:30:00", "1/9/2027 9:30 AM"),
        ("2027-01-09 10:45", "09.01.2027 10:45"),
        ("1234567.891", "1,234,567.89"),
        ("2027-0017", "20270017"),
        ("0001234567890123456", "1234567890123456"),
    ] {
        for hash_id in [CURRENT_RELEASE, RELEASE_0_4] {
            assert!(
                is_duplicate(original, copy, hash_id),
                "original={original} copy={copy}"
            );
        }
        assert!(
            is_duplicate(copy, original, CURRENT_RELEASE),
            "original={original} copy={copy}"
        );
    }
    for (original, copy) in [
        ("3234567890123456789", "3234567890123450000"),
        ("3234567890123456", "3234567890123450"),
        ("Feb-27", "46419"),
        ("5-Jan-27", "46392"),
        ("06JAN2027", "46393"),
        ("Jan 7, 2027", "46394"),
        ("JAN27", "46388"),
        ("OCT1", "1-Okt"),
        ("MAY12", "12-Mai"),
        ("MARCH1", "46447"),
        ("12E3", "12000"),
        ("1.25e4", "12500"),
    ] {
        for hash_id in [CURRENT_RELEASE, RELEASE_0_4] {
            assert!(
                is_duplicate(original, copy, hash_id),
                "original={original} copy={copy}"
            );
        }
    }
    assert!(is_duplicate("Lodz-1", "Łódź-1", FORMAT_3_RELEASE));
    assert!(is_duplicate("2027-01", "Jan-27", FORMAT_3_RELEASE));
}

#[test]
#[should_panic(expected = "is_duplicate")]
fn find_a_conversion_between_plain_ids() {
    assert!(is_duplicate("inv_1", "INV-1", CURRENT_RELEASE));
}

#[test]
#[should_panic(expected = "found_count=0")]
fn find_a_translated_month_a_rounded_integer_and_an_id_without_a_digest() {
    let conversions = [
        ("OCT27", "Okt-27", CURRENT_RELEASE),
        ("AUG7", "7-août", CURRENT_RELEASE),
        (
            "3234567890123456789",
            "3234567890123460000",
            CURRENT_RELEASE,
        ),
        ("Kraków-1", "Krakow-1", FORMAT_3_RELEASE),
    ];
    let found = conversions
        .iter()
        .filter(|(original, copy, hash_id)| is_duplicate(original, copy, *hash_id));
    let found_count = found.count();
    assert!(
        found_count == conversions.len(),
        "found_count={found_count}"
    );
}

#[test]
#[should_panic(expected = "is_duplicate")]
fn find_a_row_of_release_0_4_whose_reference_was_rewritten_too() {
    let [paid_rows, new_rows] =
        [("Łódź-1", "Rent"), ("Lodz-1", "Rent May")].map(|(id, reference)| {
            let mut rows = read_rows([(id.into(), 2, 100)]);
            rows[0].reference = Reference::new(reference).unwrap();
            rows
        });
    let is_duplicate = count_duplicates(&paid_rows, &new_rows, RELEASE_0_4) == 1;
    assert!(is_duplicate);
}

/// The id index keeps a marker for seven days and an hour from its first record, which a repeat may not renew.
#[test]
fn share_no_marker_with_a_submission_of_an_hour_before() {
    let rows = read_rows(["Łódź-1", "007", "2027-01"].map(|id| (id.into(), 2, 100)));
    let rows = Vec::from_iter(&rows);
    for minute in (0..2 * 7 * 24 * 60).step_by(7) {
        let [earlier_ids, ids] = [minute, minute + 60]
            .map(|minute| markers::list_marker_ids(&rows, Timestamp(minute * 60_000_000)));
        assert!(
            ids.len() == 5 && ids.is_disjoint(&earlier_ids),
            "minute={minute}"
        );
    }
}

#[tokio::test]
async fn search_an_hour_at_70000_records_per_second_for_rows_of_release_0_4() {
    let start_index =
        earlier_rows::select_unsearched_index(70_000 * 3600, |_| async { Ok(Vec::new()) });
    assert_eq!(start_index.await, Ok(0));
}

#[test]
fn pass_the_next_serial_number_after_a_date() {
    for (first, second) in [
        ("20270109-9", "20270109-10"),
        ("20270109-01", "20270109-2"),
        ("20270109-01", "20270110-1"),
        ("2027-01-09-9", "2027-01-09-10"),
        ("4711.2027.99", "4711.2027.100"),
        ("2027/01/999", "2027/01/1000"),
    ] {
        for hash_id in [CURRENT_RELEASE, RELEASE_0_4] {
            assert!(
                !is_duplicate(first, second, hash_id),
                "first={first} second={second}"
            );
        }
    }
}

#[test]
fn continue_a_search_for_rows_of_release_0_4_after_a_week_at_70000_records_per_second() {
    for searched_index in [1 << 16, 123_456_789, (1 << 40) - 1] {
        let recorded_indexes = earlier_rows::list_search_indexes(searched_index, 1);
        for duration_s in [0, 1, 60, 240, 3600, 24 * 3600, 7 * 24 * 3600] {
            let new_count = 70_000 * duration_s;
            let lookups = earlier_rows::list_search_indexes(
                searched_index + new_count,
                earlier_rows::SEARCH_LOOKUP_COUNT,
            );
            let start_index = *lookups.intersection(&recorded_indexes).last().unwrap_or(&0);
            assert!(
                searched_index - start_index <= (new_count / 2).max(1 << 16),
                "searched_index={searched_index} duration_s={duration_s} start_index={start_index}"
            );
        }
    }
}

#[test]
fn pass_equal_amounts_under_other_ids() {
    for (first, second) in [
        ("invoice-9", "invoice-10"),
        ("rent-1", "bonus-1"),
        ("Łódź-9", "Łódź-10"),
        ("Müller-17", "acme-18"),
        ("099", "100"),
        ("2027-01", "2027-02"),
        ("Miete-2027-01-Müller", "Miete-2027-01-Schmidt"),
        ("Gehalt-Jäger", "Miete-Schulz"),
        ("2028-0017", "rent-55"),
        ("2027/99", "2027/100"),
        ("Rent-1", "Fee-1"),
        ("1-Rent", "1-Fee"),
        ("Parking-01", "Rent-01"),
        ("OCT1", "2-Okt"),
        ("2027-01-08-15", "2027-01-09-3"),
        ("20270109-0001", "INV-77"),
        ("12E3", "12001"),
        ("3234567890123449", "3234567890123450"),
    ] {
        assert!(
            !is_duplicate(first, second, CURRENT_RELEASE),
            "first={first} second={second}"
        );
    }
    assert!(!is_duplicate("rent-1", "rent-2", FORMAT_3_RELEASE));
    assert!(!is_duplicate("2027-01", "2027-02", FORMAT_3_RELEASE));
}

#[test]
fn pass_other_payments_after_release_0_4() {
    for (first, second) in [
        ("2027-0017", "2027-0018"),
        ("invoice-99", "invoice-100"),
        ("999", "1000"),
    ] {
        assert!(
            !is_duplicate(first, second, RELEASE_0_4),
            "first={first} second={second}"
        );
    }
    for (first, second, expected_count) in [
        ("Rent", "Salary", 0),
        ("Rent", "RENT", 1),
        ("Müller", "Mueller", 1),
        ("Mueller", "", 1),
    ] {
        let [paid_rows, new_rows] =
            [("alice-01", first), ("bob-77", second)].map(|(id, reference)| {
                let mut rows = read_rows([(id.into(), 2, 100)]);
                rows[0].reference = Reference::new(reference).unwrap();
                rows
            });
        assert_eq!(
            count_duplicates(&paid_rows, &new_rows, RELEASE_0_4),
            expected_count,
            "first={first} second={second}"
        );
    }
}

#[test]
fn pass_a_file_that_continues_several_series_of_release_0_4() {
    for (paid_ids, new_ids, expected_count) in [
        (["rent-01", "salary-01"], ["rent-02", "salary-02"], 0),
        (["rent-01", "salary-01"], ["rent-02", "salary-1"], 1),
        (["rent-01", "salary-01"], ["rent-02", "sälary-01"], 2),
        (["rent-01", "Kraków-1"], ["rent-02", "Krakow-1"], 2),
        (["JAN26", "JAN27"], ["JAN28", "46388"], 1),
        (["12E3", "13E3"], ["12E4", "12000"], 1),
        (["rent-01", "007"], ["rent-02", "108"], 1),
    ] {
        let [paid_rows, new_rows] =
            [paid_ids, new_ids].map(|ids| read_rows(ids.map(|id| (id.into(), 2, 100))));
        assert_eq!(
            count_duplicates(&paid_rows, &new_rows, RELEASE_0_4),
            expected_count,
            "paid_ids={paid_ids:?} new_ids={new_ids:?}"
        );
    }
}

#[test]
#[should_panic(expected = "is_duplicate")]
fn pass_an_id_of_another_series_without_a_reference_after_release_0_4() {
    assert!(!is_duplicate("rent-alice-01", "salary-bob-77", RELEASE_0_4));
}

#[test]
fn pass_the_next_id_in_the_shape_of_a_date_after_release_0_4() {
    for (first, second, expected) in [
        ("2027-0001", "2027-0002", false),
        ("2027-001", "2027-012", false),
        ("2026-12-09", "2026-12-10", false),
        ("2027-0001", "2027-1", true),
        ("2027-0001", "2027-2", true),
        ("2026-12-09", "09.12.2026", true),
    ] {
        assert_eq!(
            is_duplicate(first, second, RELEASE_0_4),
            expected,
            "first={first} second={second}"
        );
    }
}

#[test]
#[should_panic(expected = "is_duplicate")]
fn pass_the_next_long_integer_that_ends_in_zeros_after_release_0_4() {
    let (first, second) = ("202701090000000000", "202701100000000000");
    assert!(!is_duplicate(first, second, RELEASE_0_4));
}

#[test]
#[should_panic(expected = "is_duplicate")]
fn pass_unrelated_ids_without_ascii_letters() {
    assert!(!is_duplicate("Зарплата-7", "Аренда-7", CURRENT_RELEASE));
}

/// A week of 1,000 rows a day to 50 accounts, half of them with one of 20 round amounts. Prints how many rows of the last day
/// are withheld.
#[test]
fn withhold_few_recurring_payments() {
    const ROW_COUNT: u32 = 1000;
    const NAMES: [&str; 4] = ["Müller", "Łódź", "acme", "Smith"];
    type FormatId = fn(u32, &mut StdRng) -> String;
    let schemes: [(&str, FormatId, usize); 7] = [
        ("counter", |number, _| format!("invoice-{number}"), 0),
        (
            "random",
            |_, random| format!("x{:012x}", random.random::<u64>() >> 16),
            0,
        ),
        ("padded counter", |number, _| format!("{number:06}"), 0),
        (
            "year and counter",
            |number, _| format!("2027-{number:04}"),
            0,
        ),
        (
            "name and counter",
            |number, _| format!("{}-{number}", NAMES[number as usize % 4]),
            0,
        ),
        (
            "weekday and row",
            |number, _| {
                format!(
                    "{}-{}",
                    ["pon", "wto", "śro", "czw", "pią", "sob", "ndz"]
                        [(number / ROW_COUNT) as usize],
                    number % ROW_COUNT
                )
            },
            0,
        ),
        (
            "year and unpadded counter",
            |number, _| format!("2027/{number}"),
            0,
        ),
    ];
    for (name, format_id, max_count) in schemes {
        let random = &mut StdRng::seed_from_u64(1);
        let rows = read_rows((0..7 * ROW_COUNT).map(|number| {
            let amount = match random.random() {
                true => random.random_range(1..=20) * 50,
                false => random.random_range(1..100_000),
            };
            (
                format_id(number, random),
                random.random_range(2..52),
                amount,
            )
        }));
        let (paid_rows, new_rows) = rows.split_at(6 * ROW_COUNT as usize);
        let counts = [CURRENT_RELEASE, RELEASE_0_4, FORMAT_3_RELEASE]
            .map(|hash_id| count_duplicates(paid_rows, new_rows, hash_id));
        let movements = HashSet::<_>::from_iter(paid_rows.iter().map(TransferRow::get_movement));
        let equal_count = new_rows
            .iter()
            .filter(|row| movements.contains(&row.get_movement()))
            .count();
        println!("{name}: equal_count={equal_count} withheld_counts={counts:?}");
        assert!(counts[0] <= max_count, "name={name} counts={counts:?}");
    }
}
