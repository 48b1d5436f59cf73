# The threat model, clause by clause

Each clause of [the threat model](../docs/threat-model.md) was held against a test. **Bold** tests are new. Names that end in `.py` or `.rs` are files under `crates/*/tests`, and `test_` is left off the Python tests' names.
The new ones were run. Of the others, some were read and the rest were matched by their names. No clause was found to be false of the code, but three said too little:

- `[tls]` does not cover etcd, and a listener on a plain etcd's network has every key's secret.
- A listener can repeat a link until its time, which may be a week and not 15 minutes.
- A stolen session token is of no use without its secret.

## Who is kept out

| Clause | Tests |
|---|---|
| A stranger reads no private bucket and changes nothing | `only_a_key_with_the_right_gets_in`, for every operation, as `none_is_left_out` checks |
| A key touches no other bucket, even by a copy | The same; `a_copy_must_be_allowed_to_read_its_source`, `an_upload_cannot_be_reached_through_another_bucket` |
| It learns which names are taken | `a_key_with_no_right_learns_which_names_are_taken` |
| A prefix or a session reads, lists and changes no other name | `no_operation_reaches_outside_a_prefix_or_a_policy`, `a_listing_stays_in_its_prefix_wherever_it_starts`, `narrow_attacks.py` |
| Nor does it act as an owner | `inside_them_every_operation_on_an_object_works_and_none_of_an_owner` |
| A lost key or right is useless once that is acknowledged | `a_lost_right_is_of_no_use_to_requests_that_wait_in_a_node_as_it_returns`; the audit's **`settings_rights_and_rules_change_during_faults`** |
| It does not return when etcd is lost or restored | `a_revoked_key_stays_revoked`, `withdrawn_privileges_stay_away_under_a_rebuilt_registry`, `a_restored_registry_does_not_bring_a_revoked_key_back_while_the_disks_are_closed` |
| A link does nothing that was not signed | `a_presigned_url_cannot_be_changed`, `an_unsigned_header_cannot_turn_a_put_into_a_copy`, `a_presigned_url_has_no_more_rights_than_its_key_and_none_if_any_character_changes` |
| Nor does a form | `nothing_outside_the_policy_gets_in` |
| Neither begins after its time | `a_presigned_url_expires_and_lasts_a_week_at_most`, `a_policy_must_be_signed_and_in_date` |
| Nor after its key's | **`a_link_or_a_form_does_not_outlast_its_key_or_its_session`** |
| The same for Version 2 | All of those but the form's policy sign both ways; `one_reading.py` |
| The admin port shows and does nothing without the token | `every_path_needs_the_token`, `every_command_needs_the_token`, `the_metrics_name_a_bucket_only_to_the_holder_of_the_token`; `handing_over.rs` for the text of `/health/whole` |
| A download link is for one object | `a_link_of_the_console_is_for_one_object_and_a_while`, `a_link_of_the_console_does_not_outlast_its_bucket` |
| No object or key runs script in the console | `the_console_shows_the_truth_and_runs_nobody_elses_script` |
| Nobody is heard on a node's port without the secret | `a_node_without_the_secret_can_neither_join_nor_call` |
| Traffic between nodes cannot be read or changed | `calls_that_queue_up_share_tls_records_and_cannot_be_read_on_the_wire`, `a_bit_flipped_on_the_wire_breaks_the_call_and_the_next_one_redials` |
| Nor that of clients, with `[tls]` | `neither_port_answers_in_the_clear`, `both_ports_speak_tls_1_2_and_1_3_to_a_strict_client` |
| No secret is logged, or in a file that others can read | `no_secret_is_in_the_fullest_log_or_in_a_file_that_others_can_read`, `the_access_log_says_who_did_what_and_has_no_secret` |
| A node refuses such a file | `each_mistake_is_named_before_any_disk_is_touched`, now also for **the token, the key of `[tls]` and the key for etcd** |
| Nonsense ends no node | `fuzz.py`, `no_mixture_of_requests_makes_a_node_fail` |
| No client exhausts its memory or shuts others out | `attacks.py` and `crowds.py`, with TLS and without |
| Or fills its log | `assert_logged` in `attacks.py`, `bad_greetings_do_not_fill_the_log_whatever_its_level` |
| A creator of buckets does not fill the registry | `an_owner_changes_its_bucket_without_end`, `a_key_that_has_created_too_many_buckets_is_refused_until_it_is_allowed_again`, `tags_on_full_disks.py` |
| Or hold up a revocation | The first of those; `a_key_is_revoked_while_its_holder_keeps_changing_cors_rules` |

## Who is trusted

