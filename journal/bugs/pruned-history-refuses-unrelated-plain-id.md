# One id with diacritics refused every text id on a pruned history

**Found by** an independent model checking a changed test.

**How it showed.** After `Łódź-1` was paid and its record deleted, the unrelated `rent-2` needed `--new-payments` for up to three weeks. Release 0.4 paid it.

**Cause.** The week's marker said only that some convertible id had been paid, and the records that said which were gone.

**Fix.** Each such row also writes a marker for its week, digits, accounts and amount, which the id index keeps. If the week cannot be read, a plain id looks those up.
A new convertible id is still refused, because its original may be a plain id, which has no marker.

**Cost.** Two records per such row. 100,000 of them took 1.97, 1.79 and 2.13 s, against 1.65, 1.38 and 1.30 s, in alternating runs of development builds at a load average of 130. Other ids write nothing more.

**Tests.** `pay_another_id_after_the_record_of_one_with_diacritics_is_deleted`; `pay_no_expired_id_again_without_its_diacritics` pays `rent-2` without an option again, as it did in release 0.4.
`pay_a_second_id_with_diacritics_after_the_record_of_the_first_is_deleted` is expected to fail.
