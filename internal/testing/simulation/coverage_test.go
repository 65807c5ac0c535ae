package simulation

// requiredCounters lists the probes, faults and outcomes that any run of at
// least the given number of seeds must reach. Each is expected 10 times or more
// in that many seeds, so a miss means that the branch is no longer tested.
var requiredCounters = map[uint64][]string{
	fixedSeedCount: {
		"append.committed", "append.conflict", "append.dependency_failed", "append.duplicate", "append.idempotency_key_reused",
		"append.invalid_argument", "append.limit_exceeded", "append.outcome_unknown", "append.overloaded", "append.unavailable",
		"connection to a stale address",
		"count", "crash at a file operation", "disk rolled back", "disk wiped", "gateway.append_retried",
		"gateway.commit_batch_resent", "gateway.lease_expired", "gateway.lookup_hedged", "gateway.outcome_unknown",
		"gateway.prepare_resent", "record split", "membership_delta_gap", "node destroyed", "node drained", "read", "read continued",
		"replica.checkpoint_damaged", "replica.copy_requested", "replica.feed_catch_up", "replica.feed_source_switched",
		"replica.fence_dropped_records", "replica.fetch_requested", "replica.index_damaged", "replica.index_out_of_space",
		"replica.lookup_abandoned", "replica.partition_rebuilt", "replica.partition_retired", "replica.prepare_after_fence",
		"replica.prepare_refused_disk_full", "replica.prepare_refused_feed_lag", "replica.prepare_refused_write_backlog",
		"replica.record_damaged", "replica.record_repaired", "replica.segment_compacted", "replica.transfer_timeout",
		"replica.copy_refused", "replica.prepare_refused_copying",
		"replica.write_out_of_space", "sequencer_acknowledged_entries_lost", "sequencer_batch_below_watermark",
		"sequencer_batch_resent", "sequencer_disk_full", "sequencer_fenced_leader_deposed", "sequencer_lease_expired",
		"sequencer_log_damaged", "sequencer_log_tail_discarded", "sequencer_map_outdated", "sequencer_request_deferred",
		"sequencer_response_fenced", "sequencer_silent_voter_fenced", "sequencer_slow_leader_disk",
		"health.degraded", "health.healthy", "health.ready_false", "health.ready_true", "health.unavailable",
		"replica.disk_operation_repeated", "sequencer_write_repeated", "gateway.forward_timeout", "gateway.prepare_forwarded",
		"gateway.relay_switched", "sequencer_gateway_redirected", "sequencer_scan_abandoned",
		"sequencer_snapshot_installed", "sequencer_vote_below_floor", "sequencer_voter_change", "stop after a disk error",
		"commit after a handoff", "gateway.conflict_delayed", "gateway.handoff_awaited", "gateway.lock_lost", "gateway.lock_wait_timeout",
		"lock yield", "lock_append_waited", "lock_appends_timeout", "lock_grant_resent", "lock_handed_off", "lock_handoff_timeout",
		"lock_ignored", "lock_note_delivered", "lock_retry_committed", "lock_retry_timeout", "lock_revoked", "lock_tentative_state_failed",
		"append.fenced", "key.committed_false.fence_false", "key.committed_false.fence_true", "key.committed_true.fence_false", "key.committed_true.fence_true",
		"client.refusal_in_doubt", "client.resent_after_outcome_unknown", "client.resent_after_overloaded", "client.resent_after_unavailable",
		"decide.commit_missed", "decide.conflict", "decide.cut_member_committed", "decide.handoff", "decide.refold", "decide.replay", "decide.run_outdated",
		"decide.second_chain", "decide.unexpected_write", "decide.unportable_fold", "decide.writes_forgotten",
		"check.committed_state.conflict", "check.committed_state.passed", "check.handoff.dependency_failed", "check.handoff.passed",
		"check.tentative_state.dependency_failed", "check.tentative_state.passed",
		"decision.committed", "decision.forwarded", "decision.key_reused", "decision.limit_exceeded", "decision.outcome_unknown",
		"decision.refused", "decision.repeated", "decision.token_outdated", "decision.unavailable",
		"subscription.detached", "subscription.group_update", "subscription.resumed", "subscription.shared_update",
	},
	5_000: {
		"sequencer_handoff_lost",
		"replica.index_damaged_at_start", "replica.replay_gap", "replica.replay_record_damaged", "replica.sweep_finished",
		"sequencer_attempt_fenced", "sequencer_bootstrap_abandoned", "sequencer_log_repaired",
	},
	50_000: {"replica.unapplied_record_damaged", "sequencer_proposal_dropped"},
}
