# Unreadable details made a true party another one

**Found by** an independent model testing this version's fixes.

**How it showed.** A gateway without the encryption secret refused a recall and a return with the debtor's true name as `AG09`.

**Cause.** A regression of the resolver: details that were expired, lost or undecryptable counted as absent, so a partial copy contradicted its fingerprint.

**Fix.** Beside a UETR, the element is unverifiable and the action runs. Beside a text id it may be all that tells two payments apart, so the refusal stays, as `NARR` with the true cause.

**Test.** `contradict_no_party_whose_details_are_unreadable`.
