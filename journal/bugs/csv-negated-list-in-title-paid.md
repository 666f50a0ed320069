# A title that forbids distribution and payment was paid

**Found by** an independent model tester of the file formats, as a suspicion.

**Symptom.** A file with the title `Payroll not for distribution or payment` was accepted.

**Cause.** Only the first word after a negation had to be harmless.

**Fix.** Each item of the list after it must be, as in `Do not edit, copy or forward`, and no later conjunction may introduce a verb such as `pay`.

**Cost.** A list with an unknown harmless verb is refused.

**Test.** `accept_title_that_restricts_distribution`.
