# `hold post` confirmed a posting in another currency under a used id

**Found by** an independent test on real processes.

**How it showed.** After 12.50 EUR had been posted, 12.50 USD and 1250 JPY under the same id were `ok`. After a `currency_mismatch`, the corrected currency got that result again instead of `id_conflict`. No money moved wrongly.

**Cause.** The record of a posting has no currency. The [earlier fix](partial-posting-ignores-currency.md) put it into the terms digest, but only in the gateway.

**Fix.** The gateway and the command build the write with `WriteId::build_posting`. Digests are compared only if both writes have one, so earlier postings stay repeatable, and their currency stays uncompared.

**Test.** `report_a_conflict_for_a_posting_id_in_another_currency`.
