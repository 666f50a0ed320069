# The liquidity queue

## Problem

A transfer without funds was rejected, so banks had to poll, and three banks that owed each other could not settle at all.

## Decision

A transfer may ask to be queued. In a simulation of 200,000 payments among 1,800 banks with 5% liquidity, rejection settled 45% of the value, strict FIFO 32%, and smallest first 58%.
So smallest first is the default, and only urgent transfers keep their order. Greedy offsetting added under one point there, but it is what resolves a cycle. A solver inside consensus was rejected, because its time is unbounded.

| Choice | Why |
|---|---|
| Each start and end is a record, and the end is that of an offer | Applying records decides nothing, and feeds, statements and receipts already know that record |
| The funded account with the lowest id goes first | The order then follows from the rows alone, so it is the same after a restart, without a stored cursor |
| An account row has a flag for its queue | A plain transfer reads no other table |
| Each bank has an equal share of the offsetting candidates | With the 4,096 largest overall, one bank could exclude all others with transfers that it never funds |
| An offset set settles as ordinary end records | No record exceeds 8 KiB. The price is that only the end of the block satisfies the credit limits |

## Measurements

The executor alone, on a shared machine. With the simulation's first seed it settles 59.0% of the value, and 44.0% without the queue.
A block of 700 plain transfers takes 0.34 ms with an empty queue. With 1,000,000 queued on the busiest accounts it takes 0.56 ms, or 0.9 ms when it offsets.

On seven processes, with rounds of 500 concurrent transfers and a restart of all replicas, `benchmarks/liquidity 1 5` settled 58.7% and left 4,848 transfers queued. The goal is 58%.

## Large repeats

On real processes, a repeat of 3,000 queued transfers whose ends had left the state stayed `unknown` in three attempts of 10 s, while 100 resolved in 4 s. Each needs several of a bank's 200 queries a second. It is not fixed.
