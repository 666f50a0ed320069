# An accepted payment had one `ClrSysRef` in its pacs.002 and another in the statements

**Found by** an independent model testing release 0.4: the pacs.002 had 2, both statements had 3, and a pacs.028 with 3 was `PDNG`.

**Cause.** An entry had the sequence of the record that moved the money. For an offer that is the acceptance, and for a queued transfer whichever write preceded its settlement.

**Fix.** An entry of camt.052, camt.053 and camt.054 has the sequence of the payer's write. If the replicas no longer have that record, the entry keeps the sequence of its own.
A message that repeats a value from a statement of 0.4 still names the payment.

**Test.** `give_a_queued_transfer_the_clearing_reference_of_its_write`.
