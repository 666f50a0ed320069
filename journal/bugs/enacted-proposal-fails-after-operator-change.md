# `governance submit` reported a failure for an enacted funding

Found by an independent model testing release 0.4. After one approver had been replaced, the repeat exited with 1, which invites a second funding.

**Cause.** The approvals were checked only against the newest operators, before the ledger was asked.

**Fix.** The command and the gateway look the id up before they refuse, and report an unknown outcome if that fails. A recorded proposal that any epoch's quorum has approved gets its first outcome. A retired approval is ignored while 2f+1 others count.

**Test.** `report_an_enacted_funding_after_an_approver_has_been_replaced`.
