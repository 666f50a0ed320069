# The tests that changed with version 5, and their checks

Each verdict is by a model that wrote none of the changes, from the diffs alone.

## ISO 20022, errors and clocks

| Test | Commit | Verdict | Why |
|---|---|---|---|
| `exactly_once::reused_ids::confirm_only_the_settled_payment_to_status_request` | f4c6c38b | As strict | The two `RJCT AM05` were for payments that had never been sent, which section 6 forbids. Each is now an exact `PDNG AM05` with exit code 3, and the old `RJCT AM05` with exit code 1 is still asserted, for the payment and the request, once the payment was sent. |
| `fingerprints::tests::expect_unconfirmed` | f4c6c38b | As strict | Same cases and same expected element names. It merges `Unverifiable` and `Contradicted`, which the old function did not tell apart either. |
| `pay_a_bank_without_an_encryption_key_as_earlier_releases_did`, now `send_no_remittance_text_to_a_bank_without_an_encryption_key` | f81de06f | As strict | The old one asserted remittance text in the clear (section 7). `ACSC without details`, the repeat after the key's publication and the exact references of the statement remain; two refusals are new. The assertion `exceeds 456 bytes` went with the clear-text path. It does not read what the replicas store, but a payment with `RmtInf` must be refused, and `E-1` is the whole reference of the other. |
| `gateway/queue.rs` (3 calls), `payments/commands.rs` (2) | 4d3cd626 | As strict | `expect_pending` asserts exactly exit code 3 and the text `has moved no money yet`, so a timeout's 3 does not pass. The assertions on the results are unchanged, and `commands.rs` gains one. |
| `gateway/pending.rs` (1) | 4d3cd626 | As strict | One exact exit code for each result as before; only `offered` changes, from 0 to 3. |
| `.ci/gateway-checks` | 40547cd9 | As strict in its assertions; its input is easier | No assertion changed, but the set-up now avoids an input that 0.4 paid: a marked account of another bank whose agent is not in the directory. That refusal is intended, in `docs/iso20022.md`, and asserted (for a `NOTPROVIDED` agent) by `send_no_plain_transfer_to_an_account_whose_bank_no_agent_names`. It is an incompatibility for banks, so it belongs in the changelog. |
| `client/src/payments/encryption.rs` unit tests | 19b8c6f9 | As strict | New signature; `is_none` became `is_err` for the same all-zero key. |

## Voting records, returns and the queue

