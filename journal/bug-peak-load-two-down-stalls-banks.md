# Four banks waited over 5 s at the peak rate with two replicas down

**Found by** a model's run of `chaos` at full scale, once.

**Showed as.** After a ten-minute outage at 70,000 transfers/s and two further kills, four banks waited 5.0 to 5.4 s. Every transfer was saved.

**State.** Open, not diagnosed and not run again: the run takes 14 minutes of an otherwise idle machine. One guess, reads of old
records on the execution thread, has [since been bounded](bug-recent-reads-stall-execution.md). Whether that was the cause is unknown.

**Test.** None.
