# A locked index directory made a call exceed its timeout

- **Found by** an independent model tester of the SDK.
- **Symptom:** While another process held the lock of the index's directory, a call with a timeout of 10 s ended after 20 s.
- **Cause:** The store held the mutex of its current database while it waited for that lock. Async threads take the mutex too, so their timeouts could not fire.
- **Fix:** A second mutex serializes opening and removing the database. The first is not held during that wait.
- **Test:** `read_the_verification_without_waiting_for_a_locked_directory`.
- **Open:** A search of up to 16 ids reopens an index that was closed for the limit on open files on the calling thread, and can still wait there. This was found by reading, and has no test.
