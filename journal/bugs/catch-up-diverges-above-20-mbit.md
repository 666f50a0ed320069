# Duplicate headers kept a restarted replica from catching up

**Found by** an independent model tester of the catch-up.

**How it showed.** After a kill or pause of 15 s, a replica on a link of 22 to 50 Mbit/s at half load fell further behind. Killing two others then stopped commits.

**Cause.** Counting the received bytes by message showed that up to 90% were headers that the replica already had. Once the leader's connection lagged, commit votes overtook its proposals, so each new block was
briefly a gap. The fetch of the oldest gap asked for every header down to the tip, and got a full response of 1 MiB. The proposal then cancelled that fetch, and the next gap started another.

**Fix.** A fetch ends at the start of its gap. That of the newest gap also covers those within 1,024 blocks, so a leader that omits every other proposal cannot force one round trip per header.

**Wrong guesses.** The fetch timeout, which causes far fewer duplicates. Limiting only the newest gap changed nothing.

**Result.** Four runs on real processes, killed or paused, with 20 of 36 and 30 of 50 Mbit/s in use: ready after 7.4 to 12.3 s. Before, none of three runs with 26 or 27 of 50 Mbit/s was ready after 45 s.

**Test.** `fetch_no_backlog_of_headers_again_for_a_late_proposal` received 3,175 headers for 170 blocks before the fix.
