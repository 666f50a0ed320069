# Throttled statements delayed payments to their timeout

**Found by** an independent model tester of the clients.

**How it showed.** With 10,000 statement requests at one gateway, its payments took 8 to 11 s.

**Cause.** Every throttled query was signed again each 50 ms, and each reply was matched against all open queries, on the thread that signs payments.

**Fix.** A client has at most 128 queries of each kind in flight, and the delay after `throttled` doubles up to 400 ms. The others wait in their callers'
futures. That also bounds the search in the table. Cost: one kind of query stays below the default read budget at latencies above 0.6 s.

**Test.** `bound_the_queries_in_flight` in `crates/client/tests/client.rs`.
