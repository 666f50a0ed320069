//! Terms that only the shape of a value, a title or an id shows.

use jiff::ToSpan;

use super::*;
use crate::table::DecimalSeparator;
use crate::text::escape_formula;
use crate::time::DateOrder;
use crate::time::shapes::{DateContext, FutureDateFinder};

/// Builds a file with one row for each line of `values`, which are those of the last columns `names`.
fn build_file(names: &str, values: &str) -> String {
    let rows = values
        .lines()
        .enumerate()
        .map(|(index, row)| format!("t{index},2020-12-15,1,2,{row}\n"));
    format!(
        "id,created_at,debit_account,credit_account,{names}\n{}",
        String::from_iter(rows)
    )
}

/// Asserts `is_expected` for the result of every case, and reports all that fail.
#[track_caller]
pub(super) fn assert_cases<T: fmt::Debug>(
    cases: &str,
    read: impl Fn(&str) -> Result<T, String>,
    is_expected: impl Fn(&Result<T, String>) -> bool,
) {
    let results = cases.split('|').map(|case| (case, read(case)));
    let failures = Vec::from_iter(results.filter(|(_, result)| !is_expected(result)));
    assert!(
        failures.is_empty(),
        "{}",
        String::from_iter(failures.iter().map(|failure| format!("\n{failure:?}")))
    );
}

#[track_caller]
pub(super) fn assert_refusals<T: fmt::Debug>(
    cases: &str,
    read: impl Fn(&str) -> Result<T, String>,
    expected: &str,
) {
    assert_cases(cases, read, |result| {
        result
            .as_ref()
            .is_err_and(|message| message.contains(expected))
    });
}

/// Reads the case `NAME=VALUE`, in which `^` separates the values of several rows.
pub(super) fn read_column(case: &str) -> Result<usize, String> {
    let (name, values) = case.split_once('=').unwrap();
    let rows = String::from_iter(
        values
            .split('^')
            .map(|value| format!("5.00,EUR,\"{value}\"\n")),
    );
    read_file(build_file(&format!("amount,currency,{name}"), &rows)).map(|rows| rows.len())
}

pub(super) fn read_title(title: &str) -> Result<Amount, String> {
    resolve_first_amount(&format!("{title}\n{}", build_file("amount", "5")), "EUR")
}

fn read_id(id: &str) -> Result<usize, String> {
    read_text(&format!("\"{id}\",2020-12-15,1,2,5,EUR,\n")).map(|rows| rows.len())
}

#[test]
fn refuse_amount_that_an_unquoted_comma_may_split() {
    let read =
        |values: &str| read_file(build_file("currency,amount,reference,note", values)).map(|_| ());
    assert_refusals(
        "EUR,12,50|EUR,12,5|EUR,1250,50|EUR,12,250|EUR,€1,250.50|EUR,1,250.50 €|EUR,EUR 1,250.50|\
         EUR,+1,250.50|EUR,1,250,000.50|EUR,1 250,50|KWD,1,250.500|KWD,1.250,500|JPY,¥1,250|\
         INR,12,34,567.80|,12,50|EUR,12,50,Rent|EUR,0,99",
        read,
        "may continue after the comma",
    );
    assert_cases(
        "EUR,12.00,50,|EUR,\"12\",50,|EUR,12,\"50\",|EUR,12,1001,|JPY,500,12,|EUR,1250,123,|EUR,12,5 chairs,",
        read,
        Result::is_ok,
    );
    // The other reading lacks the credit account.
    let text =
        "id,created_at,currency,amount,debit_account,credit_account\na,2020-12-15,EUR,12,50,2\n";
    assert_amount(text, 1200, "EUR");
    let options = TableOptions {
        decimal_separator: Some(DecimalSeparator::Point),
        ..Default::default()
    };
    assert!(read_rows(build_file("amount,reference", "12,50").as_bytes(), options).is_ok());
}

#[test]
fn refuse_amount_that_ends_the_file_without_line_break() {
    assert_refusals(
        "1.25|12.50|1250.50|12.50 €",
        |amount| read_file(build_file("currency,amount", &format!("EUR,{amount}")).trim_end()),
        "may be truncated",
    );
    let read_rows = |amounts: &str| {
        let rows = format!("EUR,{}", amounts.replace('^', "\nEUR,"));
        read_file(build_file("currency,amount", &rows).trim_end())
    };
    assert_refusals(
        "2.500.000^1.25|7^1.25|5.00 EUR^12.50",
        read_rows,
        "may be truncated",
    );
    assert_cases(
        "5.00^12.50|1250.5^20^7.25|5.00 €^12.50 €",
        read_rows,
        Result::is_ok,
    );
}

