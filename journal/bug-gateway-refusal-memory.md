# A 1.8 MB document took 1 GB in the gateway

**Found by** an independent model tester of the file formats.

**Symptom.** An element name of 300,000 bytes in `GrpHdr` was copied into the reason of each of 3,000 refusals.

**Cause.** One reason had the whole path of its element.

**Fix.** That path is cut to 200 characters, as the others are.

**Test.** `limit_the_length_of_a_reason`.

**Open.** A parsed pacs.028 is several times larger than its text, by which the gateway counts it
(`hold_status_requests_in_the_memory_of_their_text`). Its marker look-ups are made in chunks.
