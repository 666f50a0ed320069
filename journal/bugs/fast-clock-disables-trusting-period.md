# One command under a fast clock turned the trusting period off

Found by an independent model testing release 0.4. A confirmation dated a year ahead was never renewed.

**Cause.** Its age saturated at zero, and the latest time always won.

**Fix.** A confirmation more than a day ahead of the clock counts as none.

**Test.** `renew_a_confirmation_from_a_fast_clock_or_one_that_ages_while_connected`.