#[test]
fn read_amount_in_currency_of_debit_account() {
    let resolve = |amount, code| resolve_first_amount(&build_file("amount", amount), code);
    for (amount, code, expected) in [
        ("1.250", "KWD", 1250),
        ("€12.50", "EUR", 1250),
        ("12.50 EUR", "EUR", 1250),
        ("$12.50", "CAD", 1250),
        ("kr. 12.50", "DKK", 1250),
        ("1.250 KWD", "KWD", 1250),
    ] {
        assert_eq!(resolve(amount, code), Ok(Amount(expected)), "{amount}");
    }
    assert_refusals(
        "1.250|€1.000",
        |amount| resolve_first_amount(&build_file("amount", amount), "EUR"),
        "is ambiguous",
    );
    assert_refusals(
        "€12.50|12.50 CHF",
        |amount| resolve_first_amount(&build_file("amount", amount), "USD"),
        "the amount names",
    );
}

#[test]
fn refuse_flag_status_or_amount_under_any_name() {
    assert_refusals(
        "Withdrawn=yes|Rückruf=ja|Freigabe=nein|Gestrichen=x|Retenu=VRAI|Pidätetty=kyllä|除外=○|Стоп=да|\
         Parked=1|Parked=0^1^0|Parked=^Y|Go=no|OK?=N|Check=✓|Seite=S^H|Stage=Withdrawn|Fase=annullato|\
         Note=DO NOT PAY|Comment=cancelled by customer|Withdrawn on=2020-01-05|区分=取消|Zahlungsstatus=offen",
        read_column,
        "may state whether the row is in effect",
    );
    assert_refusals(
        "Skonto=2,50|Tax=1.90|Rabatt=5%|Retenue=€3|Abzug=3 EUR|Abzug (EUR)=3|Korrektur=-3|Credit note=-1.50|Note=$4.20|源泉=300円",
        read_column,
        "may state an amount",
    );
    assert_refusals(
        "Auszahlung=USD|Pénznem=zł|Paga en=US dollars",
        read_column,
        "may state a currency",
    );
    assert_cases(
        "Abteilung=Einkauf|Kostenstelle=4711|Sachkonto=4711.0|Row=1|Lfd. Nr.=1|Rang=1^2^3|Country=NO|Kraj=NO^DE|\
         Note=Refund for a cancelled order|Payee=Void Ltd|Description=Frozen goods|Version=1.2|Invoice=2026.001|Telefon=+49 30 1234|\
         Beleg=CAD-123|Konto in=EUR|顧客名=山田商事|Description=Rent for February 2999|Email=a@example.com|\
         Description=Cover 01.01.2020 - 31.12.2999|Beleg=INV-2999-02-01|Назначение=Оплата по счету 15",
        read_column,
        Result::is_ok,
    );
}

#[test]
fn find_future_date_in_any_notation() {
    let now = crate::time::parse_time("2027-01-08T09:00:00Z", None).unwrap();
    let check = |cases, date_order, context, expected| {
        let finder = FutureDateFinder::new(now, date_order);
        let read = |text: &str| Ok(finder.contains_future_date(text, context));
        assert_cases(cases, read, |result| *result == Ok(expected));
    };
    let future_dates = "01/02/2027|02/01/2027|01/02/27|1.2.27|27-02-01|1-Feb-27|01FEB2027|1 Feb|Feb 1st, 2027|\
        Monday, 1 February 2027|1. März 2027|1er février 2027|1 de febrero de 2027|1 февраля 2027 г.|\
        2027年2月1日|2027년 2월 1일|令和9年2月1日|2027. 02. 01.|２０２７／２／１|٠١/٠٢/٢٠٢٧|20270201|\
        2027-02-01 09:00 CET|2027-02-01T09:00:00+01:00[Europe/Paris]|ab 01.02.2027|1. února 2027|2月1日|\
        2027-01-08 23:30|Created 2027-01-08, pay on 2027-02-17";
    check(future_dates, None, DateContext::Value, true);
    let other_values = "2027-01-08|31/12/2026|31/12/26|07.01.2027|28.12.26|15 Dec|12/05/65|46419|10.1.2.27|\
        2027-01-01 to 2027-01-31|01.01.2027-31.12.2027|February 2027|20261215|09:30|1.2.3|2027-01-08 22:30";
    check(other_values, None, DateContext::Value, false);
    check(
        "46419|1801440000|270201|01022027|15/02",
        None,
        DateContext::Date,
        true,
    );
    check("46380|20261215|1700000000", None, DateContext::Date, false);
    check(
        "Export of 08/01/2027|Export of 1/8/27",
        None,
        DateContext::Title,
        false,
    );
    check("Run of 01/02/2027", None, DateContext::Title, true);
    check("20270201|20-11-30", None, DateContext::Identifier, false);
    check(
        "01/02/2027|02/15/2027",
        Some(DateOrder::DayFirst),
        DateContext::Value,
        true,
    );
    check(
        "07/01/2027|07/01/27",
        Some(DateOrder::DayFirst),
        DateContext::Value,
        false,
    );
    check(
        "01/02/2027",
        Some(DateOrder::MonthFirst),
        DateContext::Value,
        false,
    );
}

