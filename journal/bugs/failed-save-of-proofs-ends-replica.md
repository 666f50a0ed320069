# A brief shortage of descriptors at an epoch change ended a replica

**Found by** an independent review of the code.

**How it showed.** With a descriptor limit that alternated with zero every 2 ms, a replica exited at the fourth epoch change. With the fix it logged the same error, and stayed ready.

**Cause.** The copy of the proofs beside the keys is written outside the file system that waits out such a shortage. Every replica writes it at the same moment.

**Fix.** The replica repeats that write for the same 60 s. It does so after any error, because the library that creates the temporary file drops the error number, and each attempt writes a new file.

**Cost.** A lasting error, which is logged at once, ends the process after 60 s.

**Test.** `keep_running_while_the_proofs_briefly_cannot_be_saved`.
