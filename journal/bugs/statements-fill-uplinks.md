# Hundreds of statements filled the uplinks and replaced honest leaders

**Found by** an independent model that read release 0.4, and then reproduced on real processes.

**How it showed.** 200 banks exported statements over links of 20 Mbit/s. Commits paused for up to 2.9 s, with seven view changes in 25 s.

**Cause.** Replies had no credit, and 200 connections took the uplink from the six that carry the votes.

**Fix.** Large replies wait for [a bucket of their own](../decisions/enforced-credit.md#replies).

**Test.** `send_the_pages_of_300_banks_no_faster_than_the_uplink_drains`.
