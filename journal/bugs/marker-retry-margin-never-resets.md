# The retry margin of markers never shrank

**Found** by reading, as a suspicion. It was not reproduced on real processes, because it needs the horizon to rise between a search and the write that follows it.

**Cause.** The [margin](csv-retried-markers-expire-own-rows.md) counted all retries that had written nothing. Separate failures in one large file would add up to 256 s and then the present date,
whose expiry makes unsent rows `too_old`. After the fifth, the remaining markers would be omitted.

**Fix.** A retry that writes a marker resets the margin. The loop still ends, since each reset leaves fewer markers.

**Test.** `reset_the_margin_after_a_retry_that_wrote_a_marker` fails without the reset.
