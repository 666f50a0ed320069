# A slow archive stopped the storing of checkpoints

**Found by** an independent model tester of the operator's tools. A regression of the archive's access check.

**How it showed.** With 50 ms per open on the archive's mount, `state/checkpoint` was no longer written under load. The WAL and the state directory grew, with no alarm.

**Cause.** Each step of the recovery stage wrote one chunk of an image and opened 64 archived files. Every image was outdated before it was complete, and a certificate is stored only with one of its images.

**Fix.** The jobs that touch the archive run in steps of their own, whose delay the next step measures. An unfinished image then has the stage for three times that delay, at most 15 s. The access check opens one file after a slow step and doubles its batch after a fast one. An expiry that is 30 s behind raises `archive_incomplete`.

**Not chosen.** A stage of its own for the archive would isolate it fully, but expiry, refill and loads share state that would all need new messages.

**Cost.** A checkpoint can still wait for one step on the archive, which copies up to eight files. A mount that accepts fewer segments per second than the ledger seals still makes the state directory grow, now with the alarm.

**Tests.** `crates/state/tests/recovery/slow_archive.rs`.
