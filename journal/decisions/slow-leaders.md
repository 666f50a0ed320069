# Followers judge a slow leader, and lanes carry the steady load

## Problem

Under [the first monitor](lanes-and-leader-monitor.md) a slow leader handed over by its own decision. A faulty one therefore stayed, and an honest one
with 5% packet loss stayed in two of three runs, because one fast sample restarted its rule. An outage of 25 s cost one to three view changes.

## What each change gains

| Change | Case | Before | After |
|---|---|---|---|
| Followers complain, with a leaky sum in place of an unbroken second | Separate machines: a delayed, a lossy, a CPU-starved leader | Replaced in 2 of 3 and 1 of 3 runs; not run | Replaced within 1 s in 1 of 1, 2 of 2 and 1 of 1. The lossy one now takes longer; see below |
| The monitor's clock stops without a quorum | Simulated: three replicas pause for 25 s | 1 to 3 view changes on separate machines | None |
| A leader proposes once its view is durable, so only that view is fenced | Simulated start of all replicas | One or two view changes | One |
| The silence timer is exact, not a tick of 25 ms | Separate machines: commit gap of a paused leader | 266 to 286 ms | No gain shown: the one run of 230 ms probably had the clock error below |
| Peers' sockets get high descriptors | One machine: commit gap of a killed leader | 106 ms | 53 and 59 ms |
| A view without commits ends within 1.8 s | Simulated: two leaders that propose nothing, one honest follower 400 ms away | Gap 6.2 s | Under 5 s |

A profile of the killed process explained its gap. Linux freed its memory for 14 ms, closed 1,800 banks' sockets for 41 ms, and only then closed those of its peers.

## Wrong guesses

- **A margin of 5 ms on the mean round trip.** It replaced healthy leaders in three of three runs on separate machines. Leading alone adds 2 to 8 ms to the mean
  there, in spikes: in a typical second under a quarter of the samples are 10 ms late, against two thirds under simulated loss. The rule now counts samples.
- **The highest load at which a leader was ever fast** as the limit between a slow leader and overload. Every step from idle to 400,000/s then changed the view, probably because the load
  generator's first reads had raised the limit. The recent steady load replaced it.
- **Proposing in any view above the record's, without waiting for the sync.** Proposals are unsigned, so I thought it harmless. Five of 1,000 seeds had an honest leader propose twice for a slot.
- **That the rule for slow leaders would also bound faulty ones.** An independent model reviewer's Byzantine leaders kept the lead in three ways: as the second slow leader in a row, by
  padding the load, and by delaying only the largest banks. Two in a row left 17,600 of 81,000 calls/s on real processes, and the largest bank waited 7.9 s.
  All followers announce the same requests, so the lanes guaranteed one window per 600 ms, not six.

## Options against a throttling leader

| Option | Why not, or why |
|---|---|
| Try f+1 leaders before blaming the load | Three view changes in every overload that the load rule misses |
| Count only the load of connected banks, capped per bank | A few colluding banks defeat it, and an honest flood by one bank then looks like a slow leader |
| A window five times as large | An overloaded honest leader gets it at once, and misses the deadline |
| A full lane admits a fixed rate | Hardware below that rate changes its leader for ever |
| A full lane admits the steady load (kept) | The cluster has just carried that load, and it is the rate that banks must keep |

Only the last was built. On real processes, two leaders that order in bursts of 400 ms then left every bank its rate. Simulated with bursts of 250 ms, the second
stayed: 95% of the total rate, 81% for the worst bank, and a p50 of 440 ms. With a load that rose from 10,000 to 70,000/s under it, only 16% was served, so a full
lane now also admits a window per deadline. With bursts of 300 ms the whole rate is then served, also after that rise, at a p50 of 0.4 s and a p99 of 1.5 s. No bank stalls for a second,
but the worst one gets only 62 to 70% of its rate in a period of 3 s. Of 230,000 calls/s, 128,000 are served.

## Left open

- Silence does not count while the leader may be overloaded. Followers that pad the load can use that: the gap after a power loss was then 565 ms instead of 191.
- Two leaders that send only heartbeats cost 835 ms.
- Three of 3,000 seeds (2799, 3183, 3552) replace an honest leader as slow within a second after the faults end. All three have a window of two blocks.
- With 2f complaints, liars removed seven honest leaders in 10 s on a ring of sites. With 2f+1 that test passes, but two lying followers can keep a slow honest leader.
- A leader that loses 5% of its packets is replaced after 3.2 to 4.4 s on separate machines. An earlier build of the monitor took about 1 s. The change that caused this is not isolated;
  2f+1 complaints and fast commit are the candidates.
- After an outage on separate machines, the slowest bank waits 0.8 to 1.5 s beyond the first commit.
- On separate machines the commit gap after a leader's power loss or isolation is 309 to 343 ms. The 184 and 226 ms published before were probably too low: the script merged timestamps of six machines whose clocks differ by up to 180 ms.
- Full links still change the view three or four times; on separate machines mostly because announced requests commit late.
