# Opening an HSM key ignored `--timeout`, and a hung login blocked later ones

**Found by** an independent model tester; the second by reading.

**Symptom.** With `--timeout 2` a command failed only after 10 s, and no timeout could admit a slower login. After one `C_Login` that never returned, a gateway did not sign again.

**Cause.** The timeout was a constant. The lock that keeps a PIN from being presented twice was held during the call.

**Fix.** A bank's command passes its timeout. The gateway and the SDK take the longer of theirs and 10 s, so that a service with short calls still starts.
Logins in progress are a list under a short lock. Another waits 10 s for one, and then logs in unless the token reports a wrong PIN.

**Cost.** A wrong PIN can be presented twice if its rejection takes over 10 s. After two logins that never return, the process must be restarted, because a third could lock the token; the log says so.

**Tests.** `check_errors` and `check_login_after_one_that_never_returns` of `.ci/hsm-checks`, with a module that forwards to SoftHSM.
