# A dropped proposal that was dated ahead could be submitted again

Found by reading. A lifted suspension, submitted again after a lossy reset, undid the later suspension that the reset had imposed.

**Cause.** The reset refuses grants that are dated before its reports, and the author chooses `created_at`.

**Fix.** `governance approve` signs a grant only once its clock has passed `created_at`. It waits up to 60 s, and refuses beyond that.

**Test.** `refuse_a_dropped_proposal_that_its_author_has_dated_ahead`.
