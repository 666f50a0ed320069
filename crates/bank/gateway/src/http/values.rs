//! The scalar values of the API. All are JSON strings, which no parser rounds.

use std::borrow::Cow;
use std::fmt;

use heronfield_formats::text::Quoted;
use heronfield_formats::time::format_time;
use heronfield_protocol::{Amount, Reference, Timestamp};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use utoipa::openapi::RefOr;
use utoipa::openapi::schema::{ObjectBuilder, Schema, SchemaFormat, Type};
use utoipa::{PartialSchema, ToSchema};

use super::problem::Problem;

/// Defines a newtype that is a JSON string, with its parser, its formatter and its schema.
macro_rules! define_string_value {
    ($name:ident($inner:ty), $description:literal, $example:literal, $parse:expr, $format:expr, $refine:expr) => {
        #[doc = $description]
        #[derive(Clone, Debug)]
        pub(super) struct $name(pub $inner);

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                deserializer
                    .deserialize_str(StringVisitor {
                        example: $example,
                        parse: $parse,
                    })
                    .map(Self)
            }
        }

        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                serializer.collect_str(&$format(&self.0))
            }
        }

        impl PartialSchema for $name {
            fn schema() -> RefOr<Schema> {
                let refine: fn(ObjectBuilder) -> ObjectBuilder = $refine;
                let schema = ObjectBuilder::new().schema_type(Type::String);
                refine(schema.description(Some($description)).examples([$example])).into()
            }
        }

        impl ToSchema for $name {
            fn name() -> Cow<'static, str> {
                stringify!($name).into()
            }
        }
    };
}

define_string_value!(
    AccountNumber(heronfield_protocol::AccountId),
    "An unsigned 64-bit account number in decimal.",
    "1",
    |text| text
        .parse()
        .ok()
        .filter(|_| !text.starts_with('+') && text.len() <= 20),
    Clone::clone,
    |schema| schema.pattern(Some("^[0-9]{1,20}$"))
);

define_string_value!(
    Id(heronfield_protocol::OperationId),
    "A UUID that the caller chooses, unique among the bank's writes.",
    "0199d3f4-6b1e-7c52-9a0d-3e8f5b7c1a24",
    |text| text
        .parse()
        .ok()
        .filter(|_| text.len() == uuid::fmt::Hyphenated::LENGTH),
    Clone::clone,
    |schema| schema.format(Some(SchemaFormat::Custom("uuid".into())))
);

define_string_value!(
    CurrencyCode(heronfield_protocol::Currency),
    "An ISO 4217 code.",
    "EUR",
    |text| text.parse().ok(),
    Clone::clone,
    |schema| schema.pattern(Some("^[A-Za-z]{3}$"))
);

define_string_value!(
    Reason(heronfield_protocol::ReasonCode),
    "An ISO 20022 external reason code.",
    "AC04",
    |text| text.parse().ok().filter(|_| !text.ends_with(' ')),
    Clone::clone,
    |schema| schema.pattern(Some("^[A-Za-z0-9]{1,4}$"))
);

define_string_value!(
    MemberName(heronfield_protocol::BankName),
    "A member id or a BIC.",
    "1",
    |text| text.parse().ok(),
    Clone::clone,
    |schema| schema.pattern(Some("^([0-9]+|[A-Za-z0-9]{8}|[A-Za-z0-9]{11})$"))
);

define_string_value!(
    SignatureText(heronfield_protocol::Signature),
    "An Ed25519 signature in hexadecimal.",
    "e5564300c360ac729086e2cc806e828a84877f1eb8e5d974d873e065224901555fb8821590a33bacc61e39701cf9b46bd25bf5f0595bbe24655141438e7a100b",
    |text| hex::FromHex::from_hex(text)
        .ok()
        .map(heronfield_protocol::Signature),
    |signature: &heronfield_protocol::Signature| hex::encode(signature.0),
    |schema| schema.pattern(Some("^[0-9A-Fa-f]{128}$"))
);

define_string_value!(
    KeyText(heronfield_protocol::PublicKey),
    "An Ed25519 public key in hexadecimal.",
    "d75a980182b10ab7d54bfed3c964073a0ee172f3daa62325af021a68f707511a",
    |text| hex::FromHex::from_hex(text)
        .ok()
        .map(heronfield_protocol::PublicKey),
    Clone::clone,
    |schema| schema.pattern(Some("^[0-9A-Fa-f]{64}$"))
);

define_string_value!(
    Time(Timestamp),
    "An RFC 3339 date and time, from 1970 on.",
    "2026-12-01T09:30:00Z",
    |text| {
        let instant: jiff::Timestamp = text.parse().ok()?;
        instant.as_microsecond().try_into().ok().map(Timestamp)
    },
    |timestamp: &Timestamp| format_time(*timestamp),
    |schema| schema.format(Some(SchemaFormat::Custom("date-time".into())))
);

define_string_value!(
    Decimal(String),
    "An amount in major units, with at most the decimal places of its currency.",
    "12.50",
    |text| {
        let magnitude = text.strip_prefix('-').unwrap_or(text);
        let is_decimal = magnitude
            .splitn(2, '.')
            .all(heronfield_formats::table::is_digits);
        is_decimal.then(|| text.to_owned())
    },
    std::convert::identity,
    |schema| schema.pattern(Some(r"^-?[0-9]+(\.[0-9]+)?$"))
);

impl Decimal {
    pub(super) fn from_amount(amount: Amount, currency: heronfield_protocol::Currency) -> Self {
        Self(amount.format_decimal(currency))
    }

    /// Converts the value of the field `amount` to minor units.
    pub(super) fn to_amount(&self, currency: &CurrencyCode) -> Result<Amount, FieldError> {
        Amount::parse_decimal(&self.0, currency.0).map_err(|error| FieldError::new("amount", error))
    }
}

/// Checks the value of the field `reference`.
pub(super) fn parse_reference(text: &str) -> Result<Reference<'_>, FieldError> {
    Reference::new(text).map_err(|error| FieldError::new("reference", error))
}

/// An invalid value in a request body.
pub(super) struct FieldError {
    field: &'static str,
    reason: String,
}

impl FieldError {
    pub(super) fn new(field: &'static str, reason: impl ToString) -> Self {
        Self {
            field,
            reason: reason.to_string(),
        }
    }

    /// Locates the error in the element at `index` of the array `list_name`.
    pub(super) fn into_element_problem(self, list_name: &str, index: usize) -> Problem {
        Problem::from_field(
            format_args!("{list_name}[{index}].{}", self.field),
            self.reason,
        )
    }
}

impl From<FieldError> for Problem {
    fn from(error: FieldError) -> Self {
        Self::from_field(error.field, error.reason)
    }
}

struct StringVisitor<T> {
    example: &'static str,
    parse: fn(&str) -> Option<T>,
}

impl<T> de::Visitor<'_> for StringVisitor<T> {
    type Value = T;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "a string such as {:?}", self.example)
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<T, E> {
        let create_error =
            || E::invalid_value(de::Unexpected::Other(&Quoted(text).to_string()), &self);
        (self.parse)(text).ok_or_else(create_error)
    }
}
