# An approved proposal became `too_old` before it expired

**Found by** independent model testers of the ledger and of the clients' record. A proposal that was valid for seven days could not be
enacted once a later one had left the retention, after about seven hours.

**Cause.** All proposals are writes of bank 0 and shared its horizon, which assumes that a write is sent soon after its date.

**Fix.** The record of a proposal is copied to the end of the history whenever it would leave before its expiry. An unknown, unexpired
proposal is therefore new. A second horizon applies only to expired proposals and to look-ups. The first horizon stays for what
left under earlier rules, and for a second proposal with a used id, whose expiry no record has.

A table of proposals was not built, because it changes the root and the image of the tables. Ignoring the date alone is wrong: an enacted
proposal would later be recorded as `proposal_expired`, or be enacted again after the clocks stepped back. So expiry is judged by block time.

The second horizon has since been [removed](proposal-enacted-twice.md).

**Cost.** One record per unexpired proposal and retention. A proposal that the horizon had passed before the upgrade stays `too_old`.

**Tests.** `crates/ledger/tests/ledger/proposals.rs`, and `agree_with_the_model_on_proposals_that_outlast_the_retention`.
