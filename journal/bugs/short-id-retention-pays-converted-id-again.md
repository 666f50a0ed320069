# A short `id_retention_us` paid `000018` again as `18`

**Found by.** A tester, on real processes with complete archives.

**Cause.** The absence of a marker counted as proof that no convertible id was paid in seven days. The id index had dropped the marker.

**Fix.** With `id_retention_us` under seven days, every file with new text ids reads the week.

**Cost.** That read, on such networks only.

**Open.** Markers last only as long as ids. That matters if the history is short too, or above 85,000 records a second, where the unchanged id is also paid again under a new date.

**Test.** `refuse_a_copy_of_a_row_whose_markers_have_left_the_id_index`.
