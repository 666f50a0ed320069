# The look-up of a forgotten UUIDv7 was `not_found`

**Found by** an independent model testing release 0.4.

**How it showed.** A transfer was dated 0.7 s before the time in its id. After the id window, a look-up without `created_at` answered `not_found`.

**Cause.** The gateway, `lookup`, `receipt get` and the check of a `RequireWrite` took the time in the id for the write's date, which was above the bank's horizon.

**Fix.** All use `Client::build_lookup`. It trusts that time only within the newer half of the id window, where the replicas would still know the id under any date.

**Test.** `deny_no_forgotten_uuid7_that_was_dated_before_its_own_time`.