#[test]
fn refuse_future_date_in_column_or_title() {
    let date = jiff::tz::Offset::UTC
        .to_datetime(jiff::Timestamp::now())
        .date()
        + 40.days();
    for format in ["%d/%m/%y", "%d %b %y", "%Y年%m月%d日", "%A %d %B %Y"] {
        let text = date.strftime(format);
        assert_refusals(
            &format!("Buchung={text}"),
            read_column,
            "may state when to pay",
        );
        let titles = format!("Zahltag: {text}|Run of {text}|Le,{text}");
        assert_refusals(&titles, read_title, "may state when to pay");
    }
}

#[test]
fn refuse_title_by_its_shape() {
    assert_refusals(
        "Amounts in €'000|€000|EUR (000s)|in k€|€m|T€|kEUR|EUR bn|x 1,000|×1000|Beträge in 1.000 EUR|\
         en milliers d'euros|в тыс. руб.|単位:千円|w tūkst. EUR|Amounts in gold coins|Beträge in Cent|Payments 2020 '000|Amounts (k)",
        read_title,
        "may state the unit",
    );
    assert_refusals(
        "Status: CANCELLED|Status,final|STORNIERT|Payments (draft)|Statut : annulé|Freigegeben: nein|\
         Do not pay|Payments - on hold|ОТМЕНЕНО|Estado: en revisión|TEST|Status pending",
        read_title,
        "may state whether the row",
    );
    assert_refusals(
        "Pay date: next Friday|Fee: 2.50|Less 2% discount|Direction: incoming|Direct debits|\
         Beneficiary account: 7|Currency: doubloons",
        read_title,
        "may state",
    );
    assert_refusals(
        "Amounts in £|Beträge in US$|in gbp|Amounts in Swiss francs|Kwoty w zł|Dollar payments|単位:円|Currency,usd",
        read_title,
        "the title names",
    );
    assert_cases(
        "Payments|Reference: PAY-000|Miles Travel Ltd|Payment run January 2020|Supplier payments, week 2|Zahlungsliste Januar|支払一覧|\
         Amounts in €|Beträge in Euro (EUR)|Currency: EUR|Exported on: 2020-12-15 09:30|Date:,15.12.2020|\
         Prepared by: Ron|Approved by: A. Smith|Approved payments|Total amount: 1,000.00 EUR|Total: 1000 EUR|Account: 1|\
         Page 1 of 100|Period: 2020-01-01 to 2999-12-31|Payroll February 2999|Refund list: January|\
         Number of payments: 1|Payments in January|Müller & Söhne GmbH|sep=,|Report generated 15 Dec 2020",
        read_title,
        |result| *result == Ok(Amount(500)),
    );
    let file = build_file("amount,currency", "5,EUR");
    assert_refusal(format!("Amounts in £\n{file}"), "contradicts the title");
    assert_refusal(
        [b"Amounts in \xa3\n", file.as_bytes()].concat(),
        "contradicts the title",
    );
    assert_refusal(format!("Amounts are USD\n{file}"), "contradicts the title");
    assert_amount(&format!("AMD supplier payments\n{file}"), 500, "EUR");
}

#[test]
fn match_every_letter_of_column_name() {
    let text = build_file("amount,currency,顧客ID", "5,EUR,C-7");
    assert_eq!(read_file(&text).unwrap()[0].id, derive_id("t0"));
    assert_refusal(
        text.replacen("id,", "note,", 1),
        "lacks the column id, and \"顧客ID\" may",
    );
    assert_refusal(
        build_file("amount,Номер reference", "5.00,x"),
        "lacks the column reference",
    );
}

#[test]
fn refuse_id_that_is_a_date_or_looks_latin() {
    assert_refusals(
        "Jan-27|1-Mar|01. Mrz|Mär 27|janv.-27|ene-27|янв.27|1/2/2027|01.02.27|2027-01-01|1-Feb-27|1月2日|\
         2027-01-01 00:00:00|12:30:00|12:30:00 PM",
        read_id,
        "is a date or time",
    );
    assert_refusals(
        "\u{420}\u{410}\u{421}-1|\u{391}\u{392}\u{395}7|INV-\u{410}1|\u{440}\u{430}\u{443}-1|\
         \u{391}\u{392}\u{395}7 a|ΕΝΟΙΚΙΟ-1|12345678-1234-4\u{435}34-8\u{430}56-123456789012",
        read_id,
        "look like Latin",
    );
    assert_cases(
        "2027-01|MAR-1|JAN-27|jan-2027|rent-12|2027-01-15-001|INV-2027-01-15|20270115|12-34-56|1-2|may-rent-1|\
         ЗАКАЗ-1|тов-1|Τιμολόγιο-1|SPÓŁKA-1|Zamówienie-1|Její-1|联通-1|ﾃｽ1|Kıra-1|Её-1|발주-1|支払-1",
        read_id,
        Result::is_ok,
    );
}

