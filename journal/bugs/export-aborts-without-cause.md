# A statement export broke off without a cause, and a 504 named the wrong timeout

**Found** as two leads of an earlier test, and confirmed on real processes.

**How it showed.** With an unreadable encryption key file, `statement.csv` and `statement.xml` closed the connection, while the JSON statement answered `missing_key_file`. With `--timeout 60`, a write got its 504 after about 20 s, with the text "within 60s".

**Cause.** The response started before the first page was read. The text had the configured timeout, although the call's bounded validity had ended it.

**Fix.** The first chunk is read before the response starts, so its error is a problem document. A later error can only abort the response, and is now logged. The text names at most the validity.

**Rejected.** Checking all key files first would refuse statements that need none of the unreadable ones.

**Tests.** `advance_no_cursor_while_an_encryption_key_file_is_unreadable` and `name_no_timeout_beyond_the_validity_of_a_call`.
