# A result file that a spreadsheet had saved was overwritten

**Found by** an independent model tester of the clients and connectors.

**Symptom.** After the results were saved with semicolons, a run with unknown outcomes replaced them.

**Cause.** A file that could not be parsed counted as one without results.

**Fix.** Unknown results replace a file only if it is empty, or parses completely with the expected header and ids.

**Test.** `replace_only_a_readable_file_without_the_result`.
