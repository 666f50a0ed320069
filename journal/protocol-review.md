# Review of the ordering protocol

A reviewer who had not written the code read `safety`, `consensus`, `recovery`, the request and
certificate formats and the SDK's session against P1 to P8, assuming f faulty replicas and any number
of faulty banks. The suspects were the two newest changes: MACs on direct requests, and commits on
unverified votes. That guess was wrong. No safety defect was found, in them or elsewhere. Every defect
was in liveness, most in the heuristics that judge a leader.

## Defects

Times are from the virtual-clock cluster in `crates/recovery/tests/ordering`, with 20 ms round trips.

| # | Defect | Before | Fix | Test |
|---|---|---|---|---|
| 1 | Turns were counted in bytes, but blocks also fill by operations. A bank whose 131-byte requests declared 4,096 operations never ended its turn | Other banks got no room | A request weighs at least 64 bytes per operation | `end_turn_of_bank_whose_short_requests_declare_many_operations` |
| 2 | Sent to followers only, such requests needed thousands of blocks, so the forwards timed out | One bank forced a view change | The forward limit counts weight | `keep_leader_when_withheld_requests_declare_many_operations` |
| 3 | A request counted as served once any proposal named it, even one that could never commit | Censored for all 5 s of the test | A forward must commit within 1.6 s + 3 RTT; named requests are forwarded 200 ms later | `replace_leader_that_names_request_in_block_that_never_commits` |
| 4 | Full blocks extended the censorship timeout to 256 blocks, and the leader chooses both their content and their rate | The same; 128 s at two blocks a second | The same timeout, which replaces the block count | `replace_leader_that_commits_few_but_full_blocks` |
| 5 | A new connection from the leader reset the monitor | The same | Timeouts keep running | `replace_leader_that_keeps_replacing_its_connections` |
| 6 | Being near the run-ahead bound restarted the timeout, and a leader can get there with large blocks | The same | It restarts only while the stable checkpoint is 1 s old, and until 32 MiB have overtaken the request | `replace_leader_that_keeps_itself_near_run_ahead_bound` |
| 7 | An unsolicited header ended a fetch, so that the real answer was dropped | 645 ms to catch up 40 blocks | Only the peers that were asked count | `ignore_unsolicited_headers` |
| 8 | A server that sent six headers at a time was selected again by the rotation | 660 ms | Any incomplete answer makes it avoided; both cases take under 250 ms | `avoid_server_that_sends_few_headers` |
| 9 | A forged "forgotten vote" cost up to eight verifications per message on the ordering thread, with no penalty | Unlimited | One verification, then the peer is muted | `mute_peer_that_shows_invalid_signature_as_forgotten_vote` |
| 10 | A 4 MiB answer to a body fetch was verified on the ordering thread, singly if one signature was invalid | 32,000 verifications per message (computed) | At most as many as the block names, in batches, up to the first invalid batch | `stop_after_first_batch_with_invalid_signature` |
| 11 | Recent requests were remembered by 64 bits. With a collision (2^32 hashes) the leader ignores a forward and is suspected | By reasoning | 128 bits | `distinguish_digests_with_equal_first_64_bits` |
| 12 | A follower could forward a copy of which it had checked only the MAC, and be muted for its signature | By reasoning | Only a bank's own copy is forwarded | None |
| 13 | In the SDK, one replica's `busy` shrank the window, and the timeout of a direct request had no cap | By reasoning | Only the leader or f+1 replicas count; the timeout is capped | Fixed outside this review |

Each test failed before its fix, except that of 10, which came with the function that it tests.

Defects 3 to 6 have one cause: the monitor accepted excuses that the leader can produce itself. Only a
commit cannot be faked.

The first version of the commit timeout replaced honest leaders at the run-ahead bound, where no block
commits and so none recorded the throttling. An existing test caught it. The pool scan now records it too.

## The two recent changes

**Commits on unverified votes.** The connection proves that f+1 honest replicas sent the vote, and they
stored the prepare certificate first, which is all that the safety argument uses. A block can thus commit
with no certificate anywhere. `keep_blocks_committed_without_certificate_across_power_loss` builds that
case and restarts only the five honest replicas; it passed without a change.

**MACs.** A credential binds the key that TLS proved, and the MAC covers a digest that names that key, so
no replica can forge a debit. A leader proposes only what it has verified. A faulty bank and a faulty
leader together can commit a request of that bank whose signature is invalid. The bank did authorize
it, but the log then cannot prove that to a third party.

A second reading confirmed that no promise depends on the stored signature. Requests' signatures are verified in
three places: at admission, on a peer's relayed requests, and on fetched bodies of a block without a certificate. The
replay of the WAL, the fetch of a certified block, execution, receipts and the audit verify none.
`keep_requests_whose_stored_signatures_are_invalid` commits such requests, removes the leader and restarts the rest.

## Left as it is

The first three items that stood here, a censorship of 3.3 s, an unnoticed delay of 1.8 s and unlimited forwards, were
taken up later: see [floods](floods.md).

- A faulty follower obtains a view change every 20 s by claiming a lost record, as documented.

## The replaced archive test

`serve_statement_from_fetched_archive` was changed to restart the replicas after pruning, before it expects
`too_old`. That hid no defect. Pruning now removes a segment's index too, so a running replica scans
the segment, finds its records in the cache of recent history, and returns the whole, correct statement.
The restart makes the last step stricter, since the answer must come from the fetched files. It did drop
the only check of running replicas, so the test now also requires the whole statement or `too_old` there.

The restart did expose a defect, in the last step, which failed in 11 of 28 runs. A segment that has expired
waits two seconds in the state directory. A restart in that time does not load it, and queries looked for
it only in the archive, so they answered `too_old` until it had moved. Nothing was lost. With queries that
also look in the state directory, 24 of 24 runs passed.

## Fuzzing

The four targets in `fuzz/` ran for 15 minutes each without a finding: 48 million inputs for messages,
5.7 million for the WAL, 330,000 for transfer files and 300,000 for the ledger.
