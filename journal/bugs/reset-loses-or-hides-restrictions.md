# A lossy reset lost or hid restrictions

| Showed as | Cause | Fix | Test |
|---|---|---|---|
| A suspended bank could pay again after three of five approvers had lost their saved approvals, and the plan showed nothing | Two quorums share exactly f+1 operators, so even one lost directory could suffice. Proposals below f+1 approvals were discarded | The submitter saves all 2f+1 approvals, and the plan lists the rest in `omitted_restrictions` | `impose_or_list_a_suspension_whose_saved_approvals_are_lost` |
| Bank 1 closed 8,000 accounts, and the blocked account of bank 3 could pay | The list was truncated in the order of bank ids, and only the count of the rest was shown | Banks share the limit round-robin, and the rest is listed | `keep_the_restriction_of_one_bank_while_another_exceeds_the_limit` |
| A bank undid the dropped event of a block or suspension, and no event told it that the restriction still held | `Restricted` records had no party | The record names its bank and the resulting values, and is a feed event | `keep_revocations_and_suspensions_that_no_disk_has` |
| A second reset from one backup would drop the banks' restrictions that the first had imposed (found by reading) | Reports searched only writes | They also search `Restricted` records | `keep_retired_keys_and_blocked_accounts_of_a_damaged_state` |

**Open.** A dropped block has requests but no outcomes, and the blocks between the kept state and it are lost, so it cannot be executed. A retirement that was
rejected as `last_key` therefore looks like one whose `add-key` is lost, and ends the key. Requiring proof or f+1 reporters would instead give a stolen key
back whenever only one disk survives, which can move money; a false restriction cannot.
