# After a reset from an observer, the guards denied that only it had the archive

**Found by** an independent model tester of the operator's commands.

**Symptom.** All voters had lost their disks, and the reset kept an observer's state. No voter got its expired segments, yet `can-stop` said that nothing depends on an observer, and `remove-observer` was enacted.

**Cause.** Both guards assumed that an observer has only copies of what the voters hold.

**Fix.** Both use the count of holders that guards the voters. `can-stop` refuses while the observer may have a segment that a voter may lack and fewer than f+1 hold or have pruned, so also while the voters are down.
`remove-observer` is checked like a leaving voter. Their errors name the way to copy the archive, which is now a step of the reset: one voter fetches it, and the others refill from that one.

**Not done.** The copy is not automatic. An observer accepts no connection but status questions, and may be a regulator's. An archive in `REPORT.state` would put terabytes in front of the first commit.

**Tests.** `keep_an_observer_until_the_voters_have_its_archive`, `stop_an_observer_unless_a_gap_of_the_voters_depends_on_it`.

**Cost.** The removal of an observer waits until f+1 voters have verified their archives. If the voters keep none, it needs `--accept-stranded-history`.
