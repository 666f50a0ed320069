# A recall or a return of 0.4 was no repeat for the new gateway

**Found by** an independent model testing this version's fixes.

**How it showed.** An unchanged camt.056 was delivered twice, and an unchanged pacs.004 was `ARDT`.

**Cause.** The id of a notice now hashes its message, and a return of 0.4 was compared by the bytes of its details, which have gained the message's blocks.

**Fix.** On an upgraded network, the notice under the id of 0.4 and the first return are compared by their decoded details. That costs one look-up for each notice. A notice is still delivered twice if 0.4 sends the second copy, or if the details are unreadable.

**Test.** `repeat_no_recall_or_return_of_release_0_4`; `deliver_a_recall_once_if_release_0_4_resends_it` is expected to fail.
