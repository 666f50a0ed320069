# Two leaders that committed nothing stopped commits for 5.3 s

**Found by** an independent model tester of ordering.

**How it showed.** At round trips of 380 ms, two faulty leaders in a row caused a commit gap of 5.3 s.

**Cause.** Each view got a fixed 1.8 s, and the two view changes and the first commit added four and a half round trips.

**Fix.** The limit is 1.8 s less a round trip, but at least three round trips, twice what an honest view needs. The gap is now 4.6 s at 380 ms, on processes and in the simulator, and 4.65 s at 400 ms.

**Cost.** At 380 ms, an honest leader that commits nothing for 1.4 s is replaced.

**Test.** `resume_within_5_s_after_two_leaders_that_commit_nothing`.
