# The quick test tier

**Problem.** `.ci/quick-tests` should take two minutes once built, and had never been timed.

**Measurement.** On 32 cores with a load average of 300 to 400, it took 345 s of wall time and 455 s of CPU time.

| Test binary | Wall time, s | CPU time, s |
|---|---|---|
| `recovery` | 158 | 307 |
| `ledger` | 32 | 59 |
| `client`, `in_order`, `connections`, `signing_device` and `lookups` together | 75 | 6 |
| The other 54 | 37 | 53 |

The five binaries of the third row wait for real timeouts, so an idle machine hardly shortens them. Cargo runs one binary at a time,
so the estimate for an idle machine was 100 to 120 s, which left no margin.

| Option | Result |
|---|---|
| Leave `recovery` out | Rejected. It dominates only on a loaded machine: its slowest test there needs 11 s of CPU time |
| `cargo nextest` | Not tried. It is one more program to install |
| **One `cargo test` per target, as many at once as a quarter of the cores** | Chosen. 135 s of wall time and 410 s of CPU time, at a load average of about 400 |

On an idle machine the lower bounds are 13 s for the CPU time and about 25 s for `client`. That case was not measured.
