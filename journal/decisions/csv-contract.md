# A closed contract for CSV files

This replaces the word lists and spelling tables of [CSV input](csv-input.md).

## Problem

The reader tried to understand titles and notes, and to undo whatever a program had done to an id. Each fix added words, and a missing word was a payment.
At 19bb28b it paid under the title `Wartet auf Unterschrift`, paid `33,1415` as 33.00 and `Invoices 1001,1002,1234` as 1002.00, and paid both `007` and `7`.
It refused `Do not copy or circulate` and the Greek id `ΤΙΜ-1001`. Equal bytes have two meanings, so no list could converge.

## Options for other text

| Option | Result |
|---|---|
| More words | Five known issues about titles and notes were still open |
| A plain title (one cell, no colon or currency sign) and columns named like notes pay unattended | A prototype paid 53 of 85 harmful titles and 10 of 78 harmful columns |
| **Show all text at a terminal, and otherwise refuse until it is named** | Pays none unseen. Every script with such files needs a setting once |

The prototype's design showed the first 20 distinct notes. That hides `do not pay` in row 1,000, so the question shows up to 200 per column, and is not asked above that.

## Options for rewritten ids

| Option | Result |
|---|---|
| Look up every spelling | Paid 17 of 84 conversions twice. A row with a non-ASCII id took at least 25 times as long |
| Compare accounts and amount | Refuses every recurring payment |
| **Compare accounts, amount and time, except between ids of one digit pattern** | The prototype paid none of the 84 twice |
| Treat every run of digits alike, so that `invoice-9` and `invoice-10` have one pattern | Not built: `1-Mar` and `01-Mar` would too |
| Store the patterns in markers, 24 to each, and leave the transfers unchanged | Not built: among a million 32-bit fingerprints, one copied row in 4,000 would pass |

The pattern is a fingerprint of the transfer. That adds 14 bytes to its record, and takes it off the executor's fast path.

## Wrong guesses

- "A paid transfer whose id is in the file needs no comparison." The seeded conversion test refuted it at seed 507: rounding gave a long numeric id to another row of the copy.
  The row with that id must also have the transfer's accounts and amount.
- "One marker per file, keyed by its content, excludes concurrent copies at no cost." It also refuses a rejected row that is retried under a new id, an appended equal row, and equal
  files that are seconds apart. The lock is now keyed by all rows and by the new ones, has a slot for each time, and is released if every new row is rejected.
- "Any join of fields that changes the id is a second reading." That refuses every file in which `reference` follows `id`, as in alphabetical order. An id that is cut at its own
  separator pays the right amount between the right accounts, so that join alone does not count.
- "A short row with a line break is complete." Without its credit account, `1,100,1001` pays 1001 to account 100, which 19bb28b refused. A short row may not end in a bare integer.
- "An id without a digit from 1 to 9 is a placeholder." `row-0` is the first of many exports. Only an id without any digit, or with only zeros, is.
- "A currency column after the amount rules out a shift." Under `reference,amount,currency,code`, `Rent,100,EUR,4711` is also the amount 4711 without a currency. It is refused, and the message advises moving the text.
- "The content check makes every check of Unicode forms unnecessary." A file saved with separate accents listed other ids without a warning. An id must be in normalization form C.

## Cost

`submit` against four replicas on one host of 32 cores, whose load average was 74 to 140 from other work. Three alternating runs each, so only the CPU times are comparable.
"Before" and "after" are development builds around this change; 19bb28b is a release build.

| File | 19bb28b | Before | After |
|---|---|---|---|
| 10 rows, UUIDs | 0.07 to 0.18 s | 0.07 to 0.18 s | 0.08 to 0.14 s |
| 10 rows, text ids | 0.07 to 0.20 s | 0.08 to 0.15 s | 0.15 to 0.20 s |
| A million rows, UUIDs | 5.0 to 7.8 s, CPU 4.8 to 5.6 s, 392 MB | 8.7 to 12.3 s, CPU 8.0 to 9.0 s, 395 MB | 4.4 to 6.6 s, CPU 3.7 to 4.8 s, 434 MB |
| A million rows, text ids | 6.7 to 10.4 s, CPU 5.4 to 5.9 s, 357 MB | 9.1 to 13.3 s, CPU 6.8 to 8.5 s, 365 MB | 8.2 to 11.5 s, CPU 5.8 to 6.7 s, 430 MB |

New text ids need seven round trips before the first payment. The read of a busy bank's history is not measured; at the 170,000 records/s of a feed, ten minutes of
17,500 writes/s and the five minutes of a request's lifetime would take about 90 s.
