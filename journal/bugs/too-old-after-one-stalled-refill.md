# One stalled download made every gap `too_old`

- **Found by** an independent model tester, as one `too_old` while six replicas refilled from one. That run was not repeated, so its cause may be another.
- **Symptom.** In the state crate's tests, the only holder had one damaged segment. A receipt from an intact one was answered with `too_old`, although it was about to be refilled.
- **Cause.** One stalled download excluded the peer that had selected it for 20 s, and with it all its offers. By reading, a holder that pauses for the stall timeout has the same effect.
- **Fix.** A peer is excluded when two of its selections in a row have stalled.
- **Rejected.** Believing an excluded peer: one liar could then hold back `too_old` for ever, and the id index needs it to pass a gap.
  Offering no damaged segment: copies that are damaged in different pages would no longer be combined.
- **Cost.** By reading, a false offer delays `too_old` and the refill by one more stall timeout. A liar that alternates between a gap that nobody can fill and one that
  another peer fills is never excluded, and costs a stall timeout in every second turn until the others are filled.
- **Open.** Two adjacent damaged segments on the only holder still give `too_old` during its exclusion, as the expected failure
  `answer_no_too_old_for_the_intact_segments_of_a_holder_with_two_adjacent_damaged_ones` shows. By reading, so does a pause of two stall timeouts.
- **Rejected, by reading.** Not counting a stall after verified pages: a liar that keeps one page of each segment would then delay `too_old` by a stall timeout per segment.
  The fix of the cause is to fetch the segment that a query needs first, and to answer `too_old` only when that download stalls. It needs a new path from queries to the refill, and was not built.
- **Test.** `answer_no_too_old_for_the_intact_segments_of_a_holder_with_a_damaged_one`.
