# Cursors that name their history

## Problem

A cursor was a record index, and a lossy view reset reuses indexes. A stored cursor skipped 4 of 5 new transfers without an error, and an
`EventSource` that reconnected missed about 30 of 60. Open feeds compared their last entry, or a block time, with the new history, which failed after a fast clock.
A feed without a cursor searched for its start by time; with syncs of 1.3 s it printed none of 15 transfers in 78 s.

## Decision

The block of a reset writes a record and a row of a new table. A cursor is `label × 10^14 + record_index`, and the label stands for the last reset before the index.
It is valid exactly if the present history gives that index the same cursor. A feed without a cursor starts at an ordered query, or fails.

The alternatives were ruled out on paper:

| Option | Why not |
|---|---|
| A pair or a string | Breaks every program that stores an integer |
| The reset number in the top bits of 64 | JSON tools round numbers above 2^53 |
| The label of the newest reset | One event would have two ids |
| A count of recorded resets as the label | Two resets from one backup would have the same label |
| A flag `is_lossless`, under which bare indexes stay valid | A plan is lossless only if its reports are truthful. `refuse_a_stored_cursor_of_a_dropped_history` rolls back all disks, so its plan claims no loss and the cursor would skip transfers. Without the flag, a computed `record_index + 1` beyond any reset is refused |
| Resets only as records | They expire, and cursors do not |
| A new field for the cursor in a feed's page | Programs store `end_index`, so that field holds the cursor |

The root and the image manifest omit the new table while it is empty, so earlier states keep their roots.

## The id index keeps its time

The first plan deleted the index's time-based anchor. But a restart from the genesis file, a rollback of all disks and a reset under earlier rules leave no record,
and `pay_once_with_index_from_before_dropped_history` has such a rollback. The index now checks the list of resets first, which no clock can mislead, and then the time.

## Server-sent events

An `EventSource` stops for good at a status other than 200, so the gateway cannot fail a start as the SDK does. During an outage it starts a feed
at the last position that it has read. That may include events from before the request, but skips none.
