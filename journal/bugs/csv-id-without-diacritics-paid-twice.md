# A paid id was paid again without its diacritics

**Found by** an independent model tester of the file formats.

**Symptom.** A file with `Łódź-1` was paid, and paid again after another program had saved the id as `Lodz-1`.

**Cause.** An id is the hash of its text, and the second text shows no trace of the first.

**Fix.** Before a row is sent, it leaves a marker for each simplification of its id, derived from that spelling, its accounts and its amount. Each row with a text id
looks one marker up, and a row with diacritics also looks up its simplifications as ids. A match refuses the file unless the row's own id is used.
While the id index has a gap, no marker can be excluded, so only known ids are sent.

**Rejected.** Hashing the simplified text would change released ids, and merge `Å-3` with `A-3`. Looking up every original of an ASCII id takes a number of reads that is exponential in its length.
Markers without terms would refuse a series `A-n` after a series `Å-n`. A first version knew only base letters, and missed `Mueller-1`, `Счет-1`, and the `odz-1` of a decomposition whose other characters are dropped.

**Failed.** The look-ups were first sent in order, with a marker of the present date after each request. With 50 KB of retention that marker expired during the file, and the
remaining rows were `too_old` in `keep_row_order_in_concurrent_submissions_with_damaged_index`. Look-ups now go in unordered requests.

**Cost.** One more read for each text id, and up to five markers and five further reads for an id with diacritics. With ordered look-ups, 200,000 ASCII ids took 2.4 s instead of 1.3 s, and 10,000 ids
`Müller-N` 5.7 s instead of 3.6 s. These are single runs of the dev profile against the earlier release build on a loaded machine, so they overstate the cost.

**Open.** Earlier releases left no markers (`pay_no_id_again_whose_diacritics_left_no_marker`). No general fix is possible: the ledger has only a hash, and a conversion may have dropped
any letters anywhere, so the originals cannot be listed. Refusing equal terms under any other id would refuse every recurring payment. ISO 20022 messages [leave markers](iso-id-without-diacritics-paid-twice.md).
By reading, two spellings that are submitted at the same moment can both pass the look-up.

**Tests.** `pay_no_id_again_that_was_saved_without_its_diacritics`, `distinguish_payments_whose_ids_differ_in_diacritics`, `pay_no_expired_id_again_without_its_diacritics`.

**A suspicion without a bug (by reading).** The checks take a look-up's `too_old` for no match. That answer has three causes, and none pays twice within the seven days of the id index:

- The date is at or below the horizon. The look-up has its row's date and the horizon only rises, so the row is `too_old` too, unless its own id is known.
- The id has a tombstone but no entry in the index. Then its first use is older than the index's period.
- Only a retired index has the id. Then a view reset has dropped the payment, or it is over seven days old, or the replicas discard their archives. Any other gap is `index_behind`, which sends no new id.
