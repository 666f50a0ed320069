# The business day

## Problem

A bank's end of day took one statement per account, each with its own times, and none had a value date, totals or a number.

## Options

| Option | Verdict |
|---|---|
| An operation that closes the day | Rejected. Block time already orders every record against midnight, and nobody has to be awake |
| A cut-off hour other than midnight | Not built. The genesis file of a running network cannot gain it, and `IntrBkSttlmDt` already uses calendar days |
| One statement per account, concatenated | Rejected by reading. `TxsSummry` precedes the entries, so each account needs two passes. Details are read in the order of the bank's feed, so a quiet account would take about one query per entry |
| Closing balances from the account list, less the feed since midnight | Rejected. Each page of the list has its own position, and an old day would read all later ones |
| **One pass through the feed, and one query per account for its balances** | Chosen. The two must agree, which checks the export |
| Pages (`MsgPgntn`) and camt.060 | Not built |

## Measured

A bank with 1,100 accounts and 114,000 entries with details, a debug build on a busy machine: JSON 5.8 s, which is the budget of 200 queries a second; CSV 14.8 s; XML 17.4 s, 149 MB, with 112 MB of memory.