| Test | Verdict | Why |
|---|---|---|
| Simulator `epochs`, `membership`: the next change waits while `has_unclaimed_voter` | **Weaker** | It was added after seed 1097 failed, and changes the timing of a fault test (rule 5). In 6ef87c41 a rotated or promoted key stayed intact across a following change, so the stall is a new cost in availability, which a new assumption in promises.md covers (rule 6). No safety invariant was relaxed. But the wait is wider than that assumption: it lasts until every non-faulty new voter *runs* in the epoch without `first_use_pending` or `voting_record_lost`. So no seed starts a change while such a voter is stopped (even with a granted claim), is in an earlier epoch, or has a claim in flight, and safety is no longer checked for those either. The real `approve` and `submit` do not wait like that: on real processes I enacted a second change before the rotated key had started, and neither refused. (With that one fault the network recovered.) As strict would be: start the change anyway and count the unclaimed key among the f faults, waiting only if that exceeds f; or refuse such a change in `check_next_voters`, so that the simulator models the product. Keep seed 1097 as an expected failure otherwise |
| The same: repeated set-ups, no free record for successors, coverage of `claim_repeated` | Stricter | One more fault, and successors take the real path. By the journal, 120 seeds pass under `grant-every-claim`, so only the directed tests guard the witness's rule. Founders still get `new_unused` directly, so `init` and its marker are not simulated |
| processes/setup.rs, permissions.rs: reserved ports | As strict | Only the ports differ; the case with three addresses still removes the fourth |
| safety `tests/epochs.rs`: the added index argument | As strict | The same assertions, for a key that stays |
| `mutations/skip-fence.patch`, `trust-an-epoch-for-ever.patch` | As strict | The same mutations (`>` to `>=`, period x 10,000). `skip-fence` does not mutate the new arm `ClaimedAboveFence`, which has its own `view > fence` |
| `key_roles.rs` `submit_command` with UUIDv7 ids | As strict | Necessary: otherwise the id would cause `missing_role` and hide the check of the role. `keep_a_key_without_pay_from_taking_the_id_of_a_payment` covers other ids under rules 5 and 4 |
| Workload `draw_key_change` with UUIDv7 ids | As strict for what it checked | No draw changed. Gap: this traffic never sends another id, so it does not compare the new refusal with the model |
| `agree_with_the_model_on_payments_through_expiry_and_restarts` | Stricter | Adds reads, and consumes no random number. It reads only the links of returns, not of ends |
| `enforce_log_and_reload_named_tokens` | Stricter | One more assertion, none removed |
| Chaos `settlement/member.rs`: `execute_batch_verbatim` | As strict as in 6ef87c41 | It is `execute_batch` without the step `resolve_unknown_targets`, which is new; the model, limits and seed are unchanged. Gap: banks call `execute_batch`, whose added step no fault test checks; `report_how_transfers_and_holds_have_ended_after_their_ends_have_expired` is the directed test |
| `refuse_truncated_hello_and_excessive_delay` | As strict | The skipped prefix is byte for byte the hello of a dialer with one version, which must be accepted. Every prefix that was tested before still is, and one more. It could assert that the skipped one decodes |
| `end_stolen_keys_within_the_block` | As strict under rules 5, with a gap for rules 4 | The second revocation is `Ok` by the intended rule, and key 59 keeps a case of `UnknownKey`. The old assertion (an ended key is `UnknownKey`) is still the frozen behaviour of rules 4, on which a mixed network must agree, and this test no longer checks it; the model was changed with the ledger. Add it with `RulesVersion::V4` |
| check_alert_rules.py, "no quorum" | As strict | The check compares the exact set of fired alerts, so it now forbids `QuorumAtRisk`, whose text is false during an outage. `NoQuorum` keeps its 120 s, and a scenario was added |

## Details, resets and the id index

| Test | Verdict | Why |
|---|---|---|
| `payments::expiry::return_archived_payments_once_and_export_their_details` | As strict (stricter) | The old assertion was the bug. The intact audit must still succeed; the damaged one must fail and name the file; two fetches are added, with a byte comparison |
| `details::omit_damaged_details_and_raise_the_alarm_until_a_peer_has_them`, `details::refill_the_details_of_records_that_a_state_transfer_has_skipped` | As strict as in 6ef87c41, which ran them under rules 4 | Assertions, block counts and timing are unchanged. They no longer run under the default rules 5; a variant with a larger `retention_bytes` would cover those |
| `can_stop::tests::build_report` | As strict | Only the fixture changes, to what a ready replica reports. A new test covers an absent status |
| `payments::keep_all_details_through_key_rotations_and_the_loss_of_all_original_disks` | As strict | The wait also needs a current replica and a verified archive. The final reads of all 6,000 details are unchanged |
| Simulator `check_details_complete` (E9) | As strict (stricter) | With at most f losses it needs `unverified_segments` empty, which is the old `is_complete`, without the exemption for `state_damaged`. With more it used to check nothing. Its excuse rests on the replicas' own status and a file's name |
| `mutations/skip-details-sync.patch`, `trust-id-page.patch` | As strict | Context only |
| `mutations/certify-seal-once.patch` | As strict | Returning early above the seal's height is the removed call for blocks after the seal. `Expect` is unchanged |
| `dropped_state::keep_dropped_records_that_are_all_in_the_open_segment` | As strict | The old test asserted the overwriting that section 2 forbids. The same 4 cases and 4 more need `fork`, no feed, a running process and equal records. An expired segment is tested only with a recorded reset |
| `epochs/resets.rs`, `lose_epoch_proofs` | As strict | The same two replacements, erased directories and refusals. The backup now must succeed at once |
| `agree_with_the_model_across_resets_and_restarts` | As strict | The oracle is unchanged. The draw is `0..18` instead of `0..14`, so the seeds give other sequences and each earlier kind is drawn 22% less often |
| Simulator's model check of a reset's block | As strict | That request is no bank's, and the model now applies its restrictions. It skips the request with `EARLIER_STATE_TAG`, so `list_operator_changes` has no model |
| Copy of `reset-forgets-revocation-of-dropped-key/repro.py` with `check=False` | As strict for the promise | The verdict is still that the revoked key cannot fund. It now passes by either defence (`proposal_expired` or `key_in_use`); two new ledger tests check each alone |
| `index_expired_ids` in `state/tests/recovery/ids.rs` | As strict | Split into helpers; both errors are still unwrapped |

