//! Recognizes values that switch a row on or off: flags by their shape, and statuses by their words.

use std::collections::{HashMap, HashSet};
use std::sync::LazyLock;

use icu_properties::props::{EnumeratedProperty, GeneralCategory};

use super::vocabulary::{TermIndex, Words};
use crate::text::split_tokens;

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
/// Instructions that count anywhere in a text.
const PROHIBITIONS: &str = "donotpay dontpay donotsend donotprocess donotexecute donotrelease \
    donotsubmit donotuse notapproved notauthorized notauthorised notforpayment notforprocessing nottobepaid alreadypaid alreadysent \
    awaitingapproval pendingapproval nichtzahlen nichtbezahlen nichtausführen nichtüberweisen \
    nichtfreigegeben bereitsbezahlt nepaspayer déjàpayé nopagar nãopagar nonpagare nietbetalen \
    niepłacić неплатить неоплачивать 支払済 已支付";
/// Words that are a status only as a whole value.
const WHOLE_STATUSES: &str = "draft frozen pending hold held stop skip ignore paid unpaid settled executed failed \
    expired inactive disabled duplicate removed postponed deferred entwurf bezahlt erledigt brouillon \
    enattente payé borrador pendiente pagado bozza pagato betaald черновик оплачено";
/// The sides of a ledger entry.
const SIDES: &str = "debit credit dr cr dbit crdt soll haben";
/// Flags and sides that are also codes, titles or departments.
const HOMOGRAPHS: [&str; 5] = ["on", "ja", "ya", "dr", "cr"];
/// After these words a status describes the payment, as in `paid by cheque`. Before any other it is an
/// adjective, as in `Paid leave`.
const COMPLEMENTS: &str = "by on of in via per until till since as at with already yesterday today am durch bis \
    par le por el op door payment payments transfer transfers transactions file batch run";
const NEGATIONS: &str = "not never nicht niet не";
/// A template prohibits these, which says nothing about its payments.
const EDITING_TERMS: &str = "edit modify change alter delete remove rename reorder distribute forward share copy ändern bearbeiten löschen";
/// Yes and no. `NO` and `SI` are absent because they are also country codes.
const BOOLEAN_WORDS: &str = "yes true false on off ja nein wahr falsch oui non vrai faux sí sì verdadero \
    falso vero sim não verdadeiro nee waar onwaar nej nei sant falskt kyllä tosi epätosi tak nie prawda \
    fałsz ano áno igen nem igaz hamis evet hayır doğru yanlış ya tidak да нет так ні истина ложь ναι \
    όχι نعم لا כן לא はい いいえ 有 無 有り 無し あり なし 済 未 是 否 예 네 아니오 아니요 ใช่ ไม่ใช่ có không";
/// Short values that are flags in a column that has no others.
const SHORT_FLAGS: &str = "0 1 -1 0.0 1.0 + - * ! ? y n j t f o s h d c v no si da ne nu ei ok д н";

static TERM_INDEXES: LazyLock<[TermIndex; 2]> =
    LazyLock::new(|| [STATUS_TERMS, PROHIBITIONS].map(TermIndex::new));

/// How certainly a value is a flag.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum FlagShape {
    /// A word for yes or no, or a symbol such as `✓`.
    Boolean,
    /// The letter `x`.
    Mark,
    /// A digit, a letter or a sign that may also be a count or a code.
    Short,
}

pub(super) fn classify_flag(value: &str) -> Option<FlagShape> {
    static SHAPES: LazyLock<HashMap<&str, FlagShape>> = LazyLock::new(|| {
        let lists = [
            (BOOLEAN_WORDS, FlagShape::Boolean),
            ("x х", FlagShape::Mark),
            (SHORT_FLAGS, FlagShape::Short),
        ];
        (lists.into_iter())
            .flat_map(|(words, shape)| words.split_whitespace().map(move |word| (word, shape)))
            .collect()
    });
    let value = value.trim_matches(['[', ']', '(', ')', '.']).to_lowercase();
    let is_symbol = |character| {
        use GeneralCategory::{MathSymbol, OtherSymbol};
        matches!(
            GeneralCategory::for_char(character),
            MathSymbol | OtherSymbol
        )
    };
    let is_symbolic = !value.is_ascii() && value.chars().all(is_symbol);
    (SHAPES.get(value.as_str()).copied()).or(is_symbolic.then_some(FlagShape::Boolean))
}

