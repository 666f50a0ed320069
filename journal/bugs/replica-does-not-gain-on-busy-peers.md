# A replica does not gain on busy peers

**Found** in the measurements of [large tables](../decisions/large-tables.md): after a restart, queued blocks took up to 39 s, and one replica was `not_executing` for 37 s.

**Cause.** A replica executed every block that it still held, on one thread. It started a state transfer only once 288 MB of blocks had queued, however slowly it gained.

**Fix.** A fast transfer continues while it halves the lag, and ordering skips a backlog that hardly shrinks. [The decision](../decisions/restart-under-load.md) has the measurements.

**Tests.** Without the fix, `continue_a_transfer_while_it_is_faster_than_execution` ends 108 blocks behind, `skip_a_backlog_on_which_execution_hardly_gains` stays `catching_up`,
and `skip_the_backlog_of_a_ready_replica` stays `not_executing`.
