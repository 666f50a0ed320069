//! Recognizes a title that states the amounts in thousands, millions or minor units.

use super::currency_mentions::{CurrencyMention, is_preposition};
use super::descriptive_names::ColumnKind;
use super::flags::is_listed;
use super::vocabulary::Words;
use crate::text::{Token, is_currency_sign};
use crate::time::shapes::is_month_word;

const SCALE_TERMS: &str = "cent cents pence pennies minorunit* implied unitsof factor faktor multiplesof hundreds thousand* \
    million* billion* lakh* crore* tsd mio mrd mln mld tausend* milliers milliard* centimes migliaia \
    milioni centesimi enmiles milesde millares millones milhares milhões centavos céntimos duizend* miljoen* \
    centen tusen* tusind* tuhat* tys tysiąc* tis tisíc* ezer öre øre rappen тыс* тис млн млрд копе* \
    千円 万円 億円 千元 万元 萬元 仟元 亿元 千美元 万美元 千ドル 万ドル 천원 만원 억원";
/// Abbreviations that multiply a currency beside them, as in `k€`, `TEUR` and `USD bn`.
const MULTIPLIERS: [&str; 8] = ["k", "m", "t", "b", "mm", "mn", "bn", "md"];
/// The numerals for 100 and above in Chinese, Japanese and Korean.
const CJK_MULTIPLIERS: &str = "百千仟万萬億亿백천만억";
/// Words beside a currency that are known to be no scale.
const PLAIN_QUALIFIERS: &str = "only wire compte run list file acct all are is nur netto brutto net gross amount amounts currency payments transfers \
    account total";

/// `tokens` and `words` are those of the same title.
pub(super) fn states_scale(tokens: &[Token], words: &Words) -> bool {
    let has_total = words.contains_any("total* *sum* 合計 合计");
    words.contains_any(SCALE_TERMS)
        || (0..tokens.len()).any(|index| {
            let is_number = is_bare_zeros(tokens, index) || is_factor(tokens, index, has_total);
            (is_number && !follows_identifier(tokens, index))
                || is_exponentiation(tokens, index)
                || is_unknown_qualifier(tokens, index)
                || is_cjk_multiplier(tokens, index)
                || is_multiplier(tokens, index)
                || is_multiplied_currency(tokens[index].text)
        })
}

/// Recognizes the number in `Cost centre 000`.
fn follows_identifier(tokens: &[Token], index: usize) -> bool {
    index > 0
        && matches!(tokens[index].gap, " " | ": " | ", ")
        && ColumnKind::classify_name(tokens[index - 1].text).0 == ColumnKind::Identifier
        && !matches!(tokens.get(index + 1), Some(Token { text: "s", .. }))
}

/// Recognizes `×10^3` and `×10³`, which is normalized to `×103`.
fn is_exponentiation(tokens: &[Token], index: usize) -> bool {
    let token = tokens[index];
    let has_operator = token.gap.contains('×') || (index > 0 && tokens[index - 1].text == "x");
    let has_exponent = tokens.get(index + 1).is_some_and(|next| next.gap == "^");
    (has_operator || has_exponent) && token.text.starts_with("10") && token.text.len() <= 3
}

/// Recognizes a word of any language that forms a unit with a currency, as in `(mil EUR)`, `tūkst. EUR`
/// and `EUR ct`.
fn is_unknown_qualifier(tokens: &[Token], index: usize) -> bool {
    let (token, next) = (tokens[index], tokens.get(index + 1));
    let is_abbreviation = index == 0
        && tokens.len() == 2
        && (tokens[1].gap == ". "
            || (token.text.len() == 3 && token.text.ends_with(char::is_lowercase)));
    if !(token.text.chars().all(char::is_lowercase) || is_abbreviation)
        || token.is_number()
        || is_preposition(token.text)
        || (is_abbreviation && is_month_word(token.text))
        || is_listed(PLAIN_QUALIFIERS, &token.text.to_lowercase())
        || is_currency(tokens, index)
    {
        return false;
    }
    let is_phrase_boundary = |index| {
        tokens
            .get(index)
            .is_none_or(|token: &Token| token.gap.contains(['(', ')', '[', ']', ',', ':']))
    };
    let starts_phrase =
        index == 0 || is_phrase_boundary(index) || is_preposition(tokens[index - 1].text);
    let precedes_currency = starts_phrase
        && next.is_some_and(|next| matches!(next.gap, " " | ". "))
        && is_phrase_boundary(index + 2)
        && is_currency(tokens, index + 1);
    precedes_currency
        || (token.text.chars().count() <= 4
            && token.gap == " "
            && is_phrase_boundary(index + 1)
            && is_currency(tokens, index.wrapping_sub(1)))
}

