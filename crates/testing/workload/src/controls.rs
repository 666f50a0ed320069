//! Keys with roles and limits, which sign a bank's other traffic too.

use heronfield_protocol::{
    ActivityQuery, Amount, AmountLimit, BankId, Command, Currency, KeyGrant, ListQuery, NewKey,
    Operation, Permissions, Role, SigningKey, Timestamp,
};

use crate::Random;
use crate::settlement::{OperatorKeys, Sender, draw_write_id};

/// The traffic that changes what the keys of one bank may do.
pub struct ControlTraffic {
    bank_id: BankId,
    operator_keys: OperatorKeys,
    /// The bank adds and retires these.
    spare_keys: [SigningKey; 6],
}

impl ControlTraffic {
    /// Creates the traffic of `bank_id`.
    pub fn new(bank_id: BankId, operator_keys: OperatorKeys) -> Self {
        Self {
            bank_id,
            operator_keys,
            spare_keys: [200, 201, 202, 203, 204, 205]
                .map(|seed| SigningKey::from_seed([seed; 32])),
        }
    }

    /// Draws the bank's first key or a spare one, which may not be valid.
    pub fn draw_bank_sender(&self, random: &mut Random) -> Sender {
        match random.draw_bool(0.5) {
            true => Sender::Bank,
            false => Sender::Key(self.bank_id, random.draw_item(&self.spare_keys).into()),
        }
    }

    /// Draws a request with its sender.
    pub fn draw_request(
        &self,
        now: Timestamp,
        random: &mut Random,
    ) -> (Sender, Vec<Operation<'static>>) {
        let (key, (id, created_at)) = (
            random.draw_item(&self.spare_keys),
            draw_write_id(now, random),
        );
        let operation = match random.draw_index(8) {
            0 => Operation::Query(ActivityQuery::List(ListQuery::Keys)),
            1 | 2 => {
                let retirement = Command::RetireKey {
                    public_key: key.get_public_key(),
                    overlap_us: random.draw_number(0..20_000),
                };
                Operation::build_write(id, created_at, retirement)
            }
            _ => {
                let grant = KeyGrant {
                    new_key: NewKey::sign_proof(self.operator_keys.cluster_id, self.bank_id, &key),
                    permissions: Permissions {
                        roles: Role::ALL
                            .into_iter()
                            .filter(|_| random.draw_bool(0.6))
                            .collect(),
                        max_amount: Some(draw_limit(random)).filter(|_| random.draw_bool(0.6)),
                    },
                };
                Operation::build_write(id, created_at, grant.into())
            }
        };
        (self.draw_bank_sender(random), vec![operation])
    }
}

fn draw_limit(random: &mut Random) -> AmountLimit {
    AmountLimit {
        amount: Amount(random.draw_number(0..12) as i64 * 10),
        currency: random.draw_item(&[Currency::EUR, Currency::EUR, Currency::USD]),
    }
}
