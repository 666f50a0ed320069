//! Recognizes text that is nothing but a flag, a status or an instruction.

use std::sync::LazyLock;

use icu_properties::props::{EnumeratedProperty, GeneralCategory};

use super::vocabulary::{PAYMENT_DATE_TERMS, TermSet, Words};
use crate::text::{Token, split_tokens};
use crate::time::shapes::{is_month_word, remove_date_tokens};

pub(super) const STATUS_TOPIC: &str = "whether the row is in effect";
/// Words that say that a payment must not be made.
pub(super) const STATUS_TERMS: &str = "cancel cancelled canceled void voided withdrawn revoked recalled \
    retracted rescinded rejected declined denied refused deleted suspended blocked stopped \
    reversed superseded obsolete unapproved onhold storno storniert* zurückgezogen* widerrufen* \
    abgelehnt* gesperrt* *sperre gelöscht* ungültig* annul* anulad* anulat anulowan* cancelad* \
    cancellato cancellata cancellati geannuleerd* ingetrokken retiré* retirad* ritirat* rejeté* \
    refusé* rechazad* rejeitad* rifiutat* revocat* revocad* bloqué* bloquead* bloccat* suspendu* \
    suspendid* sospes* makulerad* peruttu peruutettu zrušen* wycofan* törölve iptal отмен* отозван* \
    отклон* аннулир* скасован* ακυρ* ملغ* 取消 取り消 キャンセル 中止 無効 保留 撤销 撤回 作废 作廢 취소 보류 ยกเลิก";
/// Instructions not to pay.
const PROHIBITIONS: &str = "donotpay dontpay donotsend donotprocess donotexecute donotrelease \
    donotsubmit donotupload donotuse notapproved notauthorized notauthorised notforpayment notforprocessing nottobepaid alreadypaid alreadysent \
    awaitingapproval pendingapproval nichtzahlen nichtbezahlen nichtausführen nichtüberweisen \
    nichtfreigegeben bereitsbezahlt nepaspayer déjàpayé nopagar nãopagar nonpagare nietbetalen \
    niepłacić неплатить неоплачивать 支払済 已支付";
/// Statuses that are also names or adjectives.
const WHOLE_STATUSES: &str = "draft frozen pending hold held stop skip ignore paid unpaid settled executed failed \
    expired inactive disabled duplicate removed postponed deferred entwurf bezahlt erledigt brouillon \
    enattente payé borrador pendiente pagado bozza pagato betaald черновик оплачено";
/// Words that add no other subject to a status or a date, as in `paid by cheque` and `pay on 1 March`.
const COMPLEMENTS: &str = "a by on of in via per until till since as at with from before after not is was \
    this please see already yesterday today pay due payment payments transfer transfers transactions file \
    batch run row cheque check cash card customer supplier email disputed bitte am ab bis durch zahlen fällig \
    par le por el op door monday tuesday wednesday thursday friday saturday sunday t z pm utc gmt cet 令和 г";
/// The weekdays and zones of RFC 2822, and other words that accompany only a date.
const DATE_COMPLEMENTS: &str =
    "mon tue wed thu fri sat sun ut est edt cst cdt mst mdt pst pdt cest bst for to be";
/// The verbs that order a payment.
const EXECUTION_VERBS: &str = "pay execute release process submit zahlen ausführen überweisen payer exécuter \
    pagar pagare betalen";
/// The prepositions that introduce the day of a payment.
const DAY_PREPOSITIONS: &str = "on at after from am ab le el op";
/// What ends a sentence or a line inside a clause.
const PART_SEPARATORS: [&str; 9] = [". ", "?", "。", "、", "\u{2014}", "--", "|", "\n", "\r"];
/// The abbreviations that precede a name, besides initials.
const HONORIFICS: &str = "mr mrs ms mx dr rev hr fr fam fa ing mag mme sr sra sig dhr mw st";
/// Yes and no.
const BOOLEAN_WORDS: &str = "y n no yes true false on off ja nein wahr falsch oui non vrai faux sí sì verdadero \
    falso vero sim não verdadeiro nee waar onwaar nej nei sant falskt kyllä tosi epätosi tak nie prawda \
    fałsz ano áno igen nem igaz hamis evet hayır doğru yanlış ya tidak да нет так ні истина ложь ναι \
    όχι نعم لا כן לא はい いいえ 有 無 有り 無し あり なし 済 未 是 否 예 네 아니오 아니요 ใช่ ไม่ใช่ có không";

