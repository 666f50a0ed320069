# One bank's old reads delayed all banks on slow disks

**Found by** an independent model's scenario on starved cores, and then in the simulator: on disks of 50 MB/s another bank waited for 7.7 s.

**Cause.** The read budget charges an assumed price and refills with block time, and ordering's windows count bytes. So nothing bounded the time of the blocks that waited for execution.

**Fix.** Execution measures the time of each bank's old reads, and admission [limits that bank](../decisions/old-reads.md#a-limit-from-the-measured-time) so that they take at most half of it.

**Tests.** `answer_other_banks_within_5_s_while_one_reads_old_pages_faster_than_the_disk`, which was an expected failure, and `answer_other_banks_within_5_s_beside_old_resends_and_on_other_disks`.

**The first wait.** Other banks still waited once for up to 10 s, because the limit started only after two slow blocks. A block's reads now [take several steps](../decisions/old-reads.md#measuring-within-a-block).
`answer_other_banks_within_5_s_when_old_reads_start_on_disks_of_20_mb_per_second` and its case of 25 MB/s were expected failures, and pass unchanged.
