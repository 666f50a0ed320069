# A gateway's `--timeout` shortened its login to the HSM

**Found by** an independent model that tested [the timeout for opening a key](hsm-open-ignores-timeout.md).

**How it showed.** `gateway --timeout 2` exited at each start if the login took 4 s.

**Cause.** The gateway connected like a command, which had just begun to apply its timeout to the login.

**Fix.** It connects through the SDK, which allows at least 10 s.

**Test.** `check_errors` of `.ci/hsm-checks`.
