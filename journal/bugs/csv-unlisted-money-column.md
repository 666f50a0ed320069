# A row marked `Withdrawn` was paid, and so was a look-alike id

**Found by** the author's input trials, and confirmed by an independent model tester.

**Symptom.** A column outside the word lists was ignored whatever it held. The Cyrillic `РАС-1` was paid after the Latin `PAC-1`.

**Cause.** The lists named what to refuse, so every omission paid.

**Fix.** Values are judged by shape: flags, statuses, amounts and currencies. The new lists name the columns in which such a value
is harmless, so an omission refuses. `0`, `1` and single letters count only in a column that has nothing else. An id is refused if
all its non-ASCII letters have Latin prototypes in Unicode's table of confusables.

**Rejected.** Refusing every unknown column would refuse most exports. A whole number or an unknown word under an unknown name
looks like a cost centre or a department, and still passes.

**Cost.** Harmless flags and decimals under unknown names must be removed. The Cyrillic id `А-17` is refused.

**Test.** `refuse_flag_status_or_amount_under_any_name`, `refuse_id_that_is_a_date_or_looks_latin`.

**Speed.** Scanning the lists for each value made a dry run of 500,000 rows with three other columns take 33 s of CPU. With indexed
terms it takes 4.9 s, and 1.3 s without those columns (dev profile, one run each, loaded machine).
