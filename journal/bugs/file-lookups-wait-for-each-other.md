# Half of a large file's time went into look-ups that waited for each other

**Found** by timing a million rows: 19 s, of which the command computed for 6.

**Cause.** The look-ups of the ids ran as an ordered call. A request without a write has no marker to order the next by, so each of 245 waited for the last one's answer.

**Fix.** `look_up_writes` uses the same window in any order. It starts with one request, and only answers enlarge it: with the estimate of the link doing so too, seven requests were abandoned on a slow link instead of three.

| A million rows, four replicas, round trips of 20 ms, alternating runs on a loaded machine | Before | After |
|---|---|---|
| New | 18.8, 18.6 s | 9.1, 8.5 s |
| Repeated | 17.8, 17.5 s | 8.2, 7.8 s |

**Tests.** `pipeline_requests_without_markers_in_any_order_after_the_first_answer` and `look_up_the_ids_of_a_file_in_one_request_window`.
