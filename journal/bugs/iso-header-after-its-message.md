# A copy was paid if its header followed it and another message came next

**Found by** an independent model tester, as a suspicion from reading.

**Showed as.** With `<E>message, AppHdr COPY</E><E>message</E>`, `submit` paid the copy and refused the other message. A header under another name did the same.

**Cause.** A header waited for the next message across any end tag. Only a header at the end of the document was seen as misplaced.

**Fix.** The reader compares the innermost element that a header shares with the previous message with the one that it shares with the next. If the former is deeper, every payment is refused.
So it is if they are the same, the previous message has no header, and the header would refuse or delay a payment.

**Second fix.** An independent model tester of that fix found two faults. A header of the whole file counted as the previous message's own, so the copy was paid again. Now only a header that directly
precedes that message in the same element counts. And a past `BizPrcgDt` between two messages refused every payment; it now applies to all of them as a start time. The test failed for each without its fix.
That fix kept indexes into a list that then shrank, so the envelope `header, message, message, header, message` aborted the gateway, as another model tester showed. It now keeps the headers themselves.

**Rejected.** Applying the header to the previous message guesses at an order that head.001 does not have. Refusing the whole document would hide payments that an earlier release settled.

**Cost.** A bare message that is directly followed by a copy with its header is refused too. Wrapping the two, or sending them apart, settles it.

**Test.** `settle_no_message_that_may_own_the_header_after_it`.
