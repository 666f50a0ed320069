//! The ISO 4217 exponents, which give stored minor units their meaning.
//!
//! This table is part of the format. A new code may be added, but no entry may change or be removed,
//! even if ISO 4217 does so: balances would be rescaled, and genesis files would no longer parse.

/// Each exponent with its space-separated codes.
const CODES_BY_EXPONENT: [(u8, &str); 4] = [
    (
        0,
        "BIF CLP DJF GNF ISK JPY KMF KRW PYG RWF UGX UYI VND VUV XAF XOF XPF",
    ),
    (
        2,
        "AED AFN ALL AMD AOA ARS AUD AWG AZN BAM BBD BDT BGN BMD BND BOB BOV BRL BSD BTN \
         BWP BYN BZD CAD CDF CHE CHF CHW CNY COP COU CRC CUC CUP CVE CZK DKK DOP DZD EGP \
         ERN ETB EUR FJD FKP GBP GEL GHS GIP GMD GTQ GYD HKD HNL HRK HTG HUF IDR ILS INR \
         IRR JMD KES KGS KHR KPW KYD KZT LAK LBP LKR LRD LSL MAD MDL MGA MKD MMK MNT MOP \
         MRU MUR MVR MWK MXN MXV MYR MZN NAD NGN NIO NOK NPR NZD PAB PEN PGK PHP PKR PLN \
         QAR RON RSD RUB SAR SBD SCR SDG SEK SGD SHP SLE SLL SOS SRD SSP STN SVC SYP SZL \
         THB TJS TMT TOP TRY TTD TWD TZS UAH USD USN UYU UZS VED VES WST XAD XCD XCG YER \
         ZAR ZMW ZWG ZWL",
    ),
    (3, "BHD IQD JOD KWD LYD OMR TND"),
    (4, "CLF UYW"),
];

const CODE_COUNT: usize = 26 * 26 * 26;

static EXPONENTS: [Option<u8>; CODE_COUNT] = {
    let mut exponents = [None; CODE_COUNT];
    let mut groups = CODES_BY_EXPONENT.as_slice();
    while let [(exponent, codes), later_groups @ ..] = groups {
        let mut codes = codes.as_bytes();
        while let [b' ', first, second, third, rest @ ..] | [first, second, third, rest @ ..] =
            codes
        {
            exponents[compute_index([*first, *second, *third])] = Some(*exponent);
            codes = rest;
        }
        groups = later_groups;
    }
    exponents
};

/// Returns the exponent of `code`, which must consist of capital ASCII letters.
pub(super) fn find_exponent(code: [u8; 3]) -> Option<u8> {
    EXPONENTS[compute_index(code)]
}

const fn compute_index([first, second, third]: [u8; 3]) -> usize {
    ((first - b'A') as usize * 26 + (second - b'A') as usize) * 26 + (third - b'A') as usize
}
