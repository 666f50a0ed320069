# A hung archive blocked the health endpoints and the exit

Found by an independent model tester of the operator's tools.

**How it showed.** At three hangs in turn the monitoring port was silent for 5, 10 and 20 s, and SIGTERM then took 41 s.

**Cause.** A scrape measured the archive on the server's only thread. One timeout for all calls only ever doubled, and a stop waited for it.

**Fix.** A scrape measures on another thread and omits a directory after 1 s. Only the repetition of an overdue call, with the same operation and path, gets a longer timeout, until it is fast again. A stop ends all waits after 0.5 s. Files are also closed on another thread, because `close` waits for the server. Resetting one shared timeout after any fast call would never let a slow sync finish.

**Cost.** A thread switch per closed file. A device whose syncs take over 5 s repeats each of them once.

**Tests.** `start_serve_metrics_and_stop_without_waiting_for_the_archive`, `extend_the_timeout_only_for_the_repetition_of_a_slow_call`, `close_handles_that_hang_on_other_threads`.
