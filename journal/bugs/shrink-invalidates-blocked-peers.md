# After a resize that removed a blocked replica, no replica started

Found by an independent model testing release 0.4. The unchanged `blocked_peers` named an index that no longer existed.

**Cause.** It was checked against the newest epoch.

**Fix.** It is checked against the largest one.

**Test.** `grow_to_ten_replicas_shrink_to_seven_and_move_one_under_load`.