| Clause | Tests |
|---|---|
| The token does everything, and there is no lesser one | `every_path_needs_the_token`, `a_key_works_on_every_node_until_it_is_revoked` |
| It is changed by a restart | `a_node_that_restarts_with_a_new_admin_token_refuses_the_old_one` |
| The cluster's secret reads, changes and destroys everything, and its lies are believed | **`so_has_whoever_has_the_clusters_secret`**, by way of the embedded registry. No test forges a replica's answer on real processes |
| Nodes survive malformed messages | `no_message_makes_a_node_panic_or_allocate_without_bound` |
| The secret can be changed | `the_clusters_secret_is_changed_without_a_failed_request` |
| The token, `state_dir` and `save-settings` give every key's secret | `the_registry_and_the_admin_token_give_the_secrets_of_keys`, **`a_file_of_saved_settings_and_a_nodes_saved_map_have_the_secrets_of_keys`** |
| So does etcd, and whoever writes it can do everything | **`whoever_reaches_a_plain_etcd_has_every_secret_and_every_right`** |
| Client certificates keep others from etcd | `etcd_keeps_the_contract_over_tls` |
| A buffering proxy can use an upload's link, form or signature for a week | **`an_uploads_link_form_or_signature_works_for_a_week_after_its_time`**; `only_the_proxy_can_say_when_an_upload_began` |
| A disk has objects in the clear | `a_nodes_files_have_the_secrets_of_keys_and_the_bytes_of_objects` |

## What is left open

| Clause | Tests |
|---|---|
| By default a listener sees objects and the token | `by_default_objects_and_the_token_travel_in_the_clear` |
| It can repeat a request, and change an unsigned body | `a_signed_request_can_be_repeated_and_with_another_body_if_that_is_unsigned`, **`it_can_be_repeated_for_15_minutes`** |
| A flood is refused along with other requests | `three_times_capacity_is_served_in_full_with_a_short_queue_and_refusals_end_with_it`; the audit's `a_crowd_is_turned_away` |
| Clients of one key behind a balancer are alike | `behind_one_balancer_and_one_key_the_slowest_gives_way` |
| 32 addresses hold every handshake | `it_takes_32_addresses_to_hold_every_handshake` |
| Quotas act late, and bind no new bucket | `a_quota_acts_late_and_binds_no_new_bucket` |
| The memory for clients leaves out short answers, and 96 MiB | `only_an_answer_of_over_64_kib_is_charged`; `OVERHEAD_BYTES` in `attacks.py` |
| And reads for other nodes | **`long_reads_for_other_nodes_have_a_budget_of_their_own`** |
| Only its length protects the token | `wrong_tokens_lock_no_guesser_out`; `each_mistake_is_named_before_any_disk_is_touched` refuses a short one |
| A preflight can be costly | `a_preflight_is_compared_with_over_a_thousand_headers` |
| The metrics and health name nodes and disks | `the_metrics_tell_anybody_of_the_disks_and_the_load` |
| A put outlasts its link, and replaces a newer object | `a_presigned_put_that_began_in_time_ends_after_its_link`, now with **a newer object** |
| A revocation stops a put, but no download | `a_body_that_is_held_back_does_not_outlast_its_right`, `a_download_outlasts_its_key` |
| Version 2 signs no condition or lock | `a_version_2_link_for_a_condition_or_a_lock_has_the_signature_of_a_plain_one`, `defaults.Links` |
| A write that carries one is refused | `a_write_cannot_carry_a_condition_which_its_holder_could_drop`, `a_link_cannot_be_about_a_lock` |
| The holder of a put may choose a harmless type | `the_holder_of_a_presigned_put_cannot_choose_how_browsers_treat_the_object` |
| A bucket's name can stop keys for all buckets, but not at a listed host | **`known_issue_a_tenants_bucket_that_is_named_after_the_host_stops_writes`**, `known_issue_a_bucket_with_no_owner_that_is_named_after_the_host_stops_reads`, **`no_bucket_stops_requests_at_a_name_that_is_listed_as_the_clusters_own`** |
| Pages run no script in a shared origin | `only_what_can_run_a_script_is_sandboxed`, `the_host_may_name_the_bucket` |
| No quorum serves a node that has missed a revocation | `a_node_that_a_quorum_has_answered_knows_of_every_revocation`, and the audit's new scenario |
| Credentials that it gives out are useless | **`credentials_that_are_made_after_their_keys_revocation_are_useless`**, which makes them as such a node would |
| A revocation is undone if all is restored | `a_revocation_is_undone_if_the_disks_are_restored_with_all_else` |
| One that got an error may not last | **`a_revocation_that_was_answered_with_an_error_need_not_outlast_a_restore`** |
| Nor one made under 13e223f | None of its own: see below |
| A session token shows its policy and its key's id | `a_session_token_shows_its_policy_and_its_keys_id` |
| Stolen credentials work until their time or their key's end | `a_session_works_from_any_address_until_its_key_is_revoked`, `keys_and_credentials_end_at_their_time` |
| An unlisted bucket is as secret as its names | `an_unlisted_bucket_gives_objects_and_no_names` |
| Commands are logged, and requests by default are not | `by_default_commands_are_logged_and_requests_are_not` |
| The access log can lose lines, and anybody makes it grow | `lines_that_find_the_disk_full_are_counted_and_spoil_no_later_one`, `a_stranger_makes_it_grow` |

The clause about 13e223f says what that build did not write, and no test of today's code can show that. It would take a build of that commit, which the tests do not have.
Such a revocation is in the registry and on no disk. The test of one that got an error makes that state, and shows that a restore undoes it.
