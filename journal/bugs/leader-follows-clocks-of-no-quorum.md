# A leader voted for a calendar time that only 2f clocks showed

**Found by** the random simulator, in seed 98007553 of 10,000. It was not tried on replica processes.

**How it showed.** Two of four clocks were a day fast. Calendar time jumped a day ahead and came back, although no clock had stepped back, so expired requests were valid again.

**Cause.** A leader whose clock is far from the replicas' median proposes the median, and its proposal is a vote. With one replica down, the median was fast. When that replica returned, it was right,
and a leader with a fast clock followed it. With seven replicas, four fast clocks cause the jump.

**Fix.** Such a leader takes the median only if q reported clocks are within 10 s of it. Otherwise it proposes its own time, and commits stop until the clocks are corrected, as documented.

**Rejected.** Never following the median would replace every leader with a wrong clock.

**Test.** `commit_no_calendar_time_that_less_than_a_quorum_of_clocks_shows`. The seed passes too, but its schedule differs after the clock step.