#[test]
fn refuse_utf8_id_that_was_decoded_with_a_code_page() {
    for encoding in crate::text::CODE_PAGES {
        let options = TableOptions {
            encoding: Some(encoding),
            ..Default::default()
        };
        let read = |id: &str| {
            let text = format!("{HEADER}{id},2020-12-15,1,2,5,EUR,\n");
            read_rows(text.as_bytes(), options).map(|_| encoding)
        };
        assert_refusals("Zamówienie-1|Счёт-1|請求書-1", read, "column id");
    }
}

#[test]
fn escape_formula_after_any_separator() {
    for (text, expected) in [
        ("rent;=1+1;May", "rent;'=1+1;May"),
        ("a\t@b\n +c|\"-d", "a\t'@b\n' +c|'\"-d"),
        ("=1,=2", "'=1,'=2"),
        ("\tx", "'\tx"),
        ("a-1; b = 2", "a-1; b = 2"),
    ] {
        assert_eq!(escape_formula(text), expected);
    }
}

#[test]
fn refuse_split_number_with_any_suffix() {
    let read = |values: &str| read_file(build_file("amount,reference", values)).map(|_| ());
    assert_refusals(
        "12,50 Euro|1, 250.50|1,250/-|1,250.-|33,333333|16,66667|0,30000000000000004|1,250.50 euros|1,250円|\
         12,50 korun|12,5 eur|1,5k|1,25B|1,5 million|1,250.50 for the rent|12,50 € net of tax|400,50.00|1,000 in total",
        read,
        "may continue after the comma",
    );
    assert_cases(
        "100,2nd instalment|100,12 Main Street|100,01/2027|100,20270115|100,100001|100,3 chairs|100,15th|\
         100,2027-01|100,12-345|100.00,50 chairs|100,4711 Miete",
        read,
        Result::is_ok,
    );
}

#[test]
fn refuse_money_shape_among_other_values() {
    assert_refusals(
        "Release=Y^N^n/a|Freigabe=J^N^offen|Release=no^tbc|Release=1^0^n/a|Release=Y^N^P|Seite=DR^CR^n/a|\
         Einheit=TEUR|Einheit=Tsd|Unité=k€|Eenheid=x1000|ISO code=USD|Note=USD|Month-end run=2999-01-29|\
         Month-end date=2999-01-29|Art=Lastschrift|Method=Direct debit|Kind=Reversal|\
         Rekening=DE89370400440532013000|Konto=GB82 WEST 1234 5698 7654 32|Note=paid by cheque|\
         Note=PAID 05.01.2020|Note=hold - disputed|Note=duplicate of a0|Note=Invoice 7 (paid)|Note=do not upload|\
         Release code=N^Y",
        read_column,
        "may state",
    );
    assert_refusals(
        "千ユーロ|千欧元|백만 유로|(mil EUR)|Em mil euros|tūkst. EUR|Tūkst. EUR|χιλιάδες €|EUR mill.|EUR ×10³|\
         Einheit: 1000|Amounts in EUR ct|EUR, 2 implied decimals|Paid on 5 Jan 2020|DO NOT UPLOAD|NOT FINAL|\
         Failed payments|Pending payments|Freigabe: N|Month-end run: 29.01.2999|\
         Month: January - pay 15.02.2999|PAYRUN-2999-01-29|Mil EUR|EUR 10^3",
        read_title,
        "may state",
    );
    let file = build_file("amount,currency", "5,EUR");
    assert_refusals(
        "Amounts are US dollars|Amounts are dollars|Company: Acme (Dollars)|Company: Acme USD|Währung Dollar",
        |title| read_file(format!("{title}\n{file}")),
        "contradicts the title",
    );
    let date = jiff::tz::Offset::UTC
        .to_datetime(jiff::Timestamp::now())
        .date()
        + 40.days();
    let titles = date.strftime("Payrun %Y%m%d|Zahllauf %d.%m.|betaling %d %b");
    assert_refusals(
        &titles.to_string().to_lowercase(),
        read_title,
        "when to pay",
    );
    let serial_number = (date - jiff::civil::date(1899, 12, 30)).get_days();
    let columns = format!("Fällig={serial_number}|Pay by={}", date.strftime("%d/%m"));
    assert_refusals(&columns, read_column, "when to pay");
    assert!(read_column(&format!("Member={serial_number}^10115")).is_ok());
}

