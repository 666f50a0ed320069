# `audit` succeeded for a store whose payment details were destroyed

Found by an independent model testing release 0.4.

**How it showed.** It exited with 0, and said nothing if another directory had a copy.

**Cause.** It counted the details that no directory had, and ignored the count.

**Fix.** It verifies the details beside every copy of a segment, and fails with the file's name. A replica's `state` and `archive` count as one, because the two files move one after the other. An export writes the details before their segment.

**Cost.** The audit of a replica that is still refilling details fails too.

**Tests.** `fail_an_audit_for_damaged_details_beside_any_copy_of_a_segment`, `return_archived_payments_once_and_export_their_details`.
