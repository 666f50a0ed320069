# A resent pacs.008 arrives under the `MsgId` of the dropped message

**Found by** an independent test on real processes.

**How it showed.** After a lossy view reset the payer resent five documents of one transaction. Each arrived under its own `MsgId` again, although the changelog said that no message has the id of a dropped one.

**Decision.** The sentence was wrong, not the inbox. The id is the sender's, and names the same message with the same payment; the [earlier bug](inbox-repeats-message-id-after-reset.md) gave one id to different payments.
A receiver that has not undone the dropped message is right to discard the repeat. One that has undone it must forget its identifiers in any case, because `UETR` and `TxId` repeat too and must give the payment's id.

**Rejected.** Replacing every `MsgId` after a reset. It would not get the payment past a check of `UETR` or `TxId`, and every later payment of the network would lose its sender's id.

**Change.** The changelog and the page on view resets say which ids are never reused, and what a receiver must forget. No code has changed, so there is no test.
