# The spelling look-ups stalled a document on a slow link

**Found by** an independent model tester of the clients' fixes.

**Showed as.** 40,000 payments with a `TxId` at 500 kbit/s paid nothing in 60 to 86 s. With 80,000 at 4 Mbit/s, the first missed a deadline of 14 s, or all ended `PDNG`.
It is a regression of [the markers for ISO 20022](iso-id-without-diacritics-paid-twice.md); CSV text ids stalled before.

**Cause.** The look-ups ran as eight concurrent calls, each with its own request window, so retries queued behind abandoned requests. All preceded the first payment.

**Fix.** The concurrency is removed: look-ups use the ordered call of the payments. An ISO 20022 document is checked and sent in parts. The first has 2,048 text ids and each doubles the total,
so a later payment waits for the look-ups of at most twice the ids before it. An unanswered or throttled part ends the document.

**Cost.** One request of about 4,090 look-ups per round trip instead of 16,320, also for the look-ups of other encodings, and one drained pipeline per part.
In single runs of the dev profile on busy cores, 80,000 `TxId`s at 4 Mbit/s paid first after 4 s and all in 104 s (38 s without look-ups). 40,000 numeric CSV ids at 1 Mbit/s
paid first after 67 s (42 s with concurrent look-ups, 7 s with none). 40,000 CSV text ids at 500 kbit/s completed in 281 s. Fast links were not measured.
A CSV file is refused as a whole, so all its look-ups still come first; it has no deadlines. The look-ups of other encodings of non-ASCII ids still precede a document.

**Tests.** `look_up_the_spellings_of_a_file_in_one_request_window`, `send_the_first_payments_before_looking_up_the_spellings_of_the_last`.
