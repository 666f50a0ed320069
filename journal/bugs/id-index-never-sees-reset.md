# The id index never learned of a view reset

- **Found by** an independent model tester of the SDK.
- **Symptom:** After a lossy reset and an archive gap, a dropped payment was reported as applied. With an index file of version 1, a payment was made twice.
- **Cause:** The client kept the reset number of each replica's last reply and read it right after a query. Replies to queries name view 0. The mock replicas named the true view there, so the tests passed.
- **Fix:** The client keeps each replica's highest number, and makes an ordered read before it uses them. One of that read's f+1 senders is honest, so the maximum is an upper bound, which decides whether to trust an index. The anchor stores a lower bound. An index that a reset makes unverifiable is no longer deleted. It is unused until the archives are restored; on a network without archives it continues, and its earlier ids are `too_old`.
- **Rejected:** The view in replies to queries, which changes what banks of wire version 2 receive. Deleting the index, which pays its ids again after a lossless reset of a network without archives.
- **Cost:** One more ordered read per update. One lying replica can make known ids `index_behind` or `too_old` while the archives lack the anchor.
- **Tests:** `answer_no_id_from_before_a_reset_while_archives_have_gap` and `execute_only_new_ids_after_a_reset_on_network_without_archive`, on replica processes. The mock now answers queries as replicas do.
