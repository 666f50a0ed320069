# Fresh transfers were `too_old` with a retention of 1 MB

**How it showed.** One run of `chaos --seed 8123` with 1,800 banks, 200 ms round trips and `--retention 1MB` on a saturated host had stalls of 8.8 s, and 392 fresh transfers were `too_old`.

**Diagnosis (by reading).** The `too_old` needs the option `--retention`, which sets `min_retention_us` to 0. That run was not repeated.

- An unknown id is `too_old` if its `created_at` is at or below its bank's horizon: the latest `created_at` among the bank's expired writes.
- `bench` dates a transfer when it is scheduled. 1 MB holds seconds of load, so a later transfer of the same bank can execute and expire while an earlier one waits for a resend.
- With the default parameters, `expire_segments` expires a segment only if all its horizons are at most the calendar time plus `max_request_lifetime_us` (5 minutes) less `min_retention_us` (an hour).
  So a horizon is at least 55 minutes old, whatever the stalls, the order of the requests or the block time.

The exception is `MAX_RETAINED_RECORD_COUNT`, 2.13 billion records, beyond which a segment expires at any age. That takes over 590,000 records/s for an hour, and at 2.2 million/s still keeps 16 minutes.
A bank's clock that is 55 minutes slow gets `invalid_expiry` instead. A quorum's fast clocks can raise a horizon only to a date that the bank itself has used.

**Not diagnosed.** The stalls of 8.8 s. They resemble the known waits of 1,800 banks on a saturated host, but nothing shows that the cause is the same.

**Test.** No change was made. `answer_too_old_only_after_both_retention_limits` covers the rule.
