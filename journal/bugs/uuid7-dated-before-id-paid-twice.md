# `Client` paid a UUIDv7 again whose first date was before its own time

**Found by** an independent model tester of the clients.

**How it showed.** Two UUIDv7s were paid with a `created_at` 2 s before the time in the id, and expired. One was resent dated now, the other
with the id's time. Both were paid again.

**Cause.** `Client` took `not_found` under the id's own time as proof that the id was unused, and did not check a write dated at that time at all. Both assume that
the first date was not earlier.

**Fix and test.** The check was removed in favour of [the id index](sdk-pays-redated-id-twice.md), which assumes nothing about an id.
`pay_no_expired_id_of_any_kind_under_any_date` has both cases.
