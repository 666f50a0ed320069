# Two cluster tests passed by a narrow margin

**Found by** a model that recorded the duration and the measured values of each test in repeated runs. Neither was seen to fail.

| Test | Cause | Fix |
|---|---|---|
| `stop_answering_and_repair_after_divergence` took 83 s on a loaded machine, with a timeout of 90 s per wait | `diverge` read every anonymous mapping, and the id index reserves 24 GiB. In a random schedule the corruption could thus come episodes late | It reads only the pages that `/proc/self/pagemap` shows as used. The test took 4.5 s on the same machine. `scan_only_the_used_part_of_a_reservation` |
| `report_the_latency_of_degraded_replicas` required a median of 200 ms, four delays of 50 ms | A fast commit has three. The fastest calls took 155 ms, and only queueing raised the median, to 224 ms on a loaded machine | Every call of the last second must take 150 ms, and the reported median must equal that of the history |
