# A converted row was paid twice after a file with appended rows

**Found by.** A tester, on real processes with advanced clocks.

**How it showed.** A file with `Łódź-1` on day 0 got the row `Kraków-2` on day 6. On day 8, `Krakow-2` under a new date was paid again.

**Cause.** The week's marker was dated before the file's oldest row, and so below the horizon. Such a write of a used id leaves no record, so the id index dropped the marker seven days after its first write.
The same holds for a marker that is still in the state, if the new file is dated no later.

**Fix.** `renew_markers` dates the week's and the rows' markers just above the horizon, plus a microsecond per hour of the week, so that the date grows whatever the rows' dates are. A look-up after the writes shows whether the horizon has passed that date meanwhile.
At first that look-up was in the writes' request, and failed as reordered when a file of 20,000 rows was repeated. It now follows each chunk, and the chunks double.
It costs a file with convertible ids about seven round trips, and two per doubling. Its markers raise the horizon by under 0.2 ms each time that they expire, or by the margin of a retry.
[Markers by the hour](marker-with-margin-not-renewed.md) have replaced that.

The other callers of `write_markers` need no renewal, by reading. A file's lock only has to outlast its submission, and a lost search marker only causes a longer search. The ISO markers qualify the record of a plain id, which each later payment renews under its own date.

**Test.** `processes/exactly_once/expired_ids.rs`: `refuse_a_copy_of_an_appended_row_after_the_first_row_has_left_the_id_index`, `repeat_a_file_whose_markers_exceed_the_retention`.
