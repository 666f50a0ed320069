# A replica behind an overloaded link reports `clock_skewed`

**Found by** an independent model that tested [the catch-up of thin followers](lagging-thin-followers-stop-commits.md). It is open, and older than that change.

**How it showed.** Seven replicas shared one clock. After about 30 s of overload, the two at 20 Mbit/s reported offsets of 14 to 23 s.

**Cause, by reading.** Late heartbeats make the peers' clocks look earlier. The alarm discounts their delay, but `is_skewed` does not. That phase also hides `catching_up`, on which the deferral of backlogs depends.
