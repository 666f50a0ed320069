# Replicas that repeated `replica join` forked the ledger

Found by an independent model testing release 0.4. Three new voters of seven lost their disks and joined again beside two voters that had not seen them vote. Five saved transfers were gone.

**Cause.** `join` inferred from public data, that the key was new in the present epoch, that it had never signed.

**Fix.** The voters that stay record the first use of each new key with a fresh nonce; see [the decision](../decisions/first-use.md). `replica init` needs a marker that is written with the key.

**Test.** `stop_commits_when_three_new_voters_repeat_their_set_up`, `give_only_the_first_of_two_copies_of_a_new_key_an_intact_record`, `give_a_founder_an_intact_record_only_once`, and the mutation `grant-every-claim`.

**Cost.** Under rules 4 a joined voter starts with a lost record, and four voters cannot become seven.
