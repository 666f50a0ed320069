# One bank's account 0 made all other gateways unready

**Found by** an independent model testing release 0.4.

**How it showed.** After a bank opened account 0, `/ready` was 503 on every other bank's gateway for good.

**Cause.** The probe read account 0, which was then `unauthorized`.

**Fix.** It sends `CheckTime(0)`, which no member can affect and which records nothing.

**Test.** `stay_ready_after_another_bank_opens_account_0`.
