# Founders that repeat `replica init` get a network that never commits

Found by an independent model testing the first fix of the voting records. Two of four founders deleted `replica.toml` and `data` before any start, and the message advised what they had already done.

**Cause.** The second `init` cannot tell that from a lost disk during an outage, so its record is lost. It cannot refuse either, because a view reset needs that set-up.

**Open.** The message and the runbook now name the remedy: assemble the genesis file again. No money is in the network yet.

**Test.** The expected failure `keep_the_record_of_a_founder_that_repeats_init_before_its_first_start`.