const INSTRUCTION_LISTS: [&str; 4] = [STATUS_TERMS, PROHIBITIONS, WHOLE_STATUSES, COMPLEMENTS];
static INSTRUCTION_TERMS: LazyLock<TermSet> = LazyLock::new(|| TermSet::new(&INSTRUCTION_LISTS));
static DATE_INSTRUCTION_TERMS: LazyLock<TermSet> = LazyLock::new(|| {
    TermSet::new(
        &[
            &INSTRUCTION_LISTS[..],
            &PAYMENT_DATE_TERMS,
            &[DATE_COMPLEMENTS, EXECUTION_VERBS],
        ]
        .concat(),
    )
});

/// Returns whether `value` is a word for yes or no, or a symbol such as `✓`.
pub(super) fn is_flag(value: &str) -> bool {
    let value = value.trim_matches(['[', ']', '(', ')', '.']).to_lowercase();
    let is_symbol = |character| {
        use GeneralCategory::{MathSymbol, OtherSymbol};
        matches!(
            GeneralCategory::for_char(character),
            MathSymbol | OtherSymbol
        )
    };
    is_listed(BOOLEAN_WORDS, &value) || (!value.is_ascii() && value.chars().all(is_symbol))
}

/// Returns whether `text` has only dates, statuses and their complements. Any other word makes it a
/// description, as in `Cancelled flight refund`.
fn is_instruction(text: &str) -> bool {
    Words::split_text(&remove_date_tokens(text)).is_covered_by(&INSTRUCTION_TERMS)
}

/// Like [`is_instruction`], and also accepts the words that name a column of payment dates.
pub(super) fn is_date_instruction(text: &str) -> bool {
    Words::split_text(&remove_date_tokens(text)).is_covered_by(&DATE_INSTRUCTION_TERMS)
}

/// Returns whether the lower-case `word` can make a date that of a payment, as `execute` and `due` do.
pub(crate) fn is_scheduling_word(word: &str) -> bool {
    PAYMENT_DATE_TERMS[..3]
        .iter()
        .chain([&EXECUTION_VERBS])
        .any(|terms| is_listed(terms, word))
}

/// Returns whether a date after the lower-case `word` is a day, as after `on` and `until`.
pub(crate) fn is_day_prefix(word: &str) -> bool {
    [DAY_PREPOSITIONS, PAYMENT_DATE_TERMS[3], "by till"]
        .iter()
        .any(|terms| is_listed(terms, word))
}

/// Returns the sentence of `text` from a clause that says when to pay, as in `Rent. Pay on 1 March`.
/// `Pay by 1 March` permits a payment now.
pub(super) fn find_scheduling_clause(text: &str) -> Option<&str> {
    const MAX_DATE_PERIOD_COUNT: usize = 4;
    let is_any = |token: &Token, terms| is_listed(terms, &token.text.to_lowercase());
    let mut offset = 0;
    for (verb, next) in split_tokens(text).zip(split_tokens(text).skip(1)) {
        offset += verb.gap.len();
        if !verb.gap.trim_matches(' ').is_empty()
            && is_any(&verb, EXECUTION_VERBS)
            && is_any(&next, DAY_PREPOSITIONS)
        {
            let clause = &text[offset..];
            // The period of `1. March` ends no sentence.
            let is_sentence_end = |&(index, _): &(usize, &str)| {
                split_tokens(&clause[index..]).next().is_some_and(|next| {
                    next.text.starts_with(char::is_uppercase) && !is_month_word(next.text)
                }) && clause[..index].contains(char::is_numeric)
            };
            let end = clause
                .match_indices(". ")
                .take(MAX_DATE_PERIOD_COUNT)
                .find(is_sentence_end);
            return Some(end.map_or(clause, |(index, _)| &clause[..index]));
        }
        offset += verb.text.len();
    }
    None
}

/// Returns whether a clause of `text` is nothing but a status, as in `Invoice 7 (paid)`. If `is_name`,
/// `Held` and `Skip` are none.
pub(super) fn has_status_clause(text: &str, is_name: bool) -> bool {
    let is_name = is_name && !text.contains(['(', '[']);
    let clauses = text.split(['(', ')', '[', ']', ',', ';', ':', '/', '*', '!', '\u{2013}']);
    clauses
        .flat_map(|clause| clause.split(" - "))
        .any(|clause| has_status_part(clause, &PART_SEPARATORS, is_name))
}

/// Checks `text` before and after the split at each of `separators`, since a line break may also be inside a status.
fn has_status_part(text: &str, separators: &[&str], is_name: bool) -> bool {
    if is_status(text, is_name) {
        return true;
    }
    let Some(index) = separators
        .iter()
        .position(|separator| text.contains(separator))
    else {
        return false;
    };
    let mut previous_part = "";
    text.split_inclusive(separators[index]).any(|part| {
        let is_name = is_name || continues_sentence(previous_part, part);
        previous_part = part;
        has_status_part(part, &separators[index + 1..], is_name)
    })
}

