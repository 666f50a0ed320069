# A replica on a slow link fetched the same blocks again and again

**Found by** an independent model tester of the cluster under faults.

**How it showed.** A replica with a downlink of 50 Mbit/s, of which the load took 18, restarted after 20 s. Its link stayed full and its lag grew. In the simulator its peers served 445 MB for 43 MB of blocks.

**Cause.** It requested 96 blocks whatever their size, and asked the next peer after 100 ms plus two round trips, while the first answer was still queued. The duplicates lengthened the queue.

**Fix.** The fetches of committed blocks share a window of 1 MiB plus what has arrived within two round trips and 100 ms. A fetch outlasts its timeout until its peer has echoed a later heartbeat, which shows
that the answer is not queued. A faulty peer can withhold the echo, so that extension ends after the time that the bytes in flight take at 20 Mbit/s, and after 4 s at most.

**Cost.** A peer that withholds both the answer and the echoes delays a fetch by that extension. In the test, the peers serve 8 to 19% more than has committed.

**Test.** `catch_up_with_few_duplicates_over_a_link_of_50_mbit`.
