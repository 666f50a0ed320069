# A backup from before a change of the replicas could not start a reset

**Found by** an independent model testing release 0.4.

**Symptom.** After two key rotations and the loss of all disks, `approve` failed with "no replica has a certified state".

**Cause.** A plan accepted only a state of the present epoch, or the sealed one before it.

**Fix.** Without one, the plan puts the newest state of an earlier epoch in the place of the epoch's start. The reset's block names it, and gives it the present operators' keys. See [the decision](../decisions/reset-sources.md).

**Test.** `reset_from_a_backup_of_an_earlier_epoch`.

**Cost.** Every approver needs that state. Release 0.4 cannot run after such a reset.
