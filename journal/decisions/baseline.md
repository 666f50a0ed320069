# Baseline

The first whole version is commit `61396cfcfacfe29dda01c02876d77efe63d588b4`. Later versions are measured
against it, in alternating runs on one machine.

Figures from `benchmarks/measure`, one run each, on an otherwise idle virtual machine with 32 vCPUs (AMD
EPYC, Zen 3, no AVX-512) and one disk, shared by seven replicas and the load. There are 1,800 banks and
2 million accounts. Every run verified its balances.

| Profile | Offered/s | Round trip | Seconds | Saved/s | p50 ms | p99 ms | p99.9 ms | Commit gap ms |
|---|---|---|---|---|---|---|---|---|
| `month-end`, 3 GB of history | 70,000 | 20 ms | 60 | 69,885 | 86 | 113 | 126 | 62 |
| `uniform` | 70,000 | 20 ms | 10 | 69,135 | 180 | 286 | 333 | 70 |
| `month-end` | 70,000 | none | 10 | 69,689 | 48 | 85 | 98 | 20 |
| `month-end` | 200,000 | none | 8 | 197,801 | 134 | 278 | 369 | 49 |
| `month-end` | 400,000 | none | 8 | 390,433 | 261 | 522 | 643 | 33 |
| `month-end` | 700,000 | none | 8 | 575,079 | 920 | not all answered | | 30 |
| `uniform` | 150,000 | none | 8 | 147,264 | 187 | 361 | 434 | 45 |
| `uniform` | 300,000 | none | 8 | 291,064 | 256 | 519 | 597 | 41 |
| `uniform` | 500,000 | none | 8 | 478,359 | 361 | 749 | 901 | 42 |
| `bulk` | 1,000,000 | none | 8 | 974,533 | 108 | 181 | 192 | 11 |
| `bulk` | 1,500,000 | none | 8 | 209,002 | not all answered | | | 1,115 |

The highest of these rates with a p99 under 500 ms: `month-end` 200,000/s, `uniform` 150,000/s, `bulk`
1,000,000/s. The steps are coarse and the runs short.

Small requests saturated all cores, and overload collapsed. `decisions/request-routing.md` continues from here.

## Against the baseline

Alternating runs on the same kind of machine, three each, at 70,000/s with 20 ms round trips. The later
commit is "Add the performance page".

| Profile | Baseline p50 / p99 ms | Later p50 / p99 ms |
|---|---|---|
| `month-end`, 12 s | 89 to 97 / 126 to 159 | 58 to 59 / 67 to 70 |
| `uniform`, 6 s | 195 to 208 / 320 to 358 | 71 to 74 / 101 to 106 |