/// Recognizes `千ユーロ` and `백만 유로`.
fn is_cjk_multiplier(tokens: &[Token], index: usize) -> bool {
    match tokens[index]
        .text
        .rsplit_once(|next| CJK_MULTIPLIERS.contains(next))
    {
        Some((_, "")) => {
            is_currency(tokens, index + 1) || is_currency(tokens, index.wrapping_sub(1))
        }
        Some((_, text)) => is_currency(&[Token { gap: "", text }], 0),
        None => false,
    }
}

/// Recognizes `'000` and `000s`, which are no group of a longer number.
fn is_bare_zeros(tokens: &[Token], index: usize) -> bool {
    let is_group = index > 0 && continues_number(&tokens[index - 1], &tokens[index]);
    matches!(tokens[index].text, "000" | "000000") && !is_group && tokens[index].gap != "-"
}

fn continues_number(previous: &Token, next: &Token) -> bool {
    let is_mark = matches!(next.gap, "." | "," | "'" | "\u{2019}");
    let is_group = next.gap == " " && next.text.len() == 3;
    previous.is_number() && next.is_number() && (is_mark || is_group)
}

/// Recognizes a power of ten in `x 1000`, `in 1.000` and `EUR 1,000`.
fn is_factor(tokens: &[Token], index: usize, has_total: bool) -> bool {
    let previous = index.checked_sub(1).map(|index| tokens[index]);
    if previous.is_some_and(|previous| previous.is_number() && tokens[index].gap != " ") {
        return false;
    }
    let groups = tokens[index..]
        .windows(2)
        .take_while(|pair| continues_number(&pair[0], &pair[1]));
    let number = &tokens[index..=index + groups.count()];
    let digits = String::from_iter(number.iter().map(|token| token.text));
    let is_power = digits.len() >= 3
        && digits.trim_end_matches('0') == "1"
        && number[1..].iter().all(|group| group.text.len() == 3);
    let has_operator = || {
        tokens[index].gap.contains(['×', '*', '÷'])
            || previous.is_some_and(|previous| {
                matches!(previous.text, "x" | "X" | "per" | "by") || is_preposition(previous.text)
            })
    };
    let is_beside_currency = || {
        [index.wrapping_sub(1), index + number.len()]
            .into_iter()
            .any(|index| is_currency(tokens, index))
    };
    is_power && (has_operator() || (digits.len() > 3 && !has_total && is_beside_currency()))
}

/// Recognizes the `k` in `€k` or `k EUR`, and a word of any language in `in tūkst. EUR`.
fn is_multiplier(tokens: &[Token], index: usize) -> bool {
    let (token, next) = (tokens[index], tokens.get(index + 1));
    let is_abbreviation =
        MULTIPLIERS.contains(&token.text.to_lowercase().as_str()) && token.gap != "&";
    let is_attached = |gap: &str| gap.is_empty() || !matches!(token.text, "T" | "B");
    let precedes_currency =
        || next.is_some_and(|next| is_attached(next.gap)) && is_currency(tokens, index + 1);
    if is_abbreviation {
        let is_bracketed = token.gap.ends_with(['(', '[']) && next.is_none() && token.text != "b";
        return is_bracketed
            || precedes_currency()
            || (is_attached(token.gap) && is_currency(tokens, index.wrapping_sub(1)));
    }
    let is_label = |next: &Token| next.text.starts_with(is_currency_sign) || next.text.len() <= 3;
    (index > 0 && is_preposition(tokens[index - 1].text))
        && token.text.chars().all(char::is_lowercase)
        && next.is_some_and(is_label)
        && precedes_currency()
        && !is_currency(tokens, index)
}

/// Recognizes `TEUR`, `kUSD`, `EURm` and `tkr`.
fn is_multiplied_currency(word: &str) -> bool {
    let lower_case_word = word.to_ascii_lowercase();
    MULTIPLIERS.into_iter().any(|multiplier| {
        let prefixed = lower_case_word
            .starts_with(multiplier)
            .then(|| &word[multiplier.len()..]);
        let suffixed = lower_case_word
            .ends_with(multiplier)
            .then(|| &word[..word.len() - multiplier.len()]);
        prefixed.into_iter().chain(suffixed).any(|text| {
            let is_code = text.len() == 3 && text.bytes().all(|byte| byte.is_ascii_uppercase());
            (is_code && is_currency(&[Token { gap: "", text }], 0))
                || ["eur", "euro", "usd", "kr"].contains(&text.to_lowercase().as_str())
        })
    })
}

fn is_currency(tokens: &[Token], index: usize) -> bool {
    index < tokens.len() && CurrencyMention::parse_token(tokens, index).is_some()
}
