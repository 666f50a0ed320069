# A status in unknown words was paid, and harmless text was refused

**Found by** independent model testers of the file formats, after each of three earlier fixes.

**Symptom.** Rows with `Stage` = `Awaiting signature` or a future date under `Grace period` were paid. `Cancelled flight refund` as a description refused the file.

**Cause.** The reader ignored a column unless a list knew its name or value. Each longer list refused more descriptions, and each exemption paid more stopped rows.

**Fix.** An allow list of names decides. Under a descriptive name the value is free text, and under any other only a code or an address passes. The column
profiles and their exemptions are gone. A gap in the list now costs a refusal that tells the user to name the column `note`.
Free text is refused only if a whole clause is a term, since `DO NOT PAY` under `Note` must not be paid. A label in a title is judged like a column name.

**Measured** on model-written sets. The first was written before the code and is the test. The others were written afterwards; these are their
results when first run, before their gaps were closed, so they estimate unseen input.

| Wrong results | Harmful columns paid | Harmless columns refused | Harmful titles paid | Harmless titles refused |
|---|---|---|---|---|
| Second set, before the fix | 48 of 104 | 11 of 123 | 17 of 25 | 0 of 46 |
| Second set, first version | 7 | 38 | 10 | 7 |
| Third set, before the fix | 25 of 59 | 4 of 101 | 5 of 15 | 0 of 30 |
| Third set, second version | 4 | 23 | 3 | 6 |

**Failed.** An allow list for whole titles refused a fifth of the plain ones, since they name any company or subject. It now applies only to phrases.
Accepting any past date under a name with `date` paid rows with a `Return date`.

**Cost.** A harmless column with an uncommon name must be renamed. A dry run of 200,000 rows with three other columns took 3.5 s of CPU instead of 1.6 s (one run, dev profile).

**Open.** A title that reads like a name may be a status (`refuse_capitalized_title_that_is_a_status_in_unknown_words`), and so may free text.

**No fix is possible** in the reader while ordinary titles and notes must pass. `Wartet auf Unterschrift` is a status and `Frankfurt am Main` is a place; they have the same shape, and the rest of the file can be
identical. Only the meaning of the words separates them, in any language or office jargon. A list of statuses pays each omission, and a list of harmless words refuses each new name.

**Tests.** `refuse_other_columns_of_exports`, `accept_descriptive_columns_of_exports`, `refuse_titles_in_unknown_words`, `accept_plain_titles_of_exports`.
