# An old `--trusted-epoch` disabled `--epochs`

Found by an independent model testing release 0.4. A receipt and a backup that retired keys had signed verified with both options, and failed with `--epochs` alone.

**Cause.** The fingerprint's committee replaced the file's.

**Fix.** The later of the two counts. The fingerprint must still be on the chain.

**Test.** `refuse_superseded_and_forged_epochs_and_report_a_conflict`.
