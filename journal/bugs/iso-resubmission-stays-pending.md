# A resubmitted ISO 20022 file reported a settled payment as `PDNG`

**Found by** an independent model tester of the file formats.

**Showed as.** Once any record had expired, each resubmission of a file with a refused payment before a settled one exited with 3. A payment that had settled before its `TillTm` was
"possibly settled before". Format version 2 gave its outcome.

**Cause.** A refused payment or a pacs.028 is a look-up among the document's writes. A new process first gets `index_behind` for an unused id, and sends the rest again. The
[check for reordered reads](resigned-read-sees-later-write.md) then discards each look-up before a write with an older sequence, which every repeated payment has. Nothing sent them again.

**Fix.** Each pass repeats those look-ups without the writes, whichever layer has discarded them. No other command or endpoint mixes reads and writes in one ordered call.

**Rejected.** Exempting look-ups from the check: an SDK caller's look-up could then see a later write of its own submission.

**Cost.** One more request in such a pass.

**Test.** `report_the_lookups_that_precede_a_repeated_payment`.
