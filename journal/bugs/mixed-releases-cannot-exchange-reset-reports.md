# Operators with different releases could not exchange reset reports

**Found by** an independent model testing a network that mixed release 0.4 and this one.

**Symptom.** Each program refused the other's reports by their `format_version`, and named no remedy.

**Cause.** The report format went from 4 to 5, and a program reads only its own.

**Fix.** None of the format: release 0.4 cannot read version 5, and derives another plan, so reading version 4 would not give one fingerprint.
The error and the manual now say that all operators use the newest release for a reset. The commands are offline, so the replicas need no upgrade first.

**Test.** None; only a message has changed.
