"""Selects the tests that `make test` leaves to `make test-all`.

A test is slow if it has the marker ``slow``, or if its ID starts with one of ``SLOW_PREFIXES`` and with none of
``FAST_PREFIXES``. IDs are relative to this directory.
"""

SLOW_PREFIXES = (
    # Real nodes, a browser or an earlier release.
    "administration/",
    "node/cluster/",
    "release/",
    "system/",
    "deployment/test_advised_commands.py",
    "deployment/test_helm_chart.py",
    "logs/test_encoder.py",
    "logs/test_pool_inputs.py",
    "logs/test_validation_logs.py",
    "model/test_export_command.py",
    "node/test_admission.py",
    "node/test_api_limits.py",
    "node/test_late_uploads.py",
    "node/test_membership.py",
    "node/test_reported_failures.py",
    "node/test_revoked_reader.py",
    "node/test_route_guards.py",
    "node/test_slow_metadata.py",
    "node/test_slow_nodes.py::test_slow_node_loses_its_sites_and_etcd_leadership_until_it_recovers",
    "node/test_stuck_rounds.py",
    "site/test_commands.py",
    "site/test_enrollment.py",
    "storage/blobs/test_archive",
    "storage/blobs/test_interrupted_archiving.py",
    # Searches, sweeps and many rounds of training.
    "known_issues/",
    "aggregation/test_calibration.py",
    "aggregation/test_changed_loader_inputs.py",
    "audit/test_harm.py::test_coalition_leaves_half_of_the_improvement",
    "audit/test_ranges.py::test_calibration_refuses_a_pool_whose_honest_traces_leave_the_ranges",
    "deterministic/test_clock_rates.py",
    "deterministic/test_cross_check.py::test_lost_region_is_replaced_once",
    "deterministic/test_forged_administration.py",
    "deterministic/test_membership_search.py",
    "deterministic/test_node_faults.py",
    "deterministic/test_node_loss.py",
    "deterministic/test_schedules.py",
    "deterministic/test_stripe_faults.py",
    "deterministic/test_withheld_answers.py",
    "deterministic/test_wrong_sums.py::test_every_round_publishes_the_replayed_revision",
    "deterministic/test_wrong_timeouts.py",
    "logs/test_fault_properties.py",
    "site/test_crash_recovery.py",
    "site/test_directory_sweep.py",
    "site/test_exports.py",
    "site/test_local_faults.py::test_damage_to_any_file_fails_no_audit_and_accuses_no_pool",
    "site/test_site_model.py::test_rotation_with_an_encoder_is_used_only_while_it_helps",
)
FAST_PREFIXES = (
    "administration/test_command_line.py",
    "administration/test_explanation.py",
    "administration/test_invitation_files.py",
    "administration/test_pool_config_file.py",
    "administration/test_roster.py",
    "node/cluster/test_guard.py",
    "release/test_format_vectors.py",
    "release/test_stored_state.py::test_bundle_replays",
    # One real pool for each of the first promises.
    "node/test_admission.py::test_concurrent_answers_on_different_nodes_record_exactly_one",
    "system/test_node_faults.py::test_killed_nodes_lose_no_delta_and_publish_one_revision",
    "system/test_rounds.py::test_round_below_quorum_is_skipped",
)


def is_slow_test(node_id: str) -> bool:
    name = node_id.removeprefix("tests/")
    return name.startswith(SLOW_PREFIXES) and not name.startswith(FAST_PREFIXES)
