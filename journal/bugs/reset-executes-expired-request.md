# One operator executed an expired request in a view reset

**Found by** an independent model tester that reviewed the core, in the simulator.

**How it showed.** One report held an extra block with a request that had expired 120 s before, and with that expiry as its calendar time. The plan kept it, said `is_lossless true`, and all replicas executed it.

**Cause.** The plan checked the view, block time and signatures of uncertified blocks, but neither their calendar time nor their rules.

**Fix.** Such a block must meet the voters' bounds on calendar time, including that it does not decrease, and may not name older rules than its parent. Reports include the block of the stored
checkpoint, whose calendar time bounds its child's. The reset block repeats its parent's calendar time.

**Rejected.** Requiring the current rules: a reset just after an upgrade would drop blocks that may have committed.

**Cost.** One more block per report.

**Test.** `execute_no_expired_request_that_a_reset_report_appends`.
