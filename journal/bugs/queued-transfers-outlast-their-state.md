# Queued transfers outlasted a stolen key, and their first result

Found by an independent model tester, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A transfer that a stolen key had scheduled settled after `replace-keys` | A queued transfer needs no further signature, and nothing tied it to the keys | `ReplaceKeys`, also when a view reset repeats it, makes the bank's queue expire |
| `transfer --id` and `lookup` printed `queued` and succeeded for a cancelled, expired or settled transfer | The ledger repeats a write's first result, and only the gateway read the state | Both share the gateway's `read_end_result` |
| The receipt of a queued transfer that was never paid showed `result ok` | It printed the record's stored result | It prints the sender's result: `queued`, or `offered` for an offer |

**Rejected.** Ending only the transfers of one key needs the signer in each row. So `retire-key` leaves the queue, which a rotation also needs.

**The fix was incomplete.** A review found that an accomplice could still accept the thief's offers for 60 s, and settle a group against a consenting hold for 31 days. `revoke-key` ended nothing, although a rotation uses
`retire-key` and never needs it. Both actions now record `AuthorizationsExpired`, which ends all three kinds. It needs its own record, because blocks of earlier rules have consents and revocations and must replay unchanged.
Holds without a digest stay: they are promises to the payee, and only a valid key posts them. The tests are in `revocations.rs`.

**Cost.** After `replace-keys`, the bank must send its own queued transfers again. Its feed lists each expiry.

**Tests.** `settle_nothing_that_a_replaced_key_has_queued`, `report_the_end_of_a_queued_transfer_in_repeats_and_lookups`.
