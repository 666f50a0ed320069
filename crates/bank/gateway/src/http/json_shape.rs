//! Refuses a JSON array where the API has an object.
//!
//! A derived `Deserialize` also takes the fields of a struct from an array, by position. So an array is
//! allowed only as the value of a property that the OpenAPI document declares as one.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::fmt;

use serde::Deserialize;
use serde::de::{self, DeserializeSeed, MapAccess, SeqAccess, Unexpected, Visitor};
use utoipa::openapi::{OpenApi, RefOr, Schema};

use super::problem::Problem;

/// The names of the properties that are arrays.
pub(super) struct ArrayProperties(BTreeSet<String>);

impl ArrayProperties {
    pub(super) fn new(document: &OpenApi) -> Self {
        let schemas = document
            .components
            .iter()
            .flat_map(|components| components.schemas.values());
        let objects = schemas.filter_map(|schema| match schema {
            RefOr::T(Schema::Object(object)) => Some(object),
            _ => None,
        });
        let properties = objects.flat_map(|object| &object.properties);
        let arrays = properties.filter(|(_, schema)| matches!(schema, RefOr::T(Schema::Array(_))));
        Self(arrays.map(|(name, _)| name.clone()).collect())
    }

    /// Leaves syntax errors to the handler.
    pub(super) fn check_body(&self, body: &[u8]) -> Result<(), Problem> {
        if !body.contains(&b'[') {
            return Ok(());
        }
        let check = ValueCheck {
            properties: self,
            can_be_array: false,
        };
        match check.deserialize(&mut serde_json::Deserializer::from_slice(body)) {
            Err(error) if error.is_data() => Err(Problem::from_field("body", error)),
            _ => Ok(()),
        }
    }
}

/// The name of a property. It is copied only if it has an escape sequence.
#[derive(Deserialize)]
struct PropertyName<'a>(#[serde(borrow)] Cow<'a, str>);

#[derive(Clone, Copy)]
struct ValueCheck<'a> {
    properties: &'a ArrayProperties,
    can_be_array: bool,
}

impl<'de> DeserializeSeed<'de> for ValueCheck<'_> {
    type Value = ();

    fn deserialize<D: de::Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_any(self)
    }
}

macro_rules! accept_scalars {
    ($($method:ident($($value:ty)?)),*) => {
        $(fn $method<E>(self, $(_: $value)?) -> Result<(), E> {
            Ok(())
        })*
    };
}

impl<'de> Visitor<'de> for ValueCheck<'_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object or a single value")
    }

    accept_scalars!(
        visit_unit(),
        visit_bool(bool),
        visit_i64(i64),
        visit_u64(u64),
        visit_f64(f64),
        visit_str(&str)
    );

    fn visit_seq<A: SeqAccess<'de>>(mut self, mut items: A) -> Result<(), A::Error> {
        if !std::mem::take(&mut self.can_be_array) {
            return Err(de::Error::invalid_type(Unexpected::Other("array"), &self));
        }
        while items.next_element_seed(self)?.is_some() {}
        Ok(())
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut fields: A) -> Result<(), A::Error> {
        while let Some(PropertyName(name)) = fields.next_key()? {
            self.can_be_array = self.properties.0.contains(&*name);
            fields.next_value_seed(self)?;
        }
        Ok(())
    }
}
