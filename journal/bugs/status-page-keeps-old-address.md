# The status page showed a moved replica as unreachable

Found by an independent model tester of the operator's tools.

**How it showed.** After a change of address the peers connected, but their pages showed the replica as refusing connections until they restarted.

**Cause.** The page's poller copied the addresses once.

**Fix.** It reads the addresses that the peer links use.

**Cost.** None.

**Tests.** `query_a_peer_at_its_new_address_for_the_status_page`.
