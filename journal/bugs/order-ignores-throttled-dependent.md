# A write overtook one that a failed requirement had deferred

**Found by** an independent model testing release 0.4.

**How it showed.** `RequireOrder, RequireWrite, A, B` gave `ok, not_found, throttled, ok`.

**Cause.** The dependents of a failed `RequireWrite` got their outcomes without counting as deferred.

**Fix.** Under rules 5 they count.

**Test.** `skip_a_write_behind_one_that_a_failed_requirement_has_deferred`, which fails without the switch.
