# A converted id under a new date

This amends [the CSV contract](csv-contract.md), which took a row for a new payment once its id and its date had both changed.

## Problem

An export that converts ids usually writes a new date too. Without the time, a row's content is two accounts and an amount, which honest payments share all the time.

## Options

`withhold_few_recurring_payments` generates a week of 1,000 rows a day to 50 accounts, half of them with one of 20 round amounts. The table has the honest rows of the last day that each rule withholds.
One withheld row refuses its file until `--new-payments` is passed.

| Ids | Accounts and amount | Except ids of one digit mask | **Only if an id is convertible, with equal digits** |
|---|---|---|---|
| `invoice-17` | 490 | 188 | 0 |
| Random hexadecimal | 482 | 482 | 0 |
| `000017` | 490 | 0 | 0 |
| `2027-0017` | 490 | not measured | 0 |
| `Müller-17`, `acme-18` | 490 | 466 | 0 |
| `śro-17`, `czw-17` | 490 | 490 | 0 |
| `2027/17`, whose mask grows | 490 | not measured | 188 |

Each row now stores the form of its id: plain, convertible with the hash of its digits, or unstable, as a possible date is. That is 4 bytes, and needs no table of spellings.

| Where to find the earlier rows | Verdict |
|---|---|
| Read seven days of writes for every file | Every bank with text ids pays for it, and a replica that discards history refuses them all |
| A marker for each row's content | Doubles the writes. A marker outlives seven days in a quiet ledger, so it needs a period in its id and several look-ups per row. Not built |
| **One marker per week for a bank that has paid convertible ids, and then the read** | Chosen. Plain ids cost four look-ups per file |

## Earlier releases

- 19bb28b left a marker for each simpler spelling. One look-up of the new id finds it, for CSV and ISO 20022, on networks whose genesis precedes rules 5.
- It stored nothing for ids such as `2027-01`. About 100,000 hashes recover those.
- 0.4 stored only the digit mask, so its rows count as unstable: the middle column applies to them for a week after the upgrade. It left no marker for the week, so a file with plain ids searches only the ledger's newest 16.8 million records for them.
- An ISO 20022 payment with a text id was compared with the transfers of releases before 0.4 on every network. After a file of a million rows, that read made one pacs.009 take 3.2 s.
  Those releases cannot connect to a network that was founded with rules 5, so it now skips the comparison and its look-ups. An upgraded network still reads.

## Corrections after independent tests

The table above gave each bank one scheme with a unique serial number. Real ids share a period (`Miete-2027-01-Müller`), and every bank has rows of 0.4 in its first week, so 9 of 9 everyday files were refused.

| Problem | Change | Rejected |
|---|---|---|
| Equal digits, other names | A row also stores the set of its id's ASCII letters (4 bytes). One set must contain the other | A hash of the letters: a transliteration adds some |
| `2027/99` was a date | Two numbers above 12 are none. The last line of the table is now 0 | |
| Rows of 0.4 matched every id | Not those of the same series, nor those with another ASCII reference. The originals of a number are tried by their hashes | Ignoring these rows, which pays a converted one twice. Without references, 482 of 1,000 rows with random ids are still withheld in that week |
| Pruned history refused every text id | Zero-padded ids have a marker for each width, and the id index finds the original. Other convertible ids still refuse | Searching only the retained records, which pays twice |
| An upgraded network read its week forever | A search that finds no row of an earlier release leaves a marker, in steps of 65,536 records | Ending a week after rules 5: `submit` 0.4 still works then |

A file with text ids now takes 80 look-ups, and up to 256 more on an upgraded network.

## What remains

Two ASCII ids with letters are compared only under the same time, unless one has the shape of `2-Sep` or `Jan-27`. So `INV-1` for `inv_1` is paid again under a new date, as it was by 19bb28b. Comparing them would make every file read its week.
So are two ids of one mask, such as a day and a month in the other order. The read of a week was not measured at a busy bank.

## Which of these break a promise

An id is exact text. The promise covers a file that is unchanged or has another date, and the conversions that rule 5 of the manual names. Release 0.4 called any row with another id and date a new payment.

| Case | Broken | Why it stays |
|---|---|---|
| `inv_1` to `INV-1`, `OCT1` to `1-Okt`, an integer that is rounded up, a return as ISO 20022, a row from before format 3, a rewritten reference | No | Each would be one more guess at what a program did |
| A row of 0.4 that is over 16.8 million records old | Yes | [Fixed](../bugs/old-rows-of-release-0-4-not-searched.md), unless its record is pruned |
| Honest rows that equal one of 0.4 are refused for a week | Compatibility; the changelog has the step | 0.4 stored two hashes of an id, so `Kraków-1` and `rent-alice-01` look alike, and `Krakow-1` must be refused after the first. With money, ambiguous means refused |
| An unrelated id is refused on a pruned history | Compatibility | [Fixed](../bugs/pruned-history-refuses-unrelated-plain-id.md) for plain ids |
| `acme-27` is refused after `2027/1` | Compatibility | It has the shape of `janv-27`. Only a list of months separates them, and a missing month would pay twice |

No mechanism without a list was found that refuses fewer honest files. None can be exact: a re-export and the next payment give the ledger the same input, two accounts, an amount, a new id and a new date.
Only the last of these options was built; the counts are from the first table.

| Option | Why not |
|---|---|
| Accounts and amount alone | Finds every conversion, and refuses 482 to 490 of 1,000 honest rows for good |
| Equal digits for all ids | Refuses `order-17` after `invoice-17`, and the 490 rows of a scheme such as `mon-17`, `tue-17` |
| Refuse only if all rows of the file, or its first rows in order, match paid ones | Pays twice when a partly paid file is sorted and exported again, which is when files are resent. It still refuses one row, or an unchanged payroll |
| A marker per row for its id without case and punctuation | Finds `INV-1`, but is another entry in the list, and doubles the records of every text id. Such markers made a file 19 to 64% slower |
| **Such a marker only for convertible ids** | Finds nothing more, and refuses less on a pruned history |

## Rows of 0.4 whose series a file continues

0.4 stored the hash of an id's digit mask. If a new plain id with a letter has that mask, the paid id is plain too, and is compared like one of this release. That is no guess, and needs no list.
A file that continues ASCII series such as `rent-01` and `salary-01` then passes (`pass_a_file_that_continues_several_series_of_release_0_4`). With two of four names outside ASCII, the withheld rows fell only from 462 to 430, and with random ids not at all.

The rest cannot be fixed. For a mask that no new id has, the ledger holds only hashes of unknown text, and `sälary-77`, which `salary-77` must not follow, gives such hashes as `rent-01` does.
Trying every spelling of the new id would be a list whose missing entry pays twice.

## Time

Seconds for `submit` on four replicas with round trips of 20 ms, three alternating runs each on a loaded machine.

| File | 0.4 | Markers by the week, renewed | By the hour |
|---|---|---|---|
| 100 plain ids | 0.43, 0.43, 0.44 | 0.49, 0.47, 0.47 | 0.53, 0.52, 0.53 |
| 100 convertible ids | 0.44, 0.46, 0.45 | 0.94, 0.95, 0.95 | 0.67, 0.66, 0.66 |
| 20,000 convertible ids | 0.79, 0.79, 0.80 | 1.86, 1.88, 1.92 | 1.13, 1.14, 1.14 |
