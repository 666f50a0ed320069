//! Recognizes values that switch a row on or off: flags by their shape, and statuses by their words.

use std::collections::{HashMap, HashSet};
use std::sync::LazyLock;

use icu_properties::props::{EnumeratedProperty, GeneralCategory};

use super::vocabulary::{TermIndex, Words};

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
    enattente payé borrador pendiente pagado bozza pagato betaald черновик оплачено debit credit dr cr \
    dbit crdt soll haben";
/// Yes and no. `NO` and `SI` are absent because they are also country codes.
const BOOLEAN_WORDS: &str = "yes true false on off ja nein wahr falsch oui non vrai faux sí sì verdadero \
    falso vero sim não verdadeiro nee waar onwaar nej nei sant falskt kyllä tosi epätosi tak nie prawda \
    fałsz ano áno igen nem igaz hamis evet hayır doğru yanlış ya tidak да нет так ні истина ложь ναι \
    όχι نعم لا כן לא はい いいえ 有 無 有り 無し あり なし 済 未 是 否 예 네 아니오 아니요 ใช่ ไม่ใช่ có không";
/// Short values that are flags in a column that has no others.
const SHORT_FLAGS: &str = "0 1 -1 0.0 1.0 + - * ! ? y n j t f o s h d c v no si da ne nu ei ok д н";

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

/// Returns whether a value is a status. `Refund for a cancelled order` only mentions one.
pub(super) fn is_status(words: &Words) -> bool {
    static TERMS: LazyLock<(HashSet<&str>, TermIndex, TermIndex)> = LazyLock::new(|| {
        (
            WHOLE_STATUSES.split_whitespace().collect(),
            TermIndex::new(STATUS_TERMS),
            TermIndex::new(PROHIBITIONS),
        )
    });
    let (whole_statuses, status_terms, prohibitions) = &*TERMS;
    whole_statuses.contains(words.as_joined())
        || words.contains_indexed(status_terms, true)
        || words.contains_indexed(prohibitions, false)
}

/// Returns whether a title gives all rows a status.
pub(super) fn is_status_title(words: &Words) -> bool {
    const TITLE_TERMS: &str = "draft entwurf brouillon borrador bozza черновик 下書き 草稿 testfile testrun \
        testonly testlauf testdata dryrun simulation specimen forinformation";
    is_status(words)
        || words.equals_any("test copy sample")
        || words.contains_any(STATUS_TERMS)
        || words.contains_any(TITLE_TERMS)
        || (words.contains_any("*status") && words.ends_with_any(WHOLE_STATUSES))
}
