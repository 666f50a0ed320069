# `blocked_peers` left a promoted observer its connection

**Found by** a model's reading, and confirmed on real processes.

**How it showed.** A voter listed the new index of a promoted observer in `blocked_peers`, and kept serving its state on the connection from before the promotion, until the next epoch.

**Cause.** That connection is kept for the epoch's last blocks, under the index of the observer. Only that index was compared.

**Fix.** The connection of an observer is also closed if the present index of its key is blocked.

**Test.** `answer_a_promoted_observer_on_its_connection_until_the_next_epoch` now blocks it at a second voter, which failed before the fix.
