# One bank's groups could close the payee's connection

**Found by** an independent model tester of the ledger, by reading. In the ledger's harness one block of groups gave the payee's subscription more than
the 16 MiB at which a replica closes the connection. The close itself was not run.

**Cause.** Each leg's record repeats the group's reference, so a block's pages can be ten times its size, and all were queued at once.

**Fix.** A subscription ends at the page that brings one block's entries to 4 MiB. The SDK subscribes again and reads the gap at its own pace. Skipping
pages was rejected, because each page must start where the last ended.

**Cost.** After such a block the feed is silent until the SDK's timeout of 2 s.

**Test.** `bound_the_pages_that_one_block_of_groups_sends_to_the_payee`.
