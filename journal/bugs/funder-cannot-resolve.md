# A funder's gateway cannot resolve an id

**Found by** an independent test on real processes.

**How it showed.** A funder's look-up gave a 404 that said to resolve the id, and that was 403 `missing_role`. Operators and keys without `pay` get a 403 too. No answer was wrong.

**Cause.** Resolving sends `CancelId`, which needs the role `pay`.

**Still open.** A fix changes which keys the ledger permits to take an id, and was not attempted. A repeat of the write also gives a final outcome, but cannot give the write up. The 404 and the gateway's page now say to repeat it.

**Test.** The expected failure `resolve_the_id_of_a_funder`.
