# A gateway that received a contradicting proof raised no `epoch_conflict`

Found by an independent model testing release 0.4. A lossy reset had dropped a change, and the operators enacted it again within a minute of the outage.

**Cause.** The proof only started a search, which was dropped within 60 s of another.

**Fix.** The SDK verifies a differing proof at once, at most ten times a second, and postpones a search instead of dropping it.

**Test.** The end of `refuse_superseded_and_forged_epochs_and_report_a_conflict`.
