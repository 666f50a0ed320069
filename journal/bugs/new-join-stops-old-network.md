# New voters stop a network of release 0.4 that grows from four to seven

Found by an independent model testing the first fix of the voting records. `replica join` succeeded, and commits never resumed.

**Cause.** Under rules 4 a joined key has a lost record, which needs five intact peers of seven. Only this release's `approve` and `submit` refuse that change.

**Open.** Under rules 4 nothing shows that the key is unused; an intact record would bring back [the fork](repeated-join-forks-ledger.md).
`join` now refuses before it writes anything if the staying voters show that the epoch has never committed, and names the remedy: the `join` of release 0.4.

**Test.** `find_an_epoch_uncommitted_only_if_intact_voters_show_it`, and the expected failure `claim_a_first_use_under_rules_4`.
