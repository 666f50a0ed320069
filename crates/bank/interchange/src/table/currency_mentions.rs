//! Finds the currencies that free text names by a code, a symbol or a word.

use heronfield_protocol::Currency;

use super::currency_labels::{find_label_currencies, list_currencies};
use super::flags::is_listed;
use super::vocabulary::CURRENCY_NAMES;
use crate::text::{Token, is_currency_sign};

/// Currency codes that are more likely to be a word or a name in free text.
const HOMOGRAPH_CODES: [&str; 5] = ["ALL", "BOB", "CUP", "SOS", "TOP"];
/// Codes that are also the name of a company or a department, or a common abbreviation.
const NAME_CODES: [&str; 12] = [
    "AMD", "BAM", "BSD", "CAD", "CDF", "CVE", "ERN", "MGA", "SDG", "SSP", "SVC", "TMT",
];
/// Further codes and symbols that are words or names unless they are in upper case.
const LOWER_CASE_HOMOGRAPHS: &str = "che cop gel ils mad mop pen php ron rub try ved le ar br db";
/// The words before a unit, as in `Amounts in EUR`.
const PREPOSITIONS: [&str; 9] = ["in", "en", "em", "i", "w", "v", "в", "у", "σε"];
/// A part of the English names in ISO 4217, and the words for those currencies.
const CURRENCY_WORDS: [(&str, &str); 18] = [
    ("euro", "euro euros евро ユーロ 欧元 유로"),
    (
        "dollar",
        "dollar dollars dollari dólar dólares долларах доллары ドル 美元 달러",
    ),
    (
        "pound",
        "pound pounds sterling pfund sterline libras фунтах ポンド 英镑",
    ),
    ("yen", "yen 円 日元 иенах"),
    ("yuan", "yuan renminbi rmb 元 人民币 人民元 юанях"),
    ("franc", "franc francs franken franchi francos sfr"),
    ("rupee", "rupee rupees rs"),
    ("peso", "peso pesos"),
    ("kron", "krona kronor krone kroner kronen"),
    ("złoty", "złoty zloty zlotys złotych"),
    ("ruble", "ruble rubles rouble roubles руб рублях"),
    ("dinar", "dinar dinars"),
    ("dirham", "dirham dirhams"),
    ("forint", "forint forints"),
    ("lira", "lira tl"),
    ("shekel", "shekel shekels nis"),
    ("korean", "원"),
    ("brazilian", "reais"),
];

/// A code, symbol or word, and the currencies that it may mean.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct CurrencyMention {
    pub(crate) label: String,
    pub(crate) currencies: Vec<Currency>,
    /// Whether it is a plain code or stands where a unit does, and so is not part of a name such as `Euro Parts`.
    pub(super) is_unit: bool,
}

impl CurrencyMention {
    pub(super) fn new(label: &str, currencies: Vec<Currency>) -> Self {
        Self {
            label: label.to_owned(),
            currencies,
            is_unit: true,
        }
    }

    /// Returns the mention that the token at `index` is.
    pub(super) fn parse_token(tokens: &[Token], index: usize) -> Option<Self> {
        let token = tokens[index];
        let follows_preposition = |distance| {
            index
                .checked_sub(distance)
                .is_some_and(|index| is_preposition(tokens[index].text))
        };
        let is_sign = token.text.starts_with(is_currency_sign);
        let is_unit = is_sign
            || tokens.len() == 1
            || token.gap.contains([':', '(', '['])
            || follows_preposition(1)
            || follows_preposition(2);
        let word = token.text.to_lowercase();
        let is_code =
            token.text.len() == 3 && token.text.bytes().all(|byte| byte.is_ascii_uppercase());
        let is_lower_case_homograph = LOWER_CASE_HOMOGRAPHS
            .split(' ')
            .any(|homograph| homograph == word);
        let is_homograph = HOMOGRAPH_CODES.contains(&word.to_uppercase().as_str())
            || (!is_code && is_lower_case_homograph);
        // Symbols such as `R` and `RM` are too often initials.
        let is_symbol = token.text.chars().count() > 1 && token.text.contains(char::is_lowercase);
        let mut currencies = if is_sign {
            select_currencies(|entry| entry.symbol().symbol.contains(token.text))
        } else if let Some(currencies) = find_word_currencies(&word) {
            currencies
        } else if is_homograph || !(is_code || is_unit) {
            return None;
        } else if let Ok(currency) = token.text.parse() {
            vec![currency]
        } else {
            (find_label_currencies(token.text).filter(|_| is_symbol))?.to_vec()
        };
        // A name such as `Li Yuan` is capitalized and has no country.
        let mut is_currency_word = token.text.starts_with(char::is_lowercase)
            && tokens.get(index + 1).is_none_or(|next| next.gap != " ");
        if let Some(qualifier) = index.checked_sub(1).map(|index| tokens[index].text) {
            is_currency_word |= is_listed(CURRENCY_NAMES, &qualifier.to_lowercase());
            // As in `US$`, `R$` and `Swiss francs`.
            let symbol = format!("{qualifier}{}", token.text);
            let qualified = select_currencies(|entry| {
                entry.symbol().symbol == symbol
                    || (entry.code().starts_with(qualifier)
                        && (qualifier.len() > 1 || token.gap.is_empty()))
                    || (qualifier.len() > 3 && entry.name().starts_with(qualifier))
            });
            if currencies
                .iter()
                .any(|currency| qualified.contains(currency))
            {
                currencies.retain(|currency| qualified.contains(currency));
                is_currency_word = true;
            }
        }
        let is_name = NAME_CODES.contains(&token.text) || is_lower_case_homograph;
        Some(Self {
            is_unit: is_unit || is_currency_word || (is_code && !is_name),
            ..Self::new(token.text, currencies)
        })
    }
}

/// Returns whether `text` has the form of a currency code that is no word or name.
pub(super) fn is_plain_code(text: &str) -> bool {
    text.len() == 3
        && text.bytes().all(|byte| byte.is_ascii_uppercase())
        && !NAME_CODES.contains(&text)
        && !is_listed(LOWER_CASE_HOMOGRAPHS, &text.to_lowercase())
}

pub(super) fn is_preposition(word: &str) -> bool {
    PREPOSITIONS.contains(&word.to_lowercase().as_str())
}

fn find_word_currencies(word: &str) -> Option<Vec<Currency>> {
    let (name, _) = CURRENCY_WORDS
        .iter()
        .find(|(_, spellings)| spellings.split(' ').any(|spelling| spelling == word))?;
    Some(select_currencies(|entry| {
        entry.name().to_lowercase().contains(name)
    }))
}

fn select_currencies(is_selected: impl Fn(iso_currency::Currency) -> bool) -> Vec<Currency> {
    list_currencies()
        .filter(|&(_, entry)| is_selected(entry))
        .map(|(currency, _)| currency)
        .collect()
}
