//! The JSON form of what a key may do.

use heronfield_protocol::{Amount, AmountLimit, Permissions, Role, Roles};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa::openapi::{ObjectBuilder, RefOr, Schema, Type};

use super::values::{CurrencyCode, Decimal, FieldError};

/// A set of writes. Every role includes `read`.
#[derive(Serialize, Deserialize)]
pub(super) struct RoleName(Role);

impl utoipa::PartialSchema for RoleName {
    fn schema() -> RefOr<Schema> {
        let names = Role::ALL.map(Role::as_str);
        let schema = ObjectBuilder::new().schema_type(Type::String);
        schema.enum_values(Some(names)).into()
    }
}

impl ToSchema for RoleName {}

pub(super) type RoleNames = Vec<RoleName>;

pub(super) fn list_role_names(roles: Roles) -> RoleNames {
    Vec::from(roles).into_iter().map(RoleName).collect()
}

/// An upper bound in one currency, which permits no other currency.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(super) struct Limit {
    amount: Decimal,
    currency: CurrencyCode,
}

impl From<AmountLimit> for Limit {
    fn from(AmountLimit { amount, currency }: AmountLimit) -> Self {
        Self {
            amount: Decimal::from_amount(amount, currency),
            currency: CurrencyCode(currency),
        }
    }
}

/// Combines the fields `roles` and `max_amount`.
pub(super) fn parse_permissions(
    roles: Option<RoleNames>,
    max_amount: Option<Limit>,
) -> Result<Permissions, FieldError> {
    let parse_limit = |Limit { amount, currency }| match amount.to_amount(&currency)? {
        amount @ Amount(1..) => Ok(AmountLimit {
            amount,
            currency: currency.0,
        }),
        _ => Err(FieldError::new("max_amount", "expected a positive amount")),
    };
    Ok(Permissions {
        roles: roles.map_or(Roles::ALL, |names| {
            names.iter().map(|name| name.0).collect()
        }),
        max_amount: max_amount.map(parse_limit).transpose()?,
    })
}
