# Plain ids were refused as spreadsheet dates

**Found by** an independent model tester of the file formats.

**Symptom.** The ids `inv.10`, `list-01`, `2027_01_05` and `2027Jan01` refused the file.

**Cause.** Any three or four lower-case letters before a period counted as a month, and the check accepted separators that no spreadsheet writes by default.

**Fix.** An ASCII word must be a known month. Text with `_`, or with a leading year and no separator, is no converted cell. `list`, a prefix of `listopad`, is excluded by name:
limiting the length of prefixes would pay `janv.-27` and `sept-27` twice. Short non-ASCII words before a period are still refused, since a gap in a list of months pays twice too.

**Test.** `accept_id_in_no_date_format_of_spreadsheets`.
