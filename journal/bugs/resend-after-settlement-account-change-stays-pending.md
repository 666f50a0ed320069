# A resend after a change of a settlement account stayed `PDNG`

**Found by** an independent model reading the tests of release 0.4.

**Cause.** The stored transfer had other accounts than the directory now gives, and nothing showed whose they were.

**Fix.** If only those accounts differ, the ledger is asked whether the stored one belongs to the credited bank. Then the payment gets its first outcome.

**Test.** `keep_iso_statuses_final_across_directory_changes`, which had expected `PDNG`.
