# Measuring faults on real processes

Only the simulator compared a fault's figures with their goals. Real runs gave quantiles of the whole run, in which a leader that
is replaced after 1 s and one that stays have the same p99: 241 to 247 ms with a delay of 60 ms. The first real runs then found
missed goals: 3 view changes in 12 s at 700,000/s, 2 under floods, and a p99 of 10 to 28 syncs with slow followers.

## Where the figures come from

`heronfield-testkit report` reads `history.csv` and uses the simulator's definitions. Computing them inside `bench` was considered and not built: a period that
starts at the first commit after an outage is known only afterwards, and release 0.1 could not have been measured. The cost is that the history
lacks the generator's lag and the calls that were never sent, so `benchmarks/degrade` also checks `unanswered`.

## Faults

| Fault | Choice | Not built |
|---|---|---|
| Delay | The traffic filter delays each frame | netem, which the test kernel lacks. Unlike it, the filter delays neither TCP's acknowledgements nor the transport's own frames |
| Loss | Only on separate machines | Dropping or delaying frames above TCP would show our model of TCP's recovery, not TCP |
| A full link | `tbf` on the loopback of a new network namespace, so all links share it | A token bucket in the filter never pushes back on the sender |
| Little CPU | One core beside busy threads | A cgroup quota needs privileges |

## What misled us

- `bench` itself dropped 2.25 million calls in the outage of 180 s, because it held at most 3 million. The limit now grows with the call timeout.
- Steal spoils a ratio of two periods. A leader with syncs of 50 ms gave 2.73 at a steal of 3.5 cores, and 0.92 without. Each line now prints the steal.
- `full-link` and `overload` take the rate of a saturating run as the capacity, which flatters a build that already collapses there. One build
  kept 97% of its 98,000/s, on a link that had carried 133,000/s. Read the absolute rate too.
- The worst site has two cases. A leader that got there by handovers was replaced in 0.1 s, while a network's first leader stayed for 30 s in three runs.
  Its p99 was within 1.05 to 1.25 times a central leader's, because the farthest banks decide it; its p50 was 1.3 to 1.5 times.
