# XML after blank lines was read as CSV

**Found by** an independent model tester of the file formats.

**Symptom.** A document after two CRLF line breaks was refused for lacking a CSV header.

**Cause.** The format was chosen from one read, which returned only three bytes.

**Fix.** It is chosen from the first 256 KiB, within which a CSV header must lie.

**Test.** `read_xml_after_any_white_space`.