#[test]
fn ignore_name_or_code_that_equals_a_money_term() {
    assert_cases(
        "Last name=Held|Anrede=Dr.|Aanhef=Dr.^Dhr.|Initials=DR|Country code=CR|Department=Credit|City=Soll|\
         Province=ON|Provincie=ON^QC|Language=ja|Taal=ja^en|Month=1|Period=1|Quarter=1|Branch=1|Mandant=1|\
         Gender=F|Geslacht=F^M|Hinweis=-|Opmerking=-^Huur|Employee=Li Yuan|Werknemer=Raheem Sterling|Office=MAD|\
         Monat=Jan 27|Belegnr=20270115|Date of birth=3/4/31|Description=Paid leave|Description=Credit for March|\
         Beleg=RF18539007547034|Note=Not applicable|End date=2999-01-01|Werk=000|\
         Vendor code=ON",
        read_column,
        Result::is_ok,
    );
    assert_cases(
        "Prepared by: Franc Novak|Author: Yuan Li|Company: Dollar Tree|Branch: Sterling|Prepared by: Miles Davis|\
         Buchungskreis 1000 EUR|Cost centre 000|H&M EUR payments|Country: NO|Service charges: January|\
         Salaries for period ending 31 January 2999|Gehalt 1.-31. Januar 2999|Company code: 1000|\
         Do not edit the header|EUR payments|EUR only|Supplier payments EUR|amounts in EUR|Paid leave|\
         Number of payments: 1000|Total 15.02|Zahlungen EUR|Acme Ltd. EUR|payments EUR|Page 01/02|\
         Not-for-profit grants|Confidential - do not distribute|Bank: 1000|EUR wire|All EUR",
        read_title,
        |result| *result == Ok(Amount(500)),
    );
}

#[test]
fn refuse_id_that_is_a_month_of_any_language() {
    assert_refusals(
        "Feb 2027|February 2027|led.27|úno.27",
        read_id,
        "is a date or time",
    );
}

/// A whole amount before a numeric reference is written alike.
#[test]
#[should_panic(expected = "(\"33,1415\", Ok(")]
fn refuse_split_amount_with_arbitrary_excess_decimals() {
    let read = |values: &str| read_file(build_file("amount,reference", values)).map(|_| ());
    assert_refusals("33,1415", read, "may continue after the comma");
}

#[test]
fn ignore_status_word_that_describes_a_noun() {
    read_column("Description=Cancelled flight refund").unwrap();
}

#[test]
fn refuse_status_in_unknown_words() {
    assert!(
        read_column("Stage=Awaiting signature").is_err(),
        "the row is paid"
    );
}

#[test]
fn refuse_future_date_in_column_named_like_period() {
    let date = jiff::Timestamp::now() + (30 * 24).hours();
    let case = format!("Booking month={}", date.strftime("%F"));
    assert!(read_column(&case).is_err(), "the row is paid");
}

#[test]
fn refuse_term_under_name_of_person_or_period() {
    assert_refusals(
        "Pay week=2999-03-15|Zahlmonat=15.03.2999|Freigabe Filiale=nein^ja|Freigabe Filiale=nein^ja^offen|\
         Released by branch=no^yes|Released by branch=NO|Signed off by manager=N^Y|Freigabe Filiale=N^J|\
         Pay employee=no^yes|Pay supplier=1^0|Hold this week=x|Skip employee=x|Employee=DO NOT PAY|\
         Recipient=Bob (cancelled)^Al|Recipient=Bob Ng - cancelled|Payee=Bob [hold]|Vorschuss Monat=120.50",
        read_column,
        "may state",
    );
    assert_refusals(
        "Approved by manager: no|Released by: no|Released by: NO|NOT FINAL - do not distribute|\
         Not to be executed - copy",
        read_title,
        "may state",
    );
    assert_cases(
        "Pay month=1|Month=01.2020|Monat=2020.01|Pay week=53|Month=January 2999|Month=2999-01|Home country=NO|\
         Last name=Sim^Tan|Supplier=Void Ltd|Employee=Held, Anna|Region=N^S^E^W|Branch=0^1^2|\
         Zeitraum=01.01.2999-31.01.2999|Week ending=2999-01-05|Week=01.01.2999 - 07.01.2999",
        read_column,
        Result::is_ok,
    );
}

#[test]
fn accept_reference_number_with_repeated_digits() {
    let read = |values: &str| read_file(build_file("amount,reference", values)).map(|_| ());
    assert_cases(
        "100,33331|100,13336|100,76496663|100,24A|100,101B",
        read,
        Result::is_ok,
    );
}

