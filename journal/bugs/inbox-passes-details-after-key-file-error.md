# The inbox passed a payment's details after an I/O error on a key file

**Found by** an independent model tester, by reading.

**Symptom.** While the file of a rotated encryption key was unreadable, `inbox` exited with 0, and delivered the pacs.008 with `NOTPROVIDED` parties and the cursor after it. So did the feed and statements.
The comparison of a message with its payment took the same error as final, and so ignored a differing party beside a UETR.

**Cause.** Every error of decryption counted as a property of the details, because a faulty sender must not stop a feed.

**Fix.** Decryption reports that error as a transient error of the query, which every reader already repeats or reports. The log names the file. A look-up of one payment still returns its state.
An error while listing the directory is no longer skipped, and a `$STATE_DIRECTORY` that does not exist is empty.

**Cost.** While a key file is unreadable, any details that the other keys do not open stop the feed, also a faulty sender's. A file that is absent still gives an error per record: that cannot be told from wrong encryption.

**Test.** `advance_no_cursor_while_an_encryption_key_file_is_unreadable`.
