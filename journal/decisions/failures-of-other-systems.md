# Failures of other systems

Thirty-five faults from public reports on consensus systems, databases and signature libraries. Every
row has a test. The last column says where the tests cover less than the fault.

| | Fault | Tests | Not covered |
|---|---|---|---|
| 1 | A power loss undoes the rename of the last-signed record | `sign_no_conflicting_proposal_after_power_loss_just_after_a_vote`, `keep_synced_appends_after_power_loss_at_every_operation` | |
| 2 | The last vote is never synced | `release_no_signature_before_sync_returns` | |
| 3 | A quickly restarted leader proposes twice for one slot | `give_up_the_view_when_the_leader_restarts_after_one_peer_has_its_proposal` | |
| 4 | A resend builds a vote that an earlier timeout forbids | `sign_no_vote_for_a_certificate_that_arrives_after_the_timeout`, `report_high_certificate_and_stop_voting_at_timeout` | Pruning between the timeout and the resend is left to random seeds |
| 5 | A replica restored from an old copy does not ask what it signed | `sign_only_in_later_views_after_a_wipe_or_rollback_although_a_peer_understates`, `vote_only_in_later_view_after_rollback` | |
| 6 | Restarted replicas stay silent because record and log disagree | `repeat_recorded_votes_after_three_replicas_crash_between_voting_and_committing` | |
| 7 | A torn or empty voting record causes a crash loop | `drop_append_torn_at_every_offset`, `report_any_missing_or_truncated_file` | |
| 8 | A partial last WAL record needs manual repair | `keep_synced_appends_through_repeated_faults_including_during_recovery` | |
| 9 | Synced WAL records are damaged | `rejoin_after_damage_to_the_wal_of_two_replicas`, `recover_from_damaged_wal` | |
| 10 | Data passes for durable after a failed sync | `exit_at_a_failed_sync_or_full_disk_and_recover_after_power_loss`, `stop_with_cause_after_disk_error_and_recover` | |
| 11 | The WAL is deleted although the snapshot's sync failed | `stop_on_a_failed_sync_and_keep_every_durable_checkpoint`, `stop_with_cause_after_disk_error_and_recover` | |
| 12 | Acknowledged writes are lost | `keep_saved_transfers_when_all_lose_power_and_five_return`, `keep_saved_transfers_through_repeated_total_power_loss` | |
| 13 | A crash leaves a snapshot half installed | `survive_power_loss_at_every_operation_of_a_state_transfer` | |
| 14 | A stored position is ahead of the stored changes | `survive_power_loss_at_every_operation_of_votes_checkpoints_images_and_expiry`, `replay_the_archive_from_genesis_and_name_a_damaged_segment` | |
| 15 | Bad or missing last chunks make a download loop | `finish_a_transfer_despite_two_byzantine_peers_and_repeated_kills`, `store_no_record_that_a_peer_has_altered`, `resume_transfer_after_crash` | The lies hit random chunks, not specifically the last |
| 16 | Peers prune faster than a transfer finishes | `refill_from_slow_peers_while_their_retention_moves`, `bound_peers_disks_while_a_receiver_stalls_beyond_the_retention` | Scaled down, not at peak load |
| 17 | A peer advertises a false target | `catch_up_while_two_peers_serve_bad_state` | |
| 18 | Snapshots cause leader changes | `keep_the_view_while_slow_disks_serve_two_transfers` | Small state; no test asserts on latency |
| 19 | A needless catch-up repeats forever | `rejoin_without_state_transfer_or_view_change_when_current_or_one_block_behind` | |
| 20 | Restarted replicas do not count their own timeouts | `count_own_stored_timeouts_when_the_last_five_replicas_restart` | |
| 21 | A restart forgets views that ended by timeouts | `resume_in_the_latest_view_after_views_that_ended_only_by_timeouts` | |
| 22 | Lost view-change messages are never resent | `change_view_although_three_replicas_miss_the_first_copy_of_each_message` | |
| 23 | A long outage ends in a storm of view changes | `bound_the_message_rate_during_a_long_loss_of_quorum` | |
| 24 | One failed or slow replica slows all | `resume_commits_after_any_two_replicas_crash_or_are_cut_off`, `replace_a_slow_or_censoring_leader` | That latency settles is a benchmark, not a test |
| 25 | Execution is not deterministic | `produce_identical_bytes_under_other_seeds_and_restart_points` | Execution has one thread, so thread counts are not varied |
| 26 | Replicas sign different checkpoints | `stop_answering_and_repair_after_divergence`, `repair_three_replicas_that_diverge_in_turn_under_load`, `certify_and_prune_nothing_when_three_replicas_diverge` | |
| 27 | Batch and single signature verification disagree | `accept_small_order_signatures_alone_and_in_batches`, `reject_invalid_signatures_alone_and_in_batches` | At the verifier, not on a cluster |
| 28 | A second valid signature replays a payment | `bind_request_signature_to_every_byte_and_to_cluster`, `return_the_first_outcome_in_the_same_block_later_and_after_a_restart` | No test sends a cluster one request with two valid signatures, or compares certificates from different signers |
| 29 | An old request executes again after its session is gone | `answer_too_old_only_after_both_retention_limits`, `agree_with_the_model_through_expiry_and_restarts`, `apply_a_trace_once_however_often_it_runs` | Few banks, not 1,800 |
| 30 | A paused leader serves stale reads | `answer_no_stale_read_after_a_paused_leader_resumes`, `reflect_saved_transfers_in_reads_after_paused_leader_resumes` | |
| 31 | A leader that hides proposals blocks clients | `answer_banks_when_the_leader_hides_proposals_and_two_replicas_send_no_replies` | |
| 32 | Connections stay silent after a partition heals | `resume_commits_after_a_partition_without_a_quorum`, `resume_commits_after_silent_partition_without_quorum` | Traffic is blocked above the kernel, so TCP's own back-off does not occur |
| 33 | A dead connection outlives a one-way cut | `rely_on_a_replica_that_restarted_behind_a_one_way_cut`, `close_and_redial_silent_link_once_it_carries_traffic` | The one-way cut is simulated |
| 34 | Votes for future views exhaust memory | `bound_memory_under_flood_of_future_views`, `disconnect_peer_that_stops_reading_and_serve_others`, `serve_banks_during_floods_of_a_peer` | |
| 35 | A claimed size causes a huge allocation | `reject_oversized_header_before_the_payload`, `refuse_every_damaged_manifest`, `refill_an_empty_disk_despite_two_faulty_peers` | |
