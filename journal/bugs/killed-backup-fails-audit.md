# A backup that was killed during its cleanup failed the audit

**Found by** an independent model tester of the operator's tools, at 5 of 60 system calls in a sweep of kills.

**How it showed.** `audit` reported `details-N.v1` of an expired segment as missing. The backup could be restored, and the next run repaired it.

**Cause.** The cleanup removed files in the order of their names, so all details went before any segment. An audit verifies the details beside every segment.

**Fix.** It removes the segments, syncs the directory, and then removes the rest.

**Cost.** Two more directory syncs per backup.

**Test.** `remove_a_segment_from_a_backup_before_its_details` failed before the fix.
