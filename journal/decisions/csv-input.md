# What the CSV reader may skip

The released reader paid 12.00 for a row cut inside `1250.50`, ignored a `Ccy` column, merged three rows
between stray quotes, hashed `1001.0` as a new id and read `Ksh.500` as 0.50. Generated variants of clean
files had found none of this: they change the spelling of a file, and these inputs change its meaning.

## Truncation

| Option | Result |
|---|---|
| Require a final line break | Refuses what many editors and `"\n".join` write |
| Refuse short rows | Misses a cut in the last column, and refuses rows that omit an empty reference |
| Chosen: the last value of a short or unterminated row must show that it is complete | The test reads every prefix of 49 files (7 amount formats, each of 7 columns last) and gets no other payment |

Having all the currency's decimals is not enough: `1.25` is also the start of `1.250,55`. The reader appends
zeros and asks its own number parser whether the mark could separate thousands. Without a currency the check
is finished after the debit account is read, since `12.50` is incomplete in dinars. The cost is that an
unterminated `100` in the last column is refused: nothing distinguishes it from a truncated `1000`. A first version
also refused `12,50` between semicolons and a final date, which are ordinary exports; `created_at` is no term. Still unnoticed are a lost trailing sign or
code, and `1.250.000` cut to `1.25` in a comma-separated file; catching them would refuse `12.50` too.

## Columns

Refusing every unknown column would refuse most real exports, and the manual had promised to ignore them.
The reader has lists of terms instead, matched on word boundaries so that `Designation` is no `sign`. Lists
are never complete, so a currency is also recognized by its value. Empty columns pass. A value date is
refused even if it has passed, because the reader has no calendar. A currency in a title is checked against
the debit account and not used as the default: a false match would end in `currency_mismatch`, which is final
and uses up the ids.

## Quotes

Strict RFC 4180 parsing catches `"Big deal` … `"Rent"`, but `"Big deal` … `Pipe 5"` is valid CSV. Refusing
all line breaks in values would refuse addresses. A value is refused if it has a line break, the separators
of a row and two numbers, which covers both cases with one check. That alone refused lists of invoices, so one of
the record's later lines must also have the fields of a row.

## Ids

Normalizing `1001.0` to `1001` would pay again every row that was paid as `1001.0`, so such ids are refused.
Requiring NFKC would refuse `Nº 7`, half-width katakana and Thai; the check requires NFC and refuses only
characters that NFKC maps to ASCII. An id made wholly of Cyrillic letters that look Latin passes, since it
is ordinary where that script is.

## Exponents

Pinning `iso_currency` would hold only until someone needs a new code. The 170 exponents of its version
0.7.1 are now a table in `protocol`, and a test holds a digest computed with the released code. The library
still supplies symbols, which decide only whether a label is accepted.

## Cost

Validating a million rows took 1.37 to 2.00 s of CPU before these checks and 1.57 to 2.31 s with them (medians
1.78 and 2.06; dev profile, seven alternating runs, load average about 50 on 32 cores). Scanning a record for
line breaks once, and not each field, made no measurable difference at that noise.

## A second pass

Of about 100 further column names that bear on money, 60 were ignored, 16 of them dates such as `Posting date` or `Zahlungsdatum`. Adding those names
would refuse ordinary exports, in which such a date is past. So a date is now also recognized by its value, and refused only if it lies in the
future. Flags and amounts have no such value, and their lists stay incomplete.

Two typed files were misread. `1,250.50` without quotes, in a row that omits its reference, paid 1.00. A row that was disabled with `#` was paid under a new id.
`12,50` in such a row still pays 12.00, because refusing it would refuse every small whole amount with a two-digit reference.
