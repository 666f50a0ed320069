# The gateway's unit repeated a rejected PIN

**Found by** an independent model testing release 0.4.

**How it showed.** With a wrong PIN file, the token counted 10 rejected logins in 20 s.

**Cause.** Only the process remembered the rejection, and it exited with the code of any failure.

**Fix.** The exit code is 4, which the unit lists in `RestartPreventExitStatus`. For commands and other supervisors, nothing logs in while the token reports `CKF_USER_PIN_FINAL_TRY`. SoftHSM never sets that flag, so that refusal is untested.

**Test.** `check_errors` in `.ci/hsm-checks`.
