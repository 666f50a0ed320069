//! What a caller needs that sees the banks' answers and feeds, but not the blocks.

use heronfield_protocol::{BankId, PaymentKey, PaymentState, ResultCode, Timestamp, Transfer};

use crate::Model;

impl Model {
    /// Returns the first time after that of the current block at which the start of a block changes the state.
    pub fn find_next_deadline(&self) -> Option<Timestamp> {
        let state = &self.state;
        let holds = state.holds.values().map(|hold| Some(hold.expires_at));
        let payments = state.offers.values().flat_map(|offer| match offer.state {
            PaymentState::Pending { expires_at } => [None, Some(expires_at)],
            PaymentState::Queued {
                not_before,
                expires_at,
            } => [not_before, Some(expires_at)],
            _ => [None; 2],
        });
        let banks = state.banks.values().flat_map(|bank| {
            let keys = bank.keys.iter().map(|key| key.expires_at);
            keys.chain([bank.debits_restricted_until, bank.credits_restricted_until])
        });
        let times = holds.chain(payments).chain(banks).flatten();
        times.filter(|&time| time > state.now).min()
    }

    /// Executes a plain transfer of `bank_id` that is known only from a feed, without remembering its id.
    pub fn execute_observed_transfer(
        &mut self,
        bank_id: BankId,
        transfer: &Transfer<'_>,
    ) -> Result<(), ResultCode> {
        self.state.execute_transfer(bank_id, transfer)?;
        self.movements
            .append_changes(self.state.now, self.state.changes.drain(..));
        Ok(())
    }

    /// Returns the state of every offer and queued transfer, by ascending key.
    pub fn iterate_payment_states(&self) -> impl Iterator<Item = (PaymentKey, PaymentState)> {
        let offers = self.state.offers.iter();
        offers.map(|(&key, offer)| (key, offer.state))
    }
}
