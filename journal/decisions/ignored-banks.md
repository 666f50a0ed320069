# A leader that orders only forwards

## Problem

The [independent check](independent-check.md) set a leader's clock back an hour. It refused every request, but ordered the
followers' forwards promptly, so no rule suspected it. Forwards carried about half of 70,000/s, and banks stalled for 7.1 s.
A firewall between the leader and the banks, or a lying leader, has the same effect without the 10 s limit of the clock rule.

## Options

| Option | Verdict |
|---|---|
| Admit requests by the later of the clock and block time | Built. It removes the cause for an honest leader only |
| Forward one request per bank and turn while the limits bind | Built. A turn of 16 KiB held 80 small requests, so a round of 1,800 banks took seconds |
| Suspect a leader that leaves 16 banks backlogged for 1 s while every block has spare room | Built in 0c7b6d6, and removed again |
| The same with one bank | No: a follower cannot tell who dropped a request, so one bank could end every view |
| Larger limits on forwards | Not built: faulty followers could then fill an overloaded leader's blocks |

The three changes were measured only together, with the lie `ignore_banks`, 1,800 banks and 20 ms round trips, one run each.
At 70,000/s the leader was replaced and the slowest call took 1.8 s. At 25,000/s it stayed, and the slowest took 1.3 s. Four
times the sustainable load changed no view in any profile.

## Why that rule was removed

Sixteen colluding banks could end a view per second, it replaced healthy leaders after a total power loss, and it did not help one
large bank, which waited 19.6 s. A follower cannot tell who dropped a request, so no count of banks is sound. Forwards now carry the load instead.

| Option | Verdict |
|---|---|
| A second class of forwards, without a timeout or priority | Not built: a faulty leader would ignore it |
| A window that follows the commit rate of forwards alone | Not built: forwards go first, so under overload it would open fully and send the leader its own backlog six times |
| Scale the fixed limits with a window | Not built: after it shrinks, one colluding bank's forwards block a censored bank for another second |
| **A separate surplus window that opens while forwards are prompt and blocks have spare room** | Chosen. The fixed limits, and so the bound on censorship, are unchanged |
| One request per bank and round | Replaced: 1,800 banks make a round last 350 ms, and the largest needs about 37 requests per second. The oldest requests now follow 128 turns |

On the virtual clock at 100,000 operations/s, the slowest request of one ignored bank takes 171 ms. Without the surplus window
alone, its backlog only grows; 100 banks take 156 ms with it and 723 ms without.

`chaos` with `ignore_banks` at 70,000/s, seed 2, 20 ms round trips, each run on one 8-core machine:

| Case | Before: p99, slowest call | After |
|---|---|---|
| 50 banks, lie of 90 s | 2.3 and 2.5 s, then 0.63 and 1.2 s | 0.63 and 1.2 s, in two runs of successive versions |
| 10 banks, lie of 30 s | 10.9 and 11.3 s | 0.26 and 0.67 s |
| 1,800 banks, lie of 10 s | 2.8 and 4.1 s; replaced | 2.0 and 2.4 s, then 1.1 and 1.8 s; not replaced |

The 19.6 s did not recur with the old version on these machines. That bank's rate is close to the old capacity, so a small difference probably decides.
With 10 banks the largest is well above it.

## What is left

A leader that no bank reaches is no longer replaced, and its median latency is about 190 ms. One that fills every block, or lets
forwards be late behind slow commits, keeps the window closed and cannot be told from an overloaded one.
