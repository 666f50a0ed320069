# A customer's payment counted as the return of another

**Found by.** An independent model testing release 0.4.

**How it showed.** A pain.001 whose UETR was the derived id of a return made the bank's pacs.004 `ACSC`, or "already returned", without paying the payer.

**Cause.** The SDK took any settled payment under an attempt's id for the return.

**Fix.** Only a settled `ReturnPayment` counts; any other use of the id is a failed attempt. Under rules 5 the ledger links the return, and a client whose first 336 ids are taken draws a random attempt. [Decision](../decisions/payment-links.md).

**Test.** `processes/returns.rs`: `return_once_although_other_writes_have_taken_the_first_ids`.
