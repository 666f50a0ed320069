# A second recall or refusal was `RCVD`, but the other bank never got it

**Found by** an independent model testing release 0.4: a recall for fraud followed one for a technical fault, and both had proprietary reasons.

**Cause.** The write's id derived only from the payment, the kind and `Rsn/Cd`, and the report hid that it was a repeat.

**Fix.** The id also hashes `CxlId` or `CxlStsId`, else `Assgnmt/Id`, and the transaction's content, because a sender may reuse an id. A true repeat is marked `duplicate:`.

**Test.** `take_only_the_same_return_or_recall_for_a_repeat`.

**Cost.** A recall that 0.4 has sent is delivered once more if it is resent.