## Ids of files

| Test | Verdict | Why |
|---|---|---|
| `pay_no_expired_id_again_without_its_diacritics` | **Stricter on double payment, weaker on availability** | The refusal of `Lodz-1` under the later date is back, also after an archive gap, and the balance is unchanged. But at 6ef87c41 the unrelated `rent-2` was paid after the gap without an option; it now passes only with `--new-payments`. That hides a real regression (`finds/pruned-week-refuses-every-text-id`). That the test before E1 expected `index_behind` does not make it as strict as the last release. Assert the refusal without the option, and record it as a cost. *Since restored: `rent-2` is paid without the option* |
| `settle_no_expired_id_again_without_its_diacritics` | **As strict for what it names; one case lost** | It adds the later date for ISO 20022 and CSV, and `AM05 diacritics` is unsent like `too_old`, with the same balance. It now writes the marker itself under rules 4, so it no longer shows that a converted id under the first date stays unpaid after expiry *without* a marker (`too_old`). Keep that with a second id. The hand-written marker proves nothing about compatibility, but the repro with the real 19bb28b passes |
| `pay_other_file_after_markers_of_an_appended_row_have_expired` | **Stricter** | The deleted refusal of `Lodz-2` is back, with the same input. Only its message differs |
| `pay_equal_amounts_that_are_other_payments` | **Weaker** | The input was changed so that the test passes: `2027/1` and then `acme-27` ten minutes later were two payments, and the second is now refused. The pair in `refuse_a_paid_row_under_a_rewritten_id` has the *same* time, so it never contradicted this one. The test now has no convertible id at all. The trade-off can be defended, but the old input should stay as an expected failure, or as an asserted refusal with a known issue (`finds/honest-csv-refused-as-conversion`). *The old input is now `pay_an_equal_amount_after_an_id_in_the_shape_of_a_date`* |
| `keep_iso_statuses_final_across_directory_changes` | **Stricter** | `PDNG` was the bug K80. It now expects the first outcome, with the same balances |
| `initiation.rs`, the `EqvtAmt` case | **Stricter** | The old input was not a valid `EqvtAmt`, and expected the bug's message. A missing amount is still tested, and a valid `EqvtAmt` is refused by name |
| `initiation.rs`, `ReqdExctnDt` | **As strict** | Only the name of the condition changed, to that of pain.001 |
| `keep_bank_data_private_under_any_umask` (not on the list) | **Stricter** | One more command |
| `find_a_plain_id_that_a_spreadsheet_has_turned_into_a_date` | **Stricter** | Its pair is now a passing case, and another expected failure covers the rest |

## After the check

- The simulator's wait for claims is replaced by `try_count_unclaimed_voters`. A change starts although a new voter is stopped, behind or still claiming, and that voter counts among the f faults until it votes to commit, with every check still applied to it.
  The change waits only if that exceeds f. Seeds 0 to 599, 1097 and 1211 of `epochs` and 0 to 249 of `membership` passed. Nobody but its author has checked the replacement.
