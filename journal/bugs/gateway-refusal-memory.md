# A 1.8 MB document took 1 GB in the gateway

**Found by** an independent model tester of the file formats.

**Symptom.** An element name of 300,000 bytes in `GrpHdr` was copied into the reason of each of 3,000 refusals.

**Cause.** One reason had the whole path of its element.

**Fix.** That path is cut to 200 characters, as the others are.

**Test.** `limit_the_length_of_a_reason`.

**Sibling.** A parsed pacs.028 is up to 30 times larger than its text, by which alone the gateway counted it. Sixteen concurrent documents of 100,000 requests
and 4.3 MB took 1,155 MiB. Each transaction now counts for 1 KiB before it is parsed; two are admitted, and take 213 MiB (one run each, dev profile;
`count_a_document_by_the_memory_of_its_transactions`). Shrinking the parsed form cannot work: a request of 41 bytes has a longer answer.

**Limit.** A document counts for at most 160 MiB beyond its text, so that each one below the size limit is still accepted. One of 700,000 requests took 502 MiB.