#[test]
fn ignore_abbreviation_that_equals_a_currency_code() {
    let file = build_file("amount,currency", "5,EUR");
    read_file(format!("SSP payments January\n{file}")).unwrap();
}

#[test]
fn refuse_id_with_question_mark() {
    assert_refusals("????-1|Zam?wienie-1|?ód?-1|caf?", read_id, "contains \"?\"");
    assert_refusals("#NAME?", read_id, "placeholder");
}

#[test]
fn refuse_status_that_is_a_sentence_or_line() {
    let read_comment = |value: &str| {
        let text = build_file("amount,currency,Comment", "5.00,EUR,\"VALUE\"");
        read_file(text.replace("VALUE", value)).map(|rows| rows.len())
    };
    assert_refusals(
        "Do not pay. Wrong account|Cancelled. Wrong account|Wrong ID. Do not pay|Wrong account. On hold|\
         CANCELLED \u{2014} wrong account|CANCELLED -- wrong account|DO NOT PAY\nwrong account|DO NOT\nPAY|\
         Wrong account. Do not\r\npay|Duplicate? Ask Bob|取消。口座相違",
        read_comment,
        "may state whether the row is in effect",
    );
    assert_cases(
        "Fee of Dr. Held|M. Held|Rent. Paid leave|Inv. 12. Cancelled flight refund|Rent\nJanuary|Rent \u{2014} January",
        read_comment,
        Result::is_ok,
    );
}

#[test]
fn refuse_note_that_is_a_labeled_future_date() {
    let date = jiff::Timestamp::now() + (60 * 24).hours();
    let cases = date.strftime(
        "Comment=Value date %F|Comment=Execute on %F|Comment=Scheduled for %F|Comment=Valuta %d.%m.%Y|\
         Comment=%a, %d %b %Y 09:00:00 GMT|Comment=%a, %d %b %Y 09:00:00 EST|Pay run=%d-%b-%y",
    );
    assert_refusals(&cases.to_string(), read_column, "may state when to pay");
    let cases = date.strftime(
        "Comment=Value date 2020-12-15|Comment=Deposit for the fair on %F|Invoice=%d%b%y",
    );
    assert_cases(&cases.to_string(), read_column, Result::is_ok);
}

#[test]
fn distinguish_past_period_from_future_date() {
    let now = crate::time::parse_time("2027-01-08T09:00:00Z", None).unwrap();
    let finder = FutureDateFinder::new(now, None);
    let periods = "December 1-31, 2026|March 1 - 31, 2026|Nov. 1\u{2013}30 2026|Dec 1-31|January 1-31, 2027|\
        Payroll Jan-27|Rent for Dec-26|Pay period Dec 21-27|Supplier payments Jan-27|\
        Jan-27 payroll|Paie janv.-27|Nómina ene-27|Jan-27|Mar-26|Payment for Jan-27|Payroll run Jan-27|\
        Pay run Jan-27|Acme Ltd Jan-27|Bonus Jan-27|Week 52 Dec 21-27|Contractors Dec 14-28|Payroll Jun-26|\
        Statement Jan-26 to Dec-26|Plati 01.01.2027 până 31.01.2027";
    let dates = "March 9-27, 2027|Mar 9-27|Mar-09-27|Dec 1-2027|Dec 31-27|Jan 27|Jan-28|Feb-27|27-Jan|Jan-27-2027";
    for (cases, context, expected) in [
        (periods, DateContext::Title, false),
        (periods, DateContext::Value, false),
        (periods, DateContext::Note, false),
        ("Jan-27", DateContext::Value, false),
        (dates, DateContext::Note, true),
        (dates, DateContext::Title, true),
        (dates, DateContext::Value, true),
        ("Payroll Jan-27", DateContext::Title, false),
        (
            "Execute on Jan-27|Payroll due Jan-27|December 1-31, 2026, run 15 Feb",
            DateContext::Title,
            true,
        ),
        ("Jan-27", DateContext::Date, true),
    ] {
        let read = |text: &str| Ok(finder.contains_future_date(text, context));
        assert_cases(cases, read, |result| *result == Ok(expected));
    }
}

#[test]
fn refuse_title_with_a_future_day_that_resembles_a_period() {
    let now = crate::time::parse_time("2027-01-09T09:00:00Z", None).unwrap();
    let finder = FutureDateFinder::new(now, None);
    let cases = "Execute on Sep 5-27|Scheduled for Jan-26|Effective Jan-27|Valuta Jan-26|Payday Jan-26|Payday Jan-27|\
        Überweisen Sep 5-28|pay on Mar 9-27|Due Mar 5-27|Pay Jan 20-27|Due Mar 5|Sep 5-27 09:00|\
        Run of 08.12.2026 value 01.03.2027|Release payroll Jan-27|Pay salaries Sep 5-27|Payroll Jan-26|Feb-26|\
        Gehälter Jan-27 ausführen|Pagar el ene-27|Payments on Dec 1-28|Payments Sep 5-27|Due Mar-26|\
        Payment day Jan-27|Salaries to be paid Jan-27|Payments until Dec 5-27|Erstellt 01.01.2027 zum 31.01.2027";
    for context in [DateContext::Title, DateContext::Note] {
        let read = |text: &str| Ok(finder.contains_future_date(text, context));
        assert_cases(cases, read, |result| *result == Ok(true));
    }
}