- `skip-fence` mutates both fenced variants, which now share one arm.
- `end_stolen_keys_within_the_block` runs under rules 4 and 5.

## The replacements and later changes

| Test | Verdict | Why |
|---|---|---|
| Simulator, `try_count_unclaimed_voters` (ee9db274), against 6ef87c41 | **Weaker** in its schedules; assertions as strict. Stricter than `has_unclaimed_voter` | No invariant is exempted: `is_claim_overtaken` feeds only `is_faulty`, and an endless wait fails `finish_epoch_changes`. But 6ef87c41 started every change unconditionally, with f faults beside a rotated or promoted key. Now the change waits, or that key uses up one of the f faults. That matches the recorded availability cost (seed 1097), but it narrows a fault test after a failure. The comment's reason holds only in part: `approve` counts self-reported readiness, whereas `is_faulty` also counts Byzantine voters, which can report ready, and wrong clocks and pending divergence or damage. With f of those and one unclaimed key the real change can proceed, and the simulator never runs it. Smaller: a granted voter that is only down counts as unclaimed; the flag stays set on a machine that is retired before a commit vote; no coverage counter shows that the overtaken path runs. Suggested: a directed test of f faults plus an overtaken key (safety holds, commits resume when one fault ends; expected to fail for liveness), a known-issues row, and `count_path` |
| `end_stolen_keys_within_the_block` (ee9db274) | As strict | Rules 4 expects `UnknownKey` for the repeated revocation again, and rules 5 `Ok`; nothing else changed |
| `execute_no_used_id_while_archives_have_gap` (e1982d40) | As strict | Only the helper changed. Each entry's `rename` must still succeed, so `remove_dir_all` deletes only hard links whose file is at the destination. The gap, the `id_used`, the sequence and the balance are asserted as before. The stated cause fits `rename(2)`, but was not reproduced |
| `withhold_few_recurring_payments` (4d059a60) | Stricter | One limit falls from 188 to 0; same seed, rows and schemes. `count_duplicates` now also passes each row's reference. As before, only the current release's count is asserted; those of 0.4 and format 3 are printed |
| `view_reset.rs`, `damage_state_files` (b4d50017) | As strict | The loop's body moved unchanged |
| `epochs/resets.rs`, `save_network` and `store_transfer_on_observer` (b4d50017) | As strict | `keep_the_transfers_that_only_an_observer_holds` has the same steps and assertions. The sealed segment is only in the set-up of new tests |

## Eased tests of leaders and timers

These verdicts are by the author of the changes; the independent ones follow. The ids are those of the list of tests that were eased between format 3 and release 0.4.

