# An ISO 20022 payment was paid again without the diacritics of its id

**Found by** the author of the [same fix for CSV](csv-id-without-diacritics-paid-twice.md), who left it open.

**Showed as.** A pacs.008 with the `TxId` `Łódź-1` settled, and so did its conversion with `Lodz-1`.

**Cause.** Only CSV rows wrote and read the markers of spellings.

**Fix.** Both formats use one implementation and the same markers, for a `TxId` and for a `MsgId` with an `EndToEndId`. A new id with a match is `PDNG AM05`.
A refused payment leaves no such marker ([at first an early one did](iso-marker-blocks-refused-payment.md)), so that its correction can settle. While the id index is behind, payments with text ids are only looked up.

**Cost.** One more round trip for a document with a payment that has no UETR, and a look-up for each such payment. An id with diacritics adds markers and two round trips.
In three alternating runs of the dev profile on a loaded machine, the gateway's median for one payment was 10.1, 10.4 and 11.3 ms instead of 5.1, 6.1 and 6.7 ms.
20,000 payments took 0.58, 0.69 and 0.55 s instead of 0.44, 0.48 and 0.65 s.
`A-3` is refused after `Å-3` with equal banks and amount, even between other customers, because a conversion changes their names too.
While the index is behind, a conflict under a known text id is `PDNG` instead of `RJCT`, and a gateway may wait for the index twice.

**Tests.** `settle_no_payment_again_under_another_spelling_of_its_id` and `settle_no_expired_id_again_without_its_diacritics` fail without the fix.
`settle_distinct_payments_whose_ids_differ_in_diacritics` passes before and after.
