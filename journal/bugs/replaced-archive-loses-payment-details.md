# An archive that was replaced under a running replica got no payment details

Found by an independent model testing release 0.4.

**How it showed.** The segments were refilled and the details were not. `archive status` succeeded, so each old disk was erased, and after the last the details were gone.

**Cause.** The archive forgot its verdicts on segments, but the details stage had an inventory of its own, which only a load filled.

**Fix.** [One verdict](../decisions/segment-verdicts.md): details lose their verdict with their segment, and each listing compares the lengths of their files too.

**Cost.** Up to two more files are opened per archived segment and listing.

**Tests.** `refill_the_details_that_leave_a_running_replica`.
