# An export passed a store that held dropped segments

- **Found by** an independent model tester of the operator's tools.
- **Symptom.** After a lossy view reset `archive export` succeeded, while 14 of the store's 19 objects were of the dropped history.
- **Cause.** An entry of `verified-objects` covered the object's metadata, but not the root against which it had been verified.
- **Fix.** The version of an object also covers the segment's certified root.
- **Cost.** A list from before this change matches no object, so the next export reads the store once.
- **Test.** `replace_verified_objects_that_a_view_reset_has_dropped`.
