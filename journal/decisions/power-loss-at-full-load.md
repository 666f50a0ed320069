# Power losses at the full load

**Question for one machine with 32 cores:** do the promises hold at 70,000 transfers/s from 1,800 banks when replicas lose power and unsynced writes? Eight cores cannot carry that load.

**Method.** An independent tester ran seven unchanged replicas of 83ec3ee0 with 2 million accounts, on ext4 over RAM disks that drop or tear unflushed blocks. Its own checker compared every answer with the stored records, a model of the balances and real time, and caught five planted corruptions.
The host withheld 27% of the demanded CPU, so the latencies mean little.

**Result.** No violation in five runs, which saved 45 million transfers through 408 power losses of a replica and 24 changes of the epoch. The losses dropped 2.2 GB of unsynced data, during votes, images and state transfers.
With at most two faults the longest pause of commits was 2.05 s. After all had lost power, commits resumed within 3.6 s of the restart. One run of payments shared the machine and reached only 58,000/s.
`checks/record`, with 1,800 banks and 45 more power losses, found nothing at 61,000/s. It ran without the supervisor's feed, with which it had run out of memory.

Two alerts were attributed to the harness: a replica that stayed `not_voting` for 60 s, which a slow link to the leader alone reproduces, and an audit of a wiped replica that was still refilling details.

**Not covered:** 60 GB of state, lying replicas, partitions, and conflicting signatures beyond the replicas' own evidence.

**Leads, by reading.** A fast link counts as congested, which brings back the wait of 2 s for a hung voter, if its round trip rises for good within an epoch, and for 16 s after an observer's pause.

**Second question for such a machine:** do the reproductions of all earlier bugs, some of which need that load, and the record check pass on the final code?

They do, at 7f90f044, run by a tester who wrote none of the product: 97 of 97 and 110 of 110 reproductions at the first attempt. One of them, `oldest-message-versions-refused`, checks only that the documents no longer promise any version.
Ten runs of `checks/record` had 162 faults, ten of them lossy resets, and 761,610 writes. Nine were clean, with pauses of at most 2.35 s. In the tenth `bench` could not verify its balances, because a lossy reset had rightly refused its cursor; the other checks held.
The self-test detected 61 of 62 corruptions on one record, and the last on four others. Clock faults and rules 4 were not drawn.
