# A locked index directory made a call exceed its timeout

- **Found by** an independent model tester of the SDK.
- **Symptom:** While another process held the lock of the index's directory, a call with a timeout of 10 s ended after 20 s.
- **Cause:** The store held the mutex of its current database while it waited for that lock. Async threads take the mutex too, so their timeouts could not fire.
- **Fix:** A second mutex serializes opening and removing the database. The first is not held during that wait.
- **Test:** `read_the_verification_without_waiting_for_a_locked_directory`.
- **Sibling, found by reading:** A search of up to 16 ids ran on the calling thread, and waited there for 20 s if it had to reopen an index that was closed for the limit on open files. A search that must open or replace files now runs on another thread, within the call's timeout. The test is `end_a_call_by_its_timeout_while_a_closed_index_is_locked`.