#[test]
#[should_panic(expected = "the title is read as a period")]
fn refuse_title_that_reschedules_with_an_unknown_verb() {
    let now = crate::time::parse_time("2027-01-09T09:00:00Z", None).unwrap();
    let title = "Payroll slipped 2027-01-05 - 2027-02-28";
    assert!(
        FutureDateFinder::new(now, None).contains_future_date(title, DateContext::Title),
        "the title is read as a period"
    );
}

#[test]
fn distinguish_rescheduled_date_from_end_of_period() {
    let now = crate::time::parse_time("2027-01-09T09:00:00Z", None).unwrap();
    let finder = FutureDateFinder::new(now, None);
    let instructions = "Payments postponed from START to END|Payroll moved from START to END|\
        Payroll pushed back from START to END|Payroll Slipped From START to END|Move payroll from START to END|\
        Payments paused from START until END|Zahlungen ausgesetzt vom START bis END|Payroll changed START to END|\
        Paiements reportés du START au END|Pagos aplazados del START al END|Payments START -> END|\
        Payments rescheduled START - END|Execution from START to END|Payments from START to END (delayed)|\
        Bump payroll from 2027-01-05 to END|Execute on 01/09/2027|Release date: 01/09/2027|\
        Payments to be executed on 01/09/2027|Payments postponed to 01/09/2027";
    let periods = "START to END|From START to END|Payroll from START to END|Supplier payments from START to END|\
        Acme Ltd payroll START to END|Acme payroll for the period from START to END|Office cleaning START - END|\
        Payments between START and END|Abrechnung vom START bis END|Salaires du START au END|\
        Contractors for START through END|Payments in EUR from START to END|Payroll Q1 2027 (START to END)|\
        Date range START to END|Period START -> END|Acme Ltd payroll from 2027-01-01 to END|\
        Rent from 1 January 2027 to 31 March 2027|Exported on 09/01/2027|Date: 09/01/2027|\
        Export date 01/09/2027|Pay run 09/01/2027|Payment 09/01/2027|Acme 09/01/2027|Execute on 2027-01-09|\
        Invoices dated START to END|Lohnabrechnung vom START bis END|Acme - Payments from START to END|\
        Payments moved from 2026-12-20 to START";
    for (start, end) in [("2027-01-05", "2027-02-28"), ("01.01.2027", "31.01.2027")] {
        let read = |text: &str| {
            let text = text.replace("START", start).replace("END", end);
            Ok(finder.contains_future_date(&text, DateContext::Title))
        };
        assert_cases(periods, read, |result| *result == Ok(false));
        assert_cases(instructions, read, |result| *result == Ok(true));
    }
    let read_note = |label: &str| read_column(&format!("note={label} 2020-01-05 to 2999-03-01"));
    assert_refusals("Postponed from|On hold from", read_note, "when to pay");
    assert_cases(
        "From|Valid from|Pay for|Payment for|Cleaning from|Deferred income from",
        read_note,
        Result::is_ok,
    );
}

#[test]
fn accept_range_over_a_whole_past_month() {
    let now = crate::time::parse_time("2027-03-02T09:00:00Z", None).unwrap();
    let finder = FutureDateFinder::new(now, None);
    let read = |text: &str| Ok(finder.contains_future_date(text, DateContext::Title));
    assert_cases("Contractors Feb 1-28|February 1-28", read, |result| {
        *result == Ok(false)
    });
    assert_cases("Contractors on Feb 1-28|Release Feb 1-28", read, |result| {
        *result == Ok(true)
    });
}

#[test]
fn refuse_note_with_a_future_day_and_no_year() {
    let date = jiff::Timestamp::now() + (60 * 24).hours();
    let cases = date.strftime("Comment=Due %b %d|Comment=pay on %d %B");
    assert_refusals(&cases.to_string(), read_column, "may state when to pay");
    let cases = date.strftime("Comment=Fair of %d %B|Comment=Payment 01/12|Week=Week of %b %d");
    assert_cases(&cases.to_string(), read_column, Result::is_ok);
}

