# `feed --follow` exited without its cursor on `throttled`

**Found by** an independent model tester of the clients, by reading.

**How it showed.** With the bank's read budget used up for one timeout, the command failed and printed no cursor.

**Cause.** It waited only after a timeout. The gateway had its own, longer list of errors to wait for.

**Fix.** Both use `QueryError::is_transient`. No cost.

**Test.** `keep_following_the_feed_while_queries_are_throttled` in `crates/cli/tests/processes/activity.rs`.