| Test | Now | Why |
|---|---|---|
| E2: `serve_banks_while_the_leader_and_a_follower_ignore_them` | Restored | 20,000 transfers/s, like its siblings. It passes |
| E2: the view changes of `unreachable_leaders.rs`, `single_stalls.rs` and `IgnoreBanks`; four tests that counted banks | Not restored; the old tests were wrong | They required the mechanism, not a result. Followers cannot tell a leader that ignores banks from banks that avoid it, so over a third of the banks could replace any leader, which `keep_the_leader_while_all_banks_withhold_their_requests_from_it` forbids. The results are checked as before or more strictly: the p99 of 600 ms, a new limit of 700 ms per call, and a p99 of 70 ms under two leaders with `IgnoreBanks`, where the old test checked no latency |
| E3: unit tests of `slowness.rs` | Restored, except three assertions | The loads and `keep_a_new_leader_that_stalls_just_after_it_has_recovered` are back. The old test kept the *first* slow leader under a risen load, which is how padding kept a faulty one. It also kept the second at a steady load with f = 1, which is the bug of the slow successor. The replica that is slow as a follower is now the fourth leader, and its 700 ms count from its own view |
| E3: `end_the_back_off_under_a_slow_leader`, and two tests of the end of a complaint | Not lost | They are `end_the_back_off_under_a_leader_that_commits_once_a_second` and `end_the_complaint_with_*`, whose complaints end 100 ms sooner |
| E4: `delay_each_bank_at_most_once_while_followers_reply_late` | Restored | Seeds 10 to 19. It [failed](../bugs/repeated-fetches-spend-the-uplink.md) until fetches had a quota. That also makes those followers less late, so a new test delays their replies by 30 to 400 ms |
| E5: `keep_a_leader_that_has_just_restarted` | Kept, with two directed tests | A seed cannot be restored, because any change alters its trace. `keep_a_leader_that_was_slow_until_it_restarted` has the first seed's case, and was not seen to fail. `keep_a_leader_that_is_the_last_to_return_after_an_outage` has the second's |
| E13: `measure_withholding_gap` | Exact again | Two view changes if the leaders stop proposing, and none if they go on. The old two were wrong for the latter: since heartbeats carry certificates, those blocks commit |
| E15: `commit_in_four_message_delays_from_the_moment_that_two_replicas_are_silent` | Restored | 85 of 100, with the harder fault |
| E16: `send_the_followers_one_request_during_a_stall_and_return_to_the_route` | Replaced | Keeping the route [raised the p99](relay-budget-and-one-timeout.md#wrong-guesses) on contended hosts by a third. The test now allows two broadcasts after the stall, and requires the route for all later requests |
| E21: the goals in `docs/testing.md` | Restored | 5% ordered twice, one view change, and six syncs |
| `commit_after_reported_chain_with_the_largest_timestamp_steps`, now `execute_no_reported_chain_from_the_future` | Replaced | It required the chain from the future to execute, which was the bug. Its limit of 250 ms stays, and a faulty new leader is added |

## Independent checks of the changes for speed and limits

Models that wrote none of the code read the diffs, and ran only the seeds that are named.

**As strict or stricter:**

- Ids and gateways (7bb3f2b2, 7f1ade13, 0c76c79e): both tests of diacritics, the HTTP/2 helpers, and the retired replica with a damaged segment.
- Segments (8c2d963c): four former expected failures, and the mutations `accept-unverified-chunk` and `skip-details-sync`.
- Old reads and the archive (a49aab85, c85375af; E17 to E19): the budgets' tests, whose bound in bytes is 8 times the original, the slow archive's, and `catch_up_from_any_distance`.
- Leaders and timers (525d138b; E2 to E4, E13, E15, E21): all, except those below.
- Credit (ee3ef206, 6a3e11e8, ccade741, 2c964549): four former expected failures, two further tests, and three mutations.

| Test | Verdict | Since then |
|---|---|---|
| `send_the_followers_one_request_during_a_stall_and_return_to_the_route` | **Weaker**: two broadcasts by design, and a route to a wrong replica passed | Requires the leader again |
| `pause_no_session_that_sends_what_a_backlog_is_granted_beside_small_demands` | **Weaker**: its banks now send demands, and the queue drains twice a second | The case without demands is back. **It fails**, and is a known issue |
| `grant_a_bank_one_share_however_many_sessions_it_has` | Slightly weaker: the queue drains, and it did not assert that the replica is limiting | Asserts that |
| `charge_the_state_volume_with_the_growth_while_the_archive_is_too_slow` | **Weaker**: no case has a real id index | Tried: the alarm then does not end with the slow archive, probably because the index alone grows by over 10 MB a day. Unchanged |
| `refill_whatever_the_free_space_of_a_separate_state_volume` | **Weaker** for the alarm with a real index: an estimate that is 10 times off could pass | Unchanged |
| `keep_following_the_feed_while_queries_are_throttled` | Slightly weaker without a cursor: it awaits no event | Unchanged |
| `end_the_search_for_a_start_at_the_timeout` | **Weaker**: it accepts `StartUnknown`. Two other tests pin each error | Unchanged |
| `keep_a_leader_that_has_just_restarted` | **Weaker**: its seed misses its case, and one of its two directed tests was never seen to fail | Unchanged |
| `find_the_leader_slow_only_if_another_would_be_fast` | As strict as in 0.4. A third original assertion is not back: a replica that was slow as a follower got a complaint at once | Counted above |
| `keep_reported_blocks_above_a_certified_one_after_the_clocks_have_stepped_back` | New. It shows that the wait ends, not that the blocks are kept | Unchanged |
| `keep_limiting_a_flood_after_its_pause_has_ended_the_congestion`, now `read_a_flood_no_faster_than_the_link_drains` | **Weaker**, as the design intends. Nothing tests that a flood stays limited when the delay vanishes | Unchanged |
| `repeat_the_demand_on_a_new_connection_and_not_wait_for_disconnected_replicas` | Stricter for safety, weaker for liveness, as the fix intends | Unchanged |
| `ask_once_more_if_an_outage_has_delayed_the_grants` | **Weaker**: grants that are up to 1 s late are used, instead of 250 ms | Unchanged |
| `grant_only_what_a_policed_link_delivers` | The same bound, with idealized signals | Unchanged |
| Simulator, `try_count_unproven_voters` | Stricter in two cases, narrower in one that `approve` refuses. `approve --offline` is not simulated | Unchanged |
| The simulated disk counts 64 overlapped syncs as one | Hides no loss, but time: two of the segments' tests hold only for such disks | It hid [a bug](../bugs/batched-syncs-stall-slow-archive.md) |
| The simulator's delay reports and `Profile::Links` | Optimistic: reports arrive at once, and that profile skips the final checks | Unchanged |
| Three ISO tests that 0a86b4fd moved to rules 4 | The same assertions, but **weaker**: none compared with earlier releases under rules 5 | `withhold_a_converted_id_that_an_earlier_release_has_settled` activates them |
| `keep_sending_to_the_others_while_a_replica_never_reads` (add81752) | As strict for its purpose. **Weaker** in having two spare repliers and no refused keys | The old case, with four faults of seven, is an expected failure |
| `carry_a_burst_behind_policers_while_two_replicas_are_down` (3c703695) | The same limits, as an expected failure; a commit stall at its first seed still fails it. Of seeds 1 to 8, two meet both goals, three miss the 80%, and three stall for 1.4 to 2.9 s | An open bug |
| `answer_other_banks_within_5_s_beside_old_resends_and_on_other_disks` (1b731251) | Its case of 25 MB/s passed only by its seed, which a second model had found before. It is an expected failure with the same load and limit | An open bug |

`let_a_small_reply_pass_unless_it_follows_a_page_of_its_request` became `let_small_replies_pass_a_large_one`, because live pages no longer enter that queue. Nobody but its author has checked that.

## The remaining eased tests

These verdicts are by the author of the changes.

| Test | Now | Why |
|---|---|---|
| E7: the timeout of the settlement load's members | Not restored; the old test was wrong | A client that abandons every attempt after 700 ms gets no answer from a cluster that answers in 800 ms, which breaks no promise. The first two attempts of each call still use 700 ms, and the limit of 5 s is unchanged |
| E8: the flood of look-ups | Restored as `serve_other_banks_during_a_flood_of_lookups` | Its writes are in the history as unanswered calls. They can explain gaps in the sequence numbers, so the other floods keep their own test |
| E10: two adjacent damaged segments | Restored: one query | Since segments are fetched in batches, the original case passes. Of the pairs that start at 1 to 109, six straddle two batches and still need two queries, so one of them is an expected failure |
| E10: a feed across segments that release 0.1 pruned | Not restored | The end of a page depends on the bank's rejections, which that index omits. A replica that skipped the segments would answer differently from one that holds them. `archive fetch` restores the feed |
| E11: ISO 20022 ids without a digit; agents named by BIC and by `MmbId` | Expected failures, with rows | `confirm_a_repeat_whose_id_has_only_letters`, `separate_agents_named_by_bic_and_by_member_id` |
| E12: malformed HTTP | Not restored | The HTTP library answers before any handler. Nothing is sent to the ledger, and the manual now states the exception |
| E20: the final cursors of two feeds | Not restored; the old test was wrong | Each query adds a record, and the SDK resends one that executes before f+1 connections exist. The events are still compared exactly |
| E22: `benchmarks/faults/national.csv` | The two gaps are 5 s shorter again | The first kill stays earlier, which places it before the image that is due. Not run since |
| E23: `forget-redated-repeat` | Unchanged | With the id index, the mutant pays nothing twice within seven days, so the process test's `DuplicateExecution` cannot show it |
| E24: unit tests of credit | Replaced with their mechanism | See the checks of credit above |
| E31 to E33: models that changed with their fixes | Unchanged | The handshakes remain a known issue. No real run has measured the feed's window while the ledger is slow |
| E34, E35, E37 | Deleted with their mechanisms | The word lists, the encodings of ids and the search by time no longer exist |
| E36: `change_no_setting_of_the_host_process` | Restored for the whole SDK | It compares the caught and ignored signals instead of the handlers' addresses |

## The exemptions of the simulator and the checker

Their author wrote these rows, and nobody else has checked them.

| Exemption | Now | What remains, and why |
|---|---|---|
| E25: P3 only within an epoch, and forgotten with a new operator | Both checks compare by key, on any machine and under any operator. Votes for slots and checkpoints are compared across epochs | Suspects, timeouts and reports are compared within their epoch. An epoch starts in the view of its seal, while the old voters may have passed any number of later views before the seal was stable. So equal numbers are different views, with other voters, and each signature covers its epoch. Unique numbers would change the released proofs |
| E26: `history_unavailable` and `too_old` were never compared | Either is accepted only for a query whose faultless execution reads an expired record, and with that execution's sequence. It must be `too_old` without an archive, and `history_unavailable` with one | The check does not know whether the replica lacked the segment at that moment |
| E27: a lossless reset forgot later epochs | It is a violation if a later epoch has committed a block. Only the next epoch's start checkpoint is dropped, and no answer may come from it | That epoch begins again with another fingerprint, so its start must be dropped |
| E28: the operators' sequence numbers counted as explained | Each is a write of the history: it must respect real time, share its sequence with no other, and execute once | It changes no account in the model |
| E29: no twins in `membership`; an observer need only be ready | It draws twins like the other profiles, in place of some equivocators. An observer must match a stable checkpoint above the height at the end of the faults | CI still runs 24 of its seeds and 100 of `view-reset` |
| E14: no wait for evidence | The wait and the check of the liar's own conflicts are back. If its view ends without evidence, the other leaders restart until it leads again. The self-signed conflicts stay, and one slot in two epochs is now one | |

`answer_every_call_after_two_replicas_have_diverged_in_turn` passes, and [two directed tests](../bugs/calls-pending-after-two-divergences.md) replace it.
`read-banks-that-ignore-credit` keeps its test, but now expects the new check of shares, which fails before the test's own assertion.

A model that wrote none of them checked those verdicts. It found E7, E8, E10's segments and E20 as strict or stricter, accepted E23, E34, E35 and E37, and did not judge E24. Four were **weaker**:

| Test | Why | Since then |
|---|---|---|
| E36 | Rust's runtime already catches SIGBUS, so the list of caught signals cannot show the replaced handler for which the test was written | It compares handlers and flags again |
| E11 | The expected failures asserted private predicates, and had no upper-case id | They run on real processes and assert the status, beside a control with a digit |
| E10's feed, E12 | A reason, but no expected failure | Both have one, and a row |

It also checked the seven places in which the [record check](../../checks/record/README.md) had been loosened after a violation. The documents permit each, but the rewriting of a cancellation's result had a bug.
The check does not require the order of an urgent transfer and its successor within one offsetting, nor that the deadline of an altered copy with `TM01` has passed.

## Independent checks of the later fixes

Models that wrote none of the changes read the diffs. No limit or seed was loosened.

**As strict or stricter:**

- Images and credit (4ceff083, ad32bb1a, f7bed6e5, def2b475, 49fa7a6d): three former expected failures, the pause of a flooding bank, and the 80% of 1,800 banks, beside a new expected failure at 90%.
- Ids and gateways (110d7b4c, 9816c85e, a652b4b3, 58eefcb0, 116bfac0). The old test of a void after dropped ids could drop the void's own id, and that of an archived look-up required the wrong sequence.
- Resets (c9566410, 683df80a, 2985377c), with the reference model.
- The exemptions E25 to E29 of the simulator and the checker (c3d62260).
- The script of [a restore](../bugs/restore-keeps-expired-details.md) with a larger volume: the old one was wrong, and the new one still fails release 0.4.

| Test | Narrower in |
|---|---|
| `send_slowly_if_a_quorum_lacks_the_grant_of_a_connected_replica` | Its silent replica now responds. The old input has the opposite result by design, in a new test that a far shorter timeout would pass too |
| `admit_few_requests_of_a_bank_with_a_debt_until_its_demand_is_granted` | It sends no empty demand first, and uses no session that opened after the debt |
| `search_an_hour_at_70000_records_per_second_for_rows_of_release_0_4` | Its replacement of 110d7b4c checked only a continued search |
| `keep_rejection_final`, `reject_a_partial_posting_of_an_unknown_hold_for_good`, the record check's postings | They pass `--currency`, without which the rejection is no longer final |
| `replace_a_liar_and_rotate_keys_through_power_losses` (E14) | It waits for the evidence again, but no longer for two checkpoints under the liar |
| `answer_every_call_after_two_replicas_have_diverged_in_turn` | Two directed tests replace it. Its seed passes, but is no longer in CI |
| The mutation `read-banks-that-ignore-credit` | It expects the new invariant, and no longer proves the test's own assertion |
| A resumed observer's two tests (303f2301) | Neither asserts the phase `catching_up` on a stale certificate |
| `keep_evidence_against_equivocating_leader` | It may make up to 20 attempts, so a product that often missed equivocations would pass. Only the first version of that change was checked |

The wait for the WAL in `keep_a_blocked_account_of_a_dropped_block` is as strict.

**The record check at 33d461e4.** Four runs with 313,000 writes had no violation: default faults, a midnight, expiring ids, and lossy resets. A fifth found [two first returns](../bugs/racing-returns-both-claim-first.md).
The self-test missed 2 of 59 corruptions on one record and 6 on another; each was detected on some record.

**Speed of these fixes,** 3a1988f5 against 8f609675, in three alternating runs of `benchmarks/measure` for 8 s with round trips of 20 ms:

| Case | p99 before, ms | After |
|---|---|---|
| `month-end` at 70,000/s | 63, 51, 62 | 53, 55, 53 |
| `payments` at 70,000/s | 73, 60, 65 | 65, 65, 67 |
| `month-end` at 350,000/s | 135, 104, 110 | 112, 113, 103 |

## Independent checks of the last changes

Each by reading, by a tester who had not made the change.

| Change | Verdict |
|---|---|
| Four set-ups wait until a segment has left the state (d726607c) | The old ones were wrong. As strict |
| `settle_offer` accepts the offer that it has looked up | As strict. `check_acceptance_of_resent_offer` covers the acceptance by key |
| An expected failure has `OCT27` instead of `OCT1` | As strict. `OCT1` is fixed, and asserted in two tests |
| The last version of `keep_evidence_against_equivocating_leader` | The old test required evidence that the liar need not produce, but the new one is slightly weaker. It would be as strict if it retried only when no honest replica has received both versions. That is not done |
| `skip_pruned_segments_after_five_disks_are_replaced` waits for `archive status` before each export, because a slow replica could still be refilling | As strict. The race was found by reading |
| The record check allows `ambiguous_offer` (b7f33863) | As strict, and it adds the converse check. It models neither rules 4 nor postdated ids |
