# Cancelling a settled transfer said `unknown_payment`

**Found by.** An independent model testing release 0.4.

**How it showed.** That was the final result if the transfer had settled at once, or its end had left the state.

**Cause.** The ledger looks only for a retained end record, and no client resolved its result.

**Fix.** The SDK's `execute_batch` looks the payment up and reports how it ended, so the gateway and the commands do too, under any rules. The record of the cancellation keeps `unknown_payment`.

**Test.** `processes/returns.rs`: `report_how_transfers_and_holds_have_ended_after_their_ends_have_expired`.