#[test]
fn distinguish_description_from_status_or_payment_date() {
    let read_note = |value: &str| read_column(&format!("note={value}"));
    assert_cases(
        "Fee of J.R. Held|Invoice 7. Pay by 2999-06-30|Rent. Pay on 2020-06-30|Rent. Pay on 1 Dec. 2020. Thanks",
        read_note,
        Result::is_ok,
    );
    assert_refusals(
        "Refund. Cancelled|Refund. Do not pay|Refund. Duplicate of 5|Refund denied. Duplicate payment|\
         Rent. Duplicate payment|Order 55. Cancelled by customer|Refund. On hold. Duplicate payment|Invoice 12. Paid|\
         No refund. Duplicate payment|Refund to Anna refused. Duplicate payment|Invoice 12 on hold. Unpaid|\
         Rent. Held|VAT. On hold|Tax. Paid|Plan B. On hold|Rent. Pay on 2999-06-30|Rent (execute on 1 March 2999)|\
         Pay at maturity 2999-06-30|Due 2999-01-01, expires 2999-12-31|Refund (cancelled by customer)|\
         Refund 12 (duplicate transfer)|On maturity 2999-06-30|On expiry 2999-06-30|Fee of Prof. Paid|\
         Rent. Pay on 15 Jan 2999. Thanks",
        read_note,
        "may state",
    );
}

/// An open bug: each has the shape of a note that stops or delays its payment.
#[test]
#[should_panic(expected = "may state")]
fn accept_harmless_note_that_resembles_an_instruction() {
    assert_cases(
        "note=Refund. Duplicate payment|note=Invoice 12. Unpaid|note=Maturity 2999-06-30|note=Fee of Prof. Held",
        read_column,
        Result::is_ok,
    );
}

/// An open bug: an unlisted word may forbid or schedule the payments.
#[test]
#[should_panic(expected = "may state")]
fn accept_harmless_title_with_an_unlisted_word() {
    let now = crate::time::parse_time("2027-01-09T09:00:00Z", None).unwrap();
    let finder = FutureDateFinder::new(now, None);
    assert_cases(
        "Do not copy or circulate|Payments 01.01.2020 sampai 31.01.2999|Payment file Jan-27|Payment batch Jan-27|\
         Payroll file Jan-27|Payroll summary Jan-27|Payroll UK Jan-27|Salary file Jan-27|SEPA batch Jan-27|\
         Expense claims Jan-27|Pension contributions Jan-27|VAT Jan-27",
        // `read_title` uses the system clock, and the month must be the current one.
        |title| match finder.contains_future_date(title, DateContext::Title) {
            true => Err("may state when to pay on 2027-01-09".into()),
            false => read_title(title),
        },
        Result::is_ok,
    );
}

/// An open bug: `Move` may be a verb that reschedules the payments.
#[test]
#[should_panic(expected = "may state")]
fn accept_period_after_a_name_with_a_rescheduling_word() {
    read_title("Smart Move Ltd payroll period: 2020-01-05 to 2999-01-18").unwrap();
}

/// An open bug: the ledger cannot show that no id with the same appearance was paid.
#[test]
#[should_panic(expected = "look like Latin")]
fn accept_greek_id_that_looks_latin() {
    read_id("\u{3a4}\u{399}\u{39c}-1001").unwrap();
}

/// An open bug: the Kurdish abbreviation of March has the shape of `inv.27`. Only a look-up of its original
/// distinguishes them, and that may be submitted later.
#[test]
#[should_panic(expected = "the month is a new id")]
fn refuse_id_that_is_a_month_of_an_unlisted_language() {
    assert!(read_id("adr.27").is_err(), "the month is a new id");
}

#[test]
fn accept_id_with_an_abbreviation_that_is_no_month() {
    assert_cases("inv.-27|nr.-12|pos.-10", read_id, Result::is_ok);
}

#[test]
fn accept_id_in_no_date_format_of_spreadsheets() {
    assert_cases(
        "inv.10|pay.12|ref.10|list-01|1_2_10|2027_01_05|2027Jan01|Jan_27",
        read_id,
        Result::is_ok,
    );
    assert_refusals(
        "dub.27|urt.27|urt.-27|favr.-27|xan.27|veebr.27|jaan.27|lis-27|sept-27|01Feb2027",
        read_id,
        "is a date or time",
    );
}

#[test]
fn accept_title_that_restricts_distribution() {
    assert_cases(
        "Confidential - not for distribution|Do not edit, copy or forward|Do not edit rows or columns|\
         Not for distribution, Acme Ltd|Do not edit and do not forward|Do not edit/overwrite",
        read_title,
        Result::is_ok,
    );
    assert_refusals(
        "Draft - not for distribution|Not for release|Payroll not for distribution or payment|\
         Do not edit, send or print|Do not edit/pay|Do not edit this file or pay it|Do not move funds|\
         Do not save these payments|Do not edit this file or send it|Do not edit and do not pay",
        read_title,
        "may state whether",
    );
}
