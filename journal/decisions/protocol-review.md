# Review of the ordering protocol

A model that had not written the code read `safety`, `consensus`, `recovery`, the request and
certificate formats and the SDK's session against P1 to P8, assuming f faulty replicas and any number
of faulty banks. The suspects were the two newest changes: MACs on direct requests, and commits on
unverified votes. That guess was wrong. No safety defect was found, in them or elsewhere. Every defect
was in liveness, most in the heuristics that judge a leader.

## Defects

Times are from the virtual-clock cluster in `crates/testkit/tests/ordering`, with 20 ms round trips.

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

## Second review

A language model that had not written the code read the commits `d8e3324..fb401d7`: the unsigned proposal, the view reset,
the mirror of the tables, spare segment files, the pipelined load, the id index and `archive fetch --peers`. Each test
below failed before its fix.

| # | Defect | Before | Fix | Test |
|---|---|---|---|---|
| 14 | A report's nonce is checked only if its own replica approves. Two reports of an earlier incident, and a third intact replica that had been down since, made a plan look lossless | The commits of a 12 s run were dropped without `--accept-loss` | `apply` needs f+1 approvals that are signed as intact and lossless, or `--accept-loss` | `refuse_lossless_reset_from_replayed_reports` |
| 15 | Execution took blocks by height alone. After a lossy reset, a replica that loaded the dropped state executed the new chain on it | Ready and executing on a wrong state, where a stall was documented | The parent digest must match; alarm `fork` | `execute_no_block_on_a_dropped_state` |
| 16 | Certificates from before a reset were ignored, but q commit votes were not | A dropped block became the commit target, and the replica fell behind | Ignored too | `ignore_commit_votes_for_dropped_blocks` |
| 17 | A second signed proposal for a slot used to mute the leader. Without the signature, a follower stored every rival of a proposal that it had refused | 20 headers logged one 100 kB request 20 times | One proposal per slot | `log_one_proposal_per_slot` |

For 14, counting only reports that must be current does not work: any q approvers can leave out f intact reporters.

### Read without a finding

- **A leader that loses power before its sync** may forget that it entered its view. But q timeouts opened that view, each
  synced with its evidence. Either one is the leader's own, or f+1 are of honest peers, of which any 2f answers include one.
  So its fence covers the view and it never proposes there again. Evidence takes two signed prepares, which follow the sync.
- **A reset** cannot be forged by fewer than q consensus keys, because it ends in an ordinary timeout certificate.
- **The id index.** Buckets fill from the front and nothing is deleted in place, so an id inserted after a probe is in the
  probe's last bucket unless that is full or the shard was rebuilt. Both cases take the full look-up.
- **Spare files, the load and the archive fetch.** Every reader checks records against certified hashes, and a spare with
  a second link is unlinked before a new file is created.

### Left as it is

- The mirror gets only the balance from a transfer. Corruption of another field of execution's row is found by the rotating
  sample, or when it changes an outcome, and no longer at the row's next transfer.
- If every disk that knew of a reset is lost, the default reset number repeats it. The runbook says to pass a higher one.

### The changed tests

| Test or check | Verdict |
|---|---|
| The simulator's P3 check | Weaker: it saw only signed statements, and so no longer rival proposals. Restored |
| `leave_hard_linked_files_unchanged` | Weaker: it had lost the case with an archive. Runs both now |
| `bound_memory_under_flood_of_future_views` | Weaker: growth of the peak hides growth up to an earlier peak. Bounds both now |
| The flipped bit in a table | Weaker, as the product is. It also missed the path that transfers take, which is now added |
| `send_fewer_requests_while_nothing_is_answered` | Up to 59 requests instead of 34. Necessary: an idle session now sends at once, and the 40 of the first round trip are exact |
| `report_pending_without_a_quorum` | Necessary and as exact: the directory is in the ledger, so no rejection is possible without a quorum |
| The simulator's divergence, the `diverge` action | They alter less, but what they leave out did not diverge the state. The assertions are the same |
| Liveness in whole microseconds, coverage paths, `damage.rs`, `recent_requests`, `refuse_conflicting_statements_after_restart` | As strict |
| `propose_two_validly_signed_chains`, `batch_more_as_latency_rises`, the censorship limit, the ledger harness, `update_in_parts_like_a_rebuild`, the model's and the simulator's comparison of replies | Stricter |
| The `format-1` fixture | Regenerated under the same format version, so it shows no compatibility with earlier commits |

## Third review

Another language model read the fixes for 14 to 17, the relative `created_at`, the activity indexes, `RequireWrite`, the
directory, key rotation, `submit` and the SDK's errors. It found no double payment, creation of money, leak or panic.

| # | Defect | Fix | Test |
|---|---|---|---|
| 18 | `GET /v1/transfers/{id}` and pacs.028 reported the sequence of the look-up as that of the write. The only test looked up the newest write, where the two are equal | The stored sequence is used | `apply_once_through_two_gateways` |
| 19 | A pacs.028 for the id of a hold answered `ACSC`, although no money had moved | `RJCT AM05`, as a pacs.008 with that id gets | `report_no_settlement_for_id_of_hold` |
| 20 | A key of small order, such as all zeros, could be registered. Under ZIP-215 anyone can sign for it, so one faulty leader could then debit that bank | `weak_key`; the genesis file refuses it too | `rotate_a_key_with_an_overlap`, `refuse_small_order_keys_in_genesis` |
| 21 | A faulty peer could make `archive fetch --peers` buffer 2 GiB, at up to 10 s per chunk | The page hashes come first, and the fetch stops at the first wrong page. A slow peer is asked last | `stop_reading_segment_at_first_wrong_page` |

Only the test of 18 was run before its fix. For 21, a lower size limit does not work: a valid segment can have 2 GiB,
and no certificate states a segment's size.

### Read without a finding

- **One proposal per slot** only drops messages. A vote still follows `accept_chain`, which logs the block in the same
  append. The height resets with the view, and a restarted leader never proposes in its old view, so nothing stalls.
- **`submit`.** The read budget only falls within a request, so a marker is recorded only if no write before it was
  throttled. Whatever is sent again keeps its id and `created_at`.
- **The SDK** reports `NotSent` only for a batch that it has never signed, and `too_old` always as unknown.

### Left as it is

- `DNOR`, `CNOR`, `DT01` and `AM03` for a missing settlement account are not recorded. A bank that replaces such a payment
  under a new id, and sends the original again after the cause is gone, makes both payments.
- A settled ISO 20022 payment that is sent again after a change of the directory gets `RJCT AM05`.
- The fix for 17 does not cover ancestors: each new height lets a faulty leader make a follower log one more rival chain,
  up to the run-ahead bound.
- `AddKey` needed no proof of possession, so a bank that learnt another's next public key could register it first. It now does (`decisions/bank-features.md`).
- An operator's own S3 store can still make `archive fetch` buffer 2 GiB.

### The changed tests

| Test | Verdict |
|---|---|
| `keep_every_saved_transfer_after_four_lost_disks` | Weaker: all seven now approve. `admit_non_approving_replicas_after_reset` restores the case, and adds an empty disk |
| `keep_executed_blocks_at_any_phase_of_a_commit` | As strict: seven approve, but the same five start |
| `resume_from_one_backup_after_every_disk_is_lost`, `approve_one_plan_per_reset_number`, `refuse_invalid_init_options_and_leave_nothing` | As strict |
| `name_cause_of_invalid_matrix`, `convert_round_trips_to_one_way_delays`, `name_cause_of_invalid_row`, `ignore_certificates_of_dropped_blocks`, the four checks that the second review restored | Stricter |
