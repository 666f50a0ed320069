# After a lossy view reset the inbox delivered other payments under used message ids

**Found by** an independent test on real processes.

**How it showed.** A bank resumed at `resume_cursor`. 18 of 20 new payments arrived under the `MsgId` of a dropped one, so a receiver would discard them as duplicates,
and `inbox --output-directory` replaced the files that the bank needs to undo the dropped events.

**Cause.** Message ids and file names had the record index, which a lossy reset reuses. So had `NtryRef` and `AcctSvcrRef` of camt.052, camt.053 and camt.054, by which accounting systems detect duplicates.

**Fix.** All of them have the *record id*: the cursor before the record, which equals its index up to the first reset and has the reset's label afterwards. Inbox messages state it as `record_id`.
An `OrgnlMsgId` was at first compared by its record index, which [confirmed other payments](dropped-message-id-confirms-other-payment.md).

**Checked and unchanged.** `Stmt/Id` hashes the range and the balances. Feed events have cursors; the gateway's page now says to deduplicate by those. `record_index` in JSON and CSV remains the index, which receipts need.
`ClrSysRef` is the payer's sequence number, which is documented as reused.

**Cost.** In a network that has had a reset, even a lossless one, the ids of later records differ from those of release 0.4, and a camt.053 export takes one more query.

**Test.** `reuse_no_message_id_or_entry_reference_of_a_dropped_record`.
