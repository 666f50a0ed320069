# Requests are sized by the bank's link

## Problem

At 128 kbit/s, `submit` saved none of 600 rows with 140-character references. After a timeout it fell back to 256 operations, whose seven copies take 20 s.
With 14-character references it saved all 2,000, so a limit in operations was the wrong unit. The SDK's own batch of 48 KiB had the same defect.

## Design

The session keeps one lower bound of its link's rate, from answered broadcasts, and starts at 4 KiB. It bounds the burst, divides batches between submissions, and sizes the
requests of `submit` and the gateway. After a timeout those are sent again in eighths, down to one operation; three timeouts in a row still end the call.
The 600 rows are now all saved, in 46 to 58 s with 0.1 to 3 s of queue. The gateway applied a batch of 1,000 with up to 1 s of queue, and 286 of it within its timeout with 3 s.
The cost is one or two more round trips before a new session sends at full rate.

A connection's silence timeout now grows with the queueing delay that the kernel measures on it, from 900 ms to at most 4 s. Its gain was not measured by itself.

## Options rejected

| Option | Why |
|---|---|
| Bound every burst, not only a backlog after an idle period | Under a rising load and two leaders that no bank could reach, the p99 was still over 1 s after 8 s in four of four simulator seeds |
| Halve after each timeout | An outage would take over ten timeouts to report |
| Measure the link by the round trip of a demand for credit | It worked (600 rows in 60 s), and it does not mistake slow commits for a slow link. But it needs [credit](receiver-credit.md) |
