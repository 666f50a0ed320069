# An id that had lost its diacritics was paid again under a new date

**Found by** an independent model testing release 0.4: `Lodz-1`, dated two minutes after the paid `Łódź-1`, was paid too. Release 19bb28b refused it.

**Cause.** The comparison by content required the same time, and the markers of 19bb28b were no longer read.

**Fix.** A CSV row is [compared under any date](../decisions/converted-ids.md) for seven days, if its id or the paid one has a form that programs convert. On a network from before 0.5, CSV rows and ISO 20022 payments also look up the markers of 19bb28b.

**Test.** `pay_no_expired_id_again_without_its_diacritics`, `settle_no_expired_id_again_without_its_diacritics` and `pay_other_file_after_markers_of_an_appended_row_have_expired` have their later dates again; `find_a_conversion_in_either_direction`.

**Cost.** A bank that uses convertible ids reads its writes of seven days for each file.
