# The gateway reset a refused sender that paused for half a second

**Found by** `answer_bodies_beyond_limits_and_release_their_memory`, which failed once with a broken pipe beside other tests.

**Cause (by reading).** The rest of a refused body was discarded only until its sender was silent for 500 ms. The test writes to 100
connections in turn, so on a loaded machine one round can take longer. A real sender then loses its 413 or 503.

**Fix.** The gateway waits 5 s. That test is unchanged. `deliver_the_refusal_of_a_body_whose_sender_pauses` forces a pause of 1.5 s,
and fails with a broken pipe at 500 ms.
