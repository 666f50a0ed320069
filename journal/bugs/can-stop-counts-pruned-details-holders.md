# `can-stop` counted replicas that had pruned a segment as holders of its details

Found by an independent model testing release 0.4.

**How it showed.** It said yes to the only holder while another replica was refilling the details.

**Cause.** A second count of holders took every replica that did not list the details as unverified.

**Fix.** [One verdict](../decisions/segment-verdicts.md) and one count: a holder has verified the segment and its details.

**Tests.** `count_no_holder_of_details_that_has_pruned_their_segment`.
