# The gateway's budget for request bodies

A chunked body reserved the limit of 8 MiB, so the budget of 256 MiB admitted 31 of them, however small.

| Option | Verdict |
|---|---|
| Reserve the limit, and shrink once the body is read | 31 slow senders still block all others |
| Wait for the budget as bytes arrive | Partly read bodies can hold all of it and wait for each other |
| Reserve as bytes arrive, and refuse when none is left | Chosen. A refusal frees its share, so others complete |

Only the last was built. 300 small and 100 bodies of 2.5 MB now succeed at once; of 100 bodies of 8 MB, some get 503.
Version 0.1.0 closed the connection with a refused body unread, so its sender saw a broken pipe and no status. The rest is now discarded.
