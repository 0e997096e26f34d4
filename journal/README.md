# Journal

What was tried, what was measured and why the design is as it is. A page's figures are those of the
commit that it names; [the manual](../README.md#documentation) describes today's product. Pages marked
"0.1.0" are about code that has since been replaced.

Each `bug_*.md` records one bug: its finder, symptom, cause, fix and test.

## Congestion control

- [One control law for links and access links](rate_controller.md)
- [Reserving room for a reply](reply_reservation.md)
- [Transfers kept the rate of a dip](bug_uploads_kept_the_rate_of_a_dip.md)
- [Which estimators earn their code](estimator_ablation.md)
- [The ramp of a relayed pull](ramp_of_a_relayed_pull.md)
- [The remaining misses of P4](remaining_p4_misses.md)
- [Reordering, and loss of whole batches](reordering.md)
- [Kernel shapers, varying links and Wi-Fi](shapers_and_wireless.md)
- [Starting behind a shaper](startup_behind_shapers.md)
- [Stalls of the host](host_stalls.md), and [a test that counted the standby's turns](bug_batching_test_counted_standby_turns.md), and [an office's uplink during them](stall_buffer.md)
- [Pulling through the nearest office](nearest_last_hop.md)
- [Which congestion controller](controller_choice.md)
- [The comparison controllers](comparison_controllers.md)
- [The link's rate controller](link_control.md) (0.1.0)
- [Links over TCP](tcp_links.md) (0.3.0)
- [Failover over TCP, and the policer of a whole home](tcp_failover.md) (0.3.0)
- [Shorter headers for bulk packets](compact_headers.md) (0.3.0)
- [Uplink shaping and the downlink ceiling](access_links.md) (0.1.0)
- [An uplink shared by hundreds of slow links](shared_uplink.md) (0.1.0)
- [Finding blind spots with one-factor sweeps](blind_spots.md) (0.1.0)
- [What generated scenarios found](generated_scenarios.md) (0.1.0)
- [Other networks on real processes](real_process_variants.md) (0.1.0)

## Streams and loss repair

- [Scheduling by attained service](stream_scheduling.md)
- [Large replies beside another office's bulk](preemption.md)
- [Letting a demoted stream catch up](catch_up_trials.md), after [pipelined lookups stayed bulk](bug_pipelined_lookups_stayed_bulk.md)
- [Stream flow control and memory](stream_flow_control.md)
- [Closing and refusing streams](stream_close.md)
- [One deadline rule, and idle streams](stream_deadlines.md)
- [Repairing interactive loss](loss_repair.md)
- [The erasure code and its size](erasure_code.md)
- [Ending a forwarded TCP connection](socket_bridge.md)
- [Real host names and ports, and SMB beside a copy](host_names.md) (0.3.0)
- [A claimed name must not lead elsewhere](unknown_host_names.md)
- [The local API](local_api.md)
- [A wire format that can grow](protocol_evolution.md)

## Routing and failover

- [Choosing routes](route_selection.md)
- [Leaving a degraded route, and one memory of bad hops](hop_state.md)
- [When to return to a route, and bulk after a degradation](returning_routes.md)
- [Collapses after a degradation, and what routing can lose](routing_ablation.md)
- [A session left a home relay for a narrower path](bug_session_left_home_relay_for_narrower_path.md)
- [A relay treated a fast display as one pull](bug_relay_demoted_fast_display.md)
- [A home that moved kept to a far office](bug_moved_home_kept_far_office.md)
- [A latency map of sites](latency_map.md)
- [Herding](herding.md)
- [Relays that fail, return or become lossy](relay_churn.md)
- [A relay's owner comes first](relay_owner.md)
- [Failover where the remaining routes are narrow](mass_failure.md)
- [Failovers that took over 3 s on real daemons](failover_deadline.md)
- [SERVICE.any and graceful restarts](anycast.md), and [late errors after lost first packets](bug_late_anycast_errors.md)
- [Waiting anycast streams stalled their opener](bug_waiting_anycast_streams_stalled_the_loop.md)
- [One late answer delayed `unreachable`](bug_late_answer_delayed_unreachable.md)
- [When a home's network changes](home_network_changes.md)
- [Routes to the peers of a release](routes_to_peers.md), and [the first request to one](bug_first_request_took_the_route_of_pieces.md)

## Overload, CPU and scale

- [Stable overload](overload_stability.md)
- [Two overload tests that a redraw failed](marginal_overload_tests.md)
- [Admission by queueing time](queue_time_admission.md)
- [Admission of large messages](large_message_admission.md)
- [An overload by large messages was never refused](bug_large_messages_were_never_refused.md)
- [Trials of many downloads starved pulls](bug_trials_starved_pulls.md)
- [Pools of clients were refused as an overload](bug_pools_of_clients_were_refused.md)
- [Two queues that were in the test's client](stalled_test_clients.md)
- [Overloads that admission could not see or stop](open_stream_limit.md)
- [A fair share for each member](fair_share.md)
- [The collapse of a large office](office_collapse.md)
- [A surge of requests on open streams](surge_on_open_streams.md) (0.3.0)
- [Uploads to one office, and what else an office spends](uploads_to_one_office.md) (0.3.0)
- [Many uploaders into one downlink](many_uploaders.md)
- [Batching bulk when CPU time is short](bulk_batching.md)
- [Bulk on cores that are shared or stall](shared_cores.md)
- [Why 1,003 daemons on one machine are slower than in 0.3.0](wake_ups_on_one_machine.md)
- [Interactive overload (P5)](overload.md) (0.1.0)
- [CPU time per packet and per wake-up](cpu_per_packet.md)
- [The CPU time of a home in a release](cpu_of_a_home.md)
- [The packets and wake-ups of a home](packets_of_a_home.md)
- [A profile-guided build](profile_guided_build.md), which was not adopted
- [The cache misses of a large office](cache_misses.md) (0.3.0)
- [An office on 10 Gbit/s](data_plane.md)
- [The CPU time of a large office](large_office.md)
- [Offloading an office's system calls](offloaded_system_calls.md)
- [CPU cost and the host's share of latency](cpu.md)
- [The daemon's event loop](event_loop.md)
- [Where the time goes](where_the_time_goes.md)
- [Why real daemons are slower than simulated ones](real_versus_simulated.md)
- [Scale: control traffic at an office](scale.md)
- [Deferring sessions in a cold start](cold_start.md)
- [Serving a queue that drains](draining_queues.md)
- [A deferred session delayed its streams' errors](bug_deferral_delayed_errors.md)
- [A late office stopped bulk on its links](bug_late_peer_stopped_bulk.md)
- [`vantage-office-load` reported its own lag](bug_office_load_reported_its_own_lag.md)
- [Lost rejections made a running office unreachable](bug_lost_session_rejections.md)
- [Requests that filled a relay starved its pulls](bug_requests_starved_pulls_of_a_relay.md)
- [One download capped another member's display](bug_download_capped_a_display.md)
- [One member's load got another's requests refused](bug_one_member_got_others_refused.md)
- [A queue at a large office blocked failovers](bug_input_queue_blocked_failover.md)

## Membership, transfers and operation

- [True diagnoses, or "unknown"](status_diagnosis.md)
- [The health names what makes requests fail](health_of_services.md)
- [One membership log with named voters](membership_log.md)
- [Each decision names the state that it rests on](decisions_from_the_log.md)
- [What an office must know before it answers](catching_up.md)
- [Removing an office keeps what it confirmed](office_removal.md), and [which homes a theft revokes](bug_members_listed_a_revoked_home.md)
- [Homes of a stolen office](bug_retirement_readmitted_revoked_home.md) and [replaced machines](bug_takeover_ended_with_its_office.md) that returned, and [two joins of one machine](bug_repeated_joins_of_one_machine.md)
- An office's start with [a wrong clock](bug_wrong_clock_gave_an_office_a_lease.md) or [a revoked signer's policy](bug_office_waited_for_a_policy_that_it_refused.md)
- [Changing groups without touching the member](groups.md), and [their limit](bug_concurrent_additions_exceeded_group_limit.md)
- [Central policy and remote support](policy.md)
- [One readiness rule and one lease](membership_readiness.md)
- [One set of offices and one quorum rule](office_quorum.md) (0.2.1)
- [Membership that fails closed](fail_closed_membership.md)
- [Identity, revocation and setup keys](identity.md)
- [Enrolment and renewal](enrolment.md)
- [Replicating the directory](directory.md)
- [Transfers as transactions](transfer_transactions.md)
- [The cost of one put](cost_of_a_put.md), beside [other puts](bug_simultaneous_puts_nearly_stopped.md), [many files](bug_put_listed_its_whole_directory.md) and [few descriptors](bug_deep_puts_had_unknown_outcomes.md)
- Waiting for [the first answer](bug_transfer_failed_before_the_first_answer.md), [a stalled origin](bug_swarm_waited_for_a_stalled_origin.md), [a stalled hash cache](bug_stalled_state_disk_stopped_shares.md) and [an equal DNS question](bug_equal_tcp_question_was_refused.md)
- The limits of [queued writes](bug_first_writes_exceeded_the_memory_limit.md), [a tree's depth](bug_deepest_directory_took_no_file.md) and [the access log](bug_burst_exceeded_the_access_log_size.md)
- [The precondition starts with the command](command_age.md), also after [a step of the clock](bug_clock_step_reordered_transfers.md) or [a move of a symlink](bug_delayed_put_followed_a_moved_symlink.md)
- [Telling a missing source from an empty one](absence_is_not_deletion.md)
- [A record holds only for the storage that it was written for](storage_identity.md), and [a scan judges the handles that it reads](bug_scan_read_a_remounted_disk_as_empty.md)
- Records of a share: [a forgotten disk](bug_share_forgot_a_disk_without_its_record.md), and [a damaged storage ID](bug_damaged_storage_record_was_replaced.md)
- A `get` after [a full temporary directory](bug_failed_snapshot_was_reused.md), and [an office that shares only after a stall](bug_get_missed_an_office_that_shared_later.md)
- Commits [without free inodes](bug_put_without_inodes_changed_the_tree.md), and [beside one that ends on FUSE](bug_waiting_get_inspected_a_removed_directory.md)
- [What may delete retained data](retention_rules.md)
- [A version is the root of a Merkle manifest](transfer_manifest.md)
- [The speed of transfers from one source](transfer_speed.md)
- [Builds travel between their readers](peer_distribution.md)
- [6,000 readers at one origin](crowd_at_an_origin.md)
- [A transfer is one version of a tree](transfer_versions.md)
- [Mirrors, `any:`, `--reuse` and rate limits](mirrors.md)
- [The order of a mirror's builds](mirror_order.md), and [what it takes from an origin that has lost its past](mirror_epochs.md), with [the states that it has not recorded](bug_unrecorded_scan_times.md)
- [The position of a state that is fetched before its scan](mirror_unscanned_states.md), [a power loss at the publisher](bug_power_loss_undid_a_publication.md), [a sync of the disk above a share](bug_sync_of_the_disk_above_a_share.md), [a copy restored in place](bug_copy_restored_in_place.md), [an exit on a full Btrfs disk](bug_exit_on_a_full_copy_on_write_disk.md) and [a damaged scan clock](bug_damaged_publication_was_overwritten.md)
- [Concurrent syncs at the descriptor limit](bug_concurrent_syncs_omitted_files.md)
- [Writes that change no timestamp](mirror_unstamped_writes.md)
- [File transfer](file_transfer.md) (0.1.0)
- [Running the daemon in an imperfect environment](daemon_operation.md)
- [A program for older distributions](portable_build.md) (0.3.0)
- [A Windows home node](windows.md) (0.3.0)
- [The access log](access_log.md)
- [Two outcomes that the sender cannot know](unknowable_outcomes.md)
- [Which documented limits hold for any design](limits_of_any_design.md)
- [Where a proxied HTTP exchange ends](bug_proxy_stopped_upload_after_early_success.md), and [whether it was complete](bug_proxy_truncation_read_as_complete.md)

## Measurements and checks

- [The baseline commit](baseline_commit.md)
- [Baselines](baselines.md)
- [Where the time and the link go](latency_budget.md)
- [Promise check](promise_check.md)
- [Fault testing](fault_testing.md)
- [The recovery campaign](recovery_campaign.md)
- [The package under a running systemd](systemd_check.md)
- [Leads about transfers that led to no change](transfer_leads.md)
- [Failover to a late peer](late_peer_failover.md)
- [Bulk streams that stall on working routes](stalled_bulk.md)
- [Fault testing of transfers and membership](command_fault_testing.md)
- [Independent tests of the fixes in 0.4.0](independent_tests_0_4_0.md)
- [The changes to admission and failover at full size](fair_shares_at_full_size.md)
- [The daemon under sanitizers](daemon_under_sanitizers.md)
- [An independent check of 0.3.0](independent_check_0_3_0.md)
- [The final check of 0.3.0](final_check_0_3_0.md)
- [An independent check of quorums, policy and host names](administration_check.md)
- [An independent check of transfers as transactions](transfer_check.md)
- [An independent check of releases, the data plane and TCP links](release_check.md)
- [An independent check of the streams' promises](stream_check.md)
- [The network model and the simulator](simulator.md)
- [The WAN emulator](emulator.md)
- [Dividing the emulator among threads](emulator_shards.md)
- [Generating paths that degrade](degrading_paths.md)
- [Architecture review](architecture_review.md)
