# The simulator reported a vote that the rules allow

**Found by** seed 96000698 of the random simulator, as `ConflictingSignatures`: a prepare "follows neither its last vote nor a higher certificate".

**How it showed.** Four replicas, and a leader that alternated two chains. A restarted replica prepared height 32 and sent fast votes for its ancestors, so height 31 had three fast votes and only two prepares.
A replica on the other chain then prepared a child of 31. No replica signed two blocks for one position.

**Cause.** The signer has accepted a fast certificate as an anchor since fast commit exists. The checker knew only prepare and commit quorums, which nearly always exist as well.

**Why the signer is right.** Call a block certified if it has q prepares or 3f fast votes. Each of those voters has prepared it or a descendant, and any two such sets share an honest replica.
If two certified blocks conflicted, that replica left the branch of one through a third certificate, at or above its last vote, which conflicts with that one and is older than the other.
Repeating this gives ever older pairs, so there is none.

**Fix.** The checker accepts a fast quorum as an anchor. An independent model reviewer confirmed the argument, and noticed that the checker accepted a fast vote without any prepare in its view. That is now a violation, unless the record was erased.

**Test.** The seed passes with the change. Any change of the protocol redraws it, so it is not kept.
