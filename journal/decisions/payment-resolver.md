# One resolver for every message that names a payment

**Problem.** Models testing 0.4 found nine ways in which a message acted on, or reported, another payment. There were four comparisons: the payer's pacs.028, the receiver's,
a recall, and the credited bank's actions. The last two compared only the amount.

**Design.** The identifiers give the ids to look up. One function compares all that the message states with each payment found, and each element is *confirmed*, *unverifiable* or *contradicted*.
A status needs all confirmed, and an action none contradicted. The result is one payment, none, or ambiguous. The payer also knows the unpaid *rivals* under the id, from its markers.

| Question | Options | Choice |
|---|---|---|
| How is a party compared? | By its fingerprint alone, as the pacs.028 did. That costs no query, but a return with only the debtor's name, or with a `Ccy` added to the account, would be refused, and 0.4 executed both | The fingerprint first. If it differs, the details are read and compared value by value, without letter case and white space. Without details, a differing fingerprint contradicts. With [unreadable ones](../bugs/unreadable-details-contradict-true-party.md), it does so only under a text id |
| What excludes a rival? | Any element that the rival lacks: wrong, because a partial copy differs from both payments' fingerprints | Only a whole copy of the settled payment's element, an amount or a message |
| What does a conflict marker hold? | Nothing, as in 0.4: one rejected payment then blocks every recall of the settled one. A refusal slot: 0.4 gateways would confirm a request for a rival that was resent in another message | The same marker ids, with the rival's fingerprints and its status. A second rival under one marker id leaves an overflow marker, which fits everything |
| Is `NOTPROVIDED` absent? | Always: then a return of `TxId` 1 with `NOTPROVIDED` hits another agent's `TxId` 1 with `E-1` | Absent, except as the `EndToEndId` beside a text id |
| A shared `TxId`, alone, from the credited bank | Ambiguous. That bank sees no marker, so each return would search up to seven days of its feed, and an answer that repeats the inbox could be refused | It names the payment that the inbox has delivered under it. The others were delivered under their ledger ids |
| Two received payments fit, in one state | That state | `PDNG AM05`, because `ClrSysRef` would be that of only one |

**A wrong guess.** The first conflict marker had no date. The property test found at seed 39 that a request for a settled payment of 12 days ago was then `RJCT`, because a rejected one had its other values.

**Costs,** counted from the code and not timed. A chunk of up to 512 actions of the credited bank reads its payments' records, in one query for neighbouring ones. A bank has 5,000 short queries a second under rules 5, and 200 before.
An element that is no whole copy takes two more. A recall takes no query, but two more round trips. A pacs.028 looks up seven markers instead of six.
