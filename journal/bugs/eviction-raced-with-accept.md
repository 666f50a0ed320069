# Eviction raced with the accept loop

`serve_a_caller_while_connections_without_a_token_fill_the_limit` failed once on a busy machine, after 30 s.

A connection without a token was evicted only if no permit was free at its check. Connections that arrive together are checked together. The first two evictions freed a permit,
and all others stayed unless the accept loop ran in between. So a starved gateway evicted few connections a second.

A connection is now evicted if the limit was reached within the last 2 s. With one worker thread the test took 25.7 s before, and 9.0 s with the first version of the fix.
