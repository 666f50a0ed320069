# One verdict on a segment and its payment details

**Problem.** Fourteen bugs of release 0.4 had one cause. Details had an inventory of their own, and each tool had its own rule for it, or none.

## In the replica

| Option | Verdict |
|---|---|
| Tell the details stage about each event of the archive | Rejected. It is one more list of events, and the bug was a forgotten one |
| Verify, fetch and move details in the recovery stage, with the segment | Rejected. A details file has up to 2 GB, and that stage also writes images and stores checkpoints |
| One shared `SegmentVerdicts`, in which details are checked only after their records and lose their verdict with them | Chosen. The details stage keeps its thread and no verdict |

Only the recovery stage publishes the verdicts, details first. With two publishers, a refilled segment would be neither missing nor held for up to a second, and `can-stop --wait` polls for such a moment.
A check that was in progress when its segment lost its verdict is void.

Only its records show whether a segment has details, so an unverified one without a details file is presumed to lack them. An empty marker file would be exact, but the data of release 0.4 has none.

## In the tools

The encoding of a status cannot change, so it keeps two fields. `Holdings` reads them as one verdict for `archive status`, `can-stop`, the retirement and a change of the replicas.
Folding missing details into the archive's gaps on the wire was rejected: once some details are lost everywhere, no replica would count as a holder of that segment's records.

A change could have required f+1 voters without any gap. Then one pruned or lost segment would block every later change, so it requires only what a leaving voter may have.

## The bound

| Option | Verdict |
|---|---|
| A budget of details per bank | Rejected. It needs a new refusal that gateways of release 0.4 cannot decode, and 1,800 budgets together bound nothing |
| A retention of their own | Rejected. Details would leave before their segment, which is a second inventory again |
| Count them toward `retention_bytes` | Chosen. A flood of details then does what a flood of long references does |

That alone is not a bound: the state also stores the records since its older image, and two intervals of 17 million records with 8 KiB each are 275 GB. So large details also shorten that interval.

## Not done

The refill still takes one segment at a time.
