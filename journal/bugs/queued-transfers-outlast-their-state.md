# Queued transfers outlasted a stolen key, and their first result

Found by an independent model tester, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| A transfer that a stolen key had scheduled settled after `replace-keys` | A queued transfer needs no further signature, and nothing tied it to the keys | `ReplaceKeys`, also when a view reset repeats it, makes the bank's queue expire |
| `transfer --id` and `lookup` printed `queued` and succeeded for a cancelled, expired or settled transfer | The ledger repeats a write's first result, and only the gateway read the state | Both share the gateway's `read_end_result` |
| The receipt of a queued transfer that was never paid showed `result ok` | It printed the record's stored result | It prints the sender's result: `queued`, or `offered` for an offer |

**Rejected.** Ending only the transfers of one key needs the signer in each row. So `revoke-key` and `retire-key` leave the queue, which a rotation also needs.

**Cost.** After `replace-keys`, the bank must send its own queued transfers again. Its feed lists each expiry.

**Tests.** `settle_nothing_that_a_replaced_key_has_queued`, `report_the_end_of_a_queued_transfer_in_repeats_and_lookups`.
