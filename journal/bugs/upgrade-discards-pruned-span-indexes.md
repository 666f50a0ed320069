# After an upgrade, a feed across pruned segments was `too_old`

Found by an independent model tester of the operator's tools.

**How it showed.** A bank's only transfer was in an unpruned segment. Its feed from cursor 0 worked under the previous release, and
was `too_old` after the upgrade.

**Cause.** The [fix for stale indexes](stale-index-after-reset.md) stopped using span indexes of formats 1 and 2, whose checksums cover no
root, and merges them again. Pruning removes the children that a merge needs, so nothing let a page skip those spans.

**Fix.** Indexes are built from certified records, which only a view reset replaces. So a query uses such an index if the span is
sealed in a certified state from before the first reset, unless the archive's listing shows that it can be merged again.
It is never converted or merged into a new index, whose root would vouch for it after a reset too.

**Limits.** After any view reset, nothing tells that file from one of a dropped history. An index of 0.1.0 omits rejections, so it serves
statements but no feed: rejections count towards the end of a feed's page, on which f+1 replicas must agree.
In both cases the page stays `too_old`, and never omits an entry. `archive fetch` lets the replica index the segments again.

**Tests.** `skip_pruned_segments_with_released_span_index_until_a_view_reset`, and the expected failure
`skip_pruned_segments_with_span_index_of_format_1`.
