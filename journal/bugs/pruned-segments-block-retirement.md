# Once the archives were pruned, `can-stop` never succeeded for a retired replica

Found by an independent model testing release 0.4.

**How it showed.** The new replica had gaps that no peer could fill, and the retired one had pruned them too.

**Cause.** A successor counted only without any gap.

**Fix.** A further status question returns a successor's holdings, and a gap counts only if the retired disk has a file of it, or cannot be listed. The new replica does not adopt its peers' pruning, because its own store lacks those segments: it reports them until its operator copies a store.

**Tests.** `excuse_only_the_gaps_that_are_not_needed`.
