# A command never ended if the HSM hung

**Found by** an independent model testing release 0.4.

**How it showed.** `transfer --timeout 2` still ran after 60 s. By reading, one `C_Sign` that never returned also blocked every later signature.

**Cause.** The module was initialized, and the key opened or generated, on the caller's thread, under a lock of the whole process. One thread made all signatures.

**Fix.** Every PKCS#11 call runs on a thread for which the caller waits a limited time: 10 s to open or generate a key, 5 s for a signature. A new thread with a new session replaces a hung one, 5 s later for each thread that still hangs. Each signature costs two more thread switches.

**Test.** `stop_waiting_for_a_hung_call`, `replace_a_device_whose_call_never_returns`, and `check_errors` in `.ci/hsm-checks`.