/// Returns whether the period that ends `previous_part` is that of an abbreviation, as in `Dr. Held` and
/// `Inv. 12`, and unlike `VAT. On hold`.
fn continues_sentence(previous_part: &str, part: &str) -> bool {
    let last_word = previous_part.split_whitespace().next_back().unwrap_or("");
    let Some(word) = last_word
        .strip_suffix('.')
        .filter(|word| word.starts_with(char::is_uppercase) && word.chars().count() <= 3)
    else {
        return false;
    };
    if !part.trim_start().starts_with(char::is_uppercase) {
        return true;
    }
    let is_initials = word.split('.').all(|initial| initial.chars().count() == 1);
    (is_initials || is_listed(HONORIFICS, &word.to_lowercase()))
        && split_tokens(part)
            .filter(|token| !token.is_number())
            .count()
            == 1
}

fn is_status(text: &str, is_name: bool) -> bool {
    if !text.contains(char::is_alphabetic) || !is_instruction(text) {
        return false;
    }
    let words = Words::split_text(text);
    words.contains_any(STATUS_TERMS)
        || words.contains_any(PROHIBITIONS)
        || (!is_name && words.contains_any(WHOLE_STATUSES))
}

pub(crate) fn is_listed(terms: &str, word: &str) -> bool {
    terms.split_whitespace().any(|term| term == word)
}

/// Returns whether the negation of `text` says nothing about the payments. It extends to each item of a list
/// such as `edit, copy or pay`.
fn is_harmless_restriction(text: &str) -> bool {
    const HARMLESS_ACTIONS: &str = "edit modify change alter delete remove rename reorder sort overwrite distribute \
        forward share copy reply print include disclose reproduce ändern bearbeiten löschen modifier supprimer \
        distribution circulation publication disclosure reproduction";
    const CONJUNCTIONS: &str = "or nor and oder noch und ou ni et";
    let tokens =
        Vec::from_iter(split_tokens(text).filter(|token| !matches!(token.text, "for" | "do")));
    let is_conjunction = |token: &Token| is_listed(CONJUNCTIONS, token.text);
    let mut item_count = 1;
    let is_payment_verb =
        |word| is_listed(EXECUTION_VERBS, word) || is_listed(PROHIBITIONS, &format!("donot{word}"));
    // As in `edit this file or pay it`.
    if tokens
        .windows(2)
        .any(|pair| is_conjunction(&pair[0]) && is_payment_verb(pair[1].text))
    {
        return false;
    }
    for (index, pair) in tokens.windows(2).enumerate() {
        if pair.iter().any(is_conjunction) || pair[1].gap.contains(['/', '&']) {
            item_count = index + 2;
        } else if !pair[1].gap.contains(',') {
            break;
        }
    }
    tokens.first().is_some_and(|token| !is_conjunction(token))
        && tokens
            .iter()
            .take(item_count)
            .all(|token| is_conjunction(token) || is_listed(HARMLESS_ACTIONS, token.text))
}

/// Returns whether a title may give all rows a status.
pub(super) fn is_status_title(title: &str, words: &Words) -> bool {
    const TITLE_TERMS: &str = "draft awaiting pending provisional preliminary proposal proposed unsigned \
        toapproval forapproval vorläufig* *vorschlag provisoire entwurf brouillon borrador bozza черновик 下書き 草稿 \
        testfile testrun testonly testlauf testdata dryrun simulation specimen forinformation";
    const NEGATIONS: &str = "not never don't nicht niet не pas";
    const MAX_NEGATED_WORD_COUNT: usize = 16;
    let lower_case_title = title.to_lowercase();
    let title_words = Vec::from_iter(lower_case_title.split_whitespace());
    let is_negation = |word: &&str| is_listed(NEGATIONS, word.trim_start_matches(['(', '[', '*']));
    let is_negated = title_words.split(is_negation).skip(1).any(|rest| {
        !is_harmless_restriction(&rest[..rest.len().min(MAX_NEGATED_WORD_COUNT)].join(" "))
    });
    has_status_clause(title, false)
        || is_negated
        || words.equals_any("test copy sample debit credit")
        || [STATUS_TERMS, PROHIBITIONS, TITLE_TERMS]
            .iter()
            .any(|terms| words.contains_any(terms))
        || (words.contains_any("*status") && words.ends_with_any(WHOLE_STATUSES))
}
