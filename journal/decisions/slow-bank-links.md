# Requests are sized by the bank's link

## Problem

At 128 kbit/s, `submit` saved none of 600 rows with 140-character references. After a timeout it fell back to 256 operations, whose seven copies take 20 s.
With 14-character references it saved all 2,000, so a limit in operations was the wrong unit. The SDK's own batch of 48 KiB had the same defect.

## Design

The session keeps one lower bound of its link's rate, from answered broadcasts, and starts at 4 KiB. It bounds the burst, divides batches between submissions, and sizes the
requests of `submit` and the gateway. After a timeout those are sent again in eighths, down to one operation; three timeouts in a row still end the call.
The 600 rows are now all saved, in 46 to 58 s with 0.1 to 3 s of queue. The gateway applied a batch of 1,000 with up to 1 s of queue, and 286 of it within its timeout with 3 s.
At 20 ms, the cost is one or two more round trips before a new session sends at full rate.

A connection's silence timeout now grows with the queueing delay that the kernel measures on it, from 900 ms to at most 4 s. Its gain was not measured by itself.

## Long round trips

The first estimate counted only broadcasts, with their whole latency. A caller that sent one request of the advised size at a time stayed at 4 KiB, since those are direct,
and a commit of a second looked like a slow link. Now a direct request counts as one of seven copies, and the latency of the last short request is subtracted.
That removes the standstill, but little of the slow start. New sessions on an unlimited link, 140-byte references, one run each on a busy machine:

| Case | 19bb28b | First estimate | Now |
|---|---|---|---|
| A gateway batch of 10,000; 380 ms | 2.5 s | 8.0 s | 7.1 s |
| A file of 20,000; 380 ms | 4.8 s | 10.5 s | 9.1 s |
| A file of 5,000, two replicas down; 380 ms | 4.3 s | 11.0 s | 9.1 s |
| The same; 800 ms | 6.6 s | 29.0 s | 22.9 s |

I had expected `submit` to stay at 4 KiB too. It did not, probably because its pipelined submissions merge into longer requests.

## Several sessions

Three `submit` commands that started together at 128 kbit/s mostly got no connection: their 21 handshakes queue for longer than the dialer's 1 s, and each retry adds to the queue.
This is open. Files of 150 rows that were saved whole:

| Dialer | 0.5 s of queue | 3 s of queue |
|---|---|---|
| Unchanged | 3 of 12 | 0 of 9 |
| Waits for four times the kernel's queueing delay, and resets an abandoned socket | 5 of 6 | 0 of 6 |
| A bank's connected attempt gets the whole 3 s. This delays reconnecting after an outage, and fails that test | 6 of 9 | 0 of 9 |

Neither is a fix, probably because the listener's own 3 s then expire. Untried: fewer concurrent handshakes after a timeout, or a smaller first flight.

## Options rejected

| Option | Why |
|---|---|
| Bound every burst, not only a backlog after an idle period | Under a rising load and two leaders that no bank could reach, the p99 was still over 1 s after 8 s in four of four simulator seeds |
| Halve after each timeout | An outage would take over ten timeouts to report |
| Measure the link by the round trip of a demand for credit | It worked (600 rows in 60 s), and it does not mistake slow commits for a slow link. But it needs [credit](receiver-credit.md) |

## Later

[Credit](credit-by-rate.md) replaced this estimate, and with it the slow start at long round trips. 600 rows at 128 kbit/s take 60 s.

A bank's first unanswered handshake now stays open for 5 s beside the later attempts, an answered one gets four times its slowest step, and the listener waits 12 s. So an outage still ends with a new attempt within a second.
Three simultaneous files of 150 rows were saved whole in 42 s with 0.5 s of queue (3 of 3), and in 52 to 59 s with 3 s (6 of 6).