/// Returns whether only the rest of its column can tell that `value` is a flag or a side.
pub(super) fn is_homograph(value: &str) -> bool {
    (HOMOGRAPHS.iter()).any(|word| value.trim_end_matches('.').eq_ignore_ascii_case(word))
}

/// Returns whether a value is a status. `Refund for a cancelled order` only mentions one.
pub(super) fn is_status(words: &Words) -> bool {
    static STATUSES: LazyLock<HashSet<&str>> = LazyLock::new(|| {
        [WHOLE_STATUSES, SIDES]
            .into_iter()
            .flat_map(str::split_whitespace)
            .collect()
    });
    STATUSES.contains(words.as_joined()) || has_status_term(words)
}

/// Like [`is_status`], without the words that are also names.
pub(super) fn has_status_term(words: &Words) -> bool {
    words.contains_indexed(&TERM_INDEXES[0], true)
        || words.contains_indexed(&TERM_INDEXES[1], false)
}

/// Returns whether a value that names a person or a place states a status too, as `Bob (hold)` does.
/// `Void Ltd` and `Held` are names.
pub(super) fn has_status_beside_name(value: &str) -> bool {
    let is_status_word =
        |clause: &str| !clause.trim().contains(' ') && has_status_term(&Words::split_text(clause));
    let mut bracketed_texts = value.split(['(', '[']).skip(1);
    Words::split_text(value).contains_indexed(&TERM_INDEXES[1], false)
        || value
            .split(['(', ')', '[', ']', ',', ';', ':', '/', '*', '-', '\u{2013}'])
            .any(is_status_word)
        || bracketed_texts
            .any(|text| is_status(&Words::split_text(text)) || has_status_clause(text))
}

/// Returns whether a clause of `text` is a status, as in `hold - disputed` and `PAID 05.01.`, or a
/// prohibition.
pub(super) fn has_status_clause(text: &str) -> bool {
    static STATUSES: LazyLock<HashSet<&str>> =
        LazyLock::new(|| WHOLE_STATUSES.split_whitespace().collect());
    let text = text.to_lowercase();
    let tokens = Vec::from_iter(split_tokens(&text));
    let starts_clause =
        |index: usize| index == 0 || !matches!(tokens[index].gap, "" | " " | "-" | "_");
    (0..tokens.len()).any(|index| match tokens[index..] {
        [first, second, verb, ..]
            if matches!(
                (first.text, second.text),
                ("do", "not") | ("don", "t") | ("ne", "pas")
            ) =>
        {
            !is_listed(EDITING_TERMS, verb.text)
        }
        [first, ref rest @ ..] => {
            starts_clause(index)
                && STATUSES.contains(first.text)
                && rest.first().is_none_or(|next| {
                    starts_clause(index + 1)
                        || (next.gap == " "
                            && (next.is_number() || is_listed(COMPLEMENTS, next.text)))
                })
        }
        [] => false,
    })
}

pub(super) fn is_listed(terms: &str, word: &str) -> bool {
    terms.split_whitespace().any(|term| term == word)
}

/// Returns whether a title gives all rows a status.
pub(super) fn is_status_title(title: &str, words: &Words) -> bool {
    const TITLE_TERMS: &str = "draft entwurf brouillon borrador bozza черновик 下書き 草稿 testfile testrun \
        testonly testlauf testdata dryrun simulation specimen forinformation";
    let lower_case_title = title.to_lowercase();
    let title_words = Vec::from_iter(lower_case_title.split_whitespace());
    // An editing term explains only the negation that it follows, as in `do not edit`.
    let is_negated = (title_words.iter().enumerate()).any(|(index, word)| {
        let verb = title_words.get(index + 1);
        is_listed(NEGATIONS, word.trim_start_matches(['(', '[', '*']))
            && !verb.is_some_and(|verb| Words::split_text(verb).contains_any(EDITING_TERMS))
    });
    is_status(words)
        || has_status_clause(title)
        || is_negated
        || words.equals_any("test copy sample")
        || words.contains_any(STATUS_TERMS)
        || words.contains_any(TITLE_TERMS)
        || (words.contains_any("*status") && words.ends_with_any(WHOLE_STATUSES))
}
