# A second state transfer deleted id partitions of the stored state

**Found by** an independent review of the code.

**How it showed.** Only in a test of the id store. After a kill during such a transfer, the stored state would lack files, and the replica would need peers to start.

**Cause.** A load that replays steps of the id index removes the partitions that it has made and superseded. It counted from its first replayed step, which only the start of execution reset. But a transfer that continues stores a state in between.

**Fix.** The count restarts whenever the load of an index is complete, which precedes every storing.

**Cost.** An index whose target is abandoned after that stays until the load ends, or space is short.

**Test.** `keep_the_stored_index_of_one_transfer_while_the_next_replays_steps`.
