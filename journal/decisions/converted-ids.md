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

## What remains

Two ASCII ids with letters are compared only under the same time, unless one has the shape of `2-Sep` or `Jan-27`. So `INV-1` for `inv_1` is paid again under a new date, as it was by 19bb28b. Comparing them would make every file read its week.
So are two ids of one mask, such as a day and a month in the other order. The read of a week was not measured at a busy bank.
