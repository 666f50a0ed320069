# With the bank's own ids, the SDK's queue took gigabytes during an outage

**Found by** an independent model tester of the clients.

**Showed as.** With three replicas paused, 100,000 single transfers with UUIDv4 ids took 1,458 MB, and a caller at full rate 14 GB. `max_queued_bytes` was 128 MiB, and no call got `QueueFull`.

**Cause.** Each submission that needs the id index is a task, and a task is as large as its largest state. That included the whole update of the index, 14 KB. The limit counted only the payload of 60 bytes.

**Fix.** A task that waits for its request holds only its payload. Its other steps are allocated while they run, and only the holder of a lock allocates an update or a verification.
The task and its current step count towards `max_queued_bytes` until it is answered.

The same 100,000 calls now take 91 MB. At full rate, `QueueFull` comes after 160,549 calls and 140 MB.

**Cost.** Fewer single submissions with given ids can wait: about 160,000. The payload is decoded once or twice more, which was not timed.

**Limit.** Admitted tasks that all get `index_behind` at once exceed the limit by the size of that step, about 1.5 KB each at most. That peak was not measured.

**Test.** `bound_the_memory_of_unanswered_calls_with_given_ids`.
