# A test killed the replicas before a segment had left their state

**Found by** CI: `deliver_records_whose_originals_no_archive_has` failed once. The last line of replica 6 was "the archive is complete again", although the test had deleted every copy.

**Cause.** The test was wrong. Expiry links a segment into the archive, syncs, and then unlinks it from the state. The test killed the replicas as soon as the link existed, and deleted only that.
A replica that still had the segment in its state archived it again and supplied its peers, so the original was rightly `verified`.
Linking the segment back into one state directory after the kill gives the same failure and the same log.

**Fix.** `is_segment_only_in_archives` also waits for the unlink. Three other set-ups had the same race and use it too. No assertion has changed.
