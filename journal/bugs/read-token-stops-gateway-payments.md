# A read-only token stopped a gateway's payments and feeds

**Found by** an independent model testing release 0.4.

**How it showed.** Eight declared bodies of 32 MiB, or 256 feeds, made every request of another token `busy`.

**Cause.** All tokens shared one limit on memory, one on streams and one on connections.

**Fix.** Each token can take three quarters of what the others leave. The capacity of memory and streams rose by a third, so one token alone keeps the documented limit. Equal fixed shares were rejected: with ten tokens none could send a document of 32 MiB. The bank's budget of queries is still shared.

**Test.** `admit_another_token_while_one_has_used_up_its_memory` and `leave_a_share_for_each_further_token`. The share of connections uses the same type and has no test of its own.
