# Resolving an id without its date answered `rejected` for a paid transfer

**Found by** an independent model that tested the new `POST /v1/transfers/{id}/resolve`.

**How it showed.** A transfer had a UUIDv7 and an earlier `created_at`, and its id had left the id index. A resolve without `created_at` recorded the id as `cancelled`, and the documented new payment paid twice.

**Cause.** The cancellation took its date from the id, which was above the bank's horizon. Look-ups already distrust that date unless the id is recent.

**Fix.** Without `created_at`, the gateway first looks the id up, and stops at `too_old`. That costs one round trip.

**Test.** `deny_no_forgotten_uuid7_that_was_dated_before_its_own_time`, which got 200 without the fix.
