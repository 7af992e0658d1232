# Evidence for each promise, at 12df1ba

A tester who did not write the code made this check, with scripts that are kept outside the repository. What it marks as broken has an entry in `bugs/`.
Names in backticks with counts are rules that judge a record of requests, summed over six runs: seed 9101 `--one-at-a-time`, 9102 `--operators`, 9103 `--crowded`, 9104 `--nodes 40`, 9106 plain, and 9109 `--nodes 40 --one-at-a-time`. They had 154 faults in all.
"storm" is tests/history/storm.py, seed 9105, with 13 faults. "keeping" is every scene of tests/history/keeping.py but `churn`. The load average was 100 to 680.
"Kept" means only that these occasions showed no violation. It does not clear the README's known issues.

| Id | Judged by, and on how many occasions | Verdict |
|---|---|---|
| A1 | `right_answers` 9,890; bench/run.py case A against the serial JAX answer, 10 runs | Kept |
| A2 | `right_answers` 9,890; `probes_of_A2` 31; storm `same_bits` 1,181 | Kept |
| A3 | `probes_of_A3` 31 | Kept |
| A4 | python/tests/test_mistakes.py (part of 332 passed, 1 xfailed in five files) | Kept in the tests. The known issues stand. |
| A5 | `right_answers` 9,890 | Kept |
| A6 | `jobs_end` 3,653 | Kept |
| A7 | `right_answers` 9,890; `probes_of_A7` 711 | Kept |
| A8 | `right_answers` 9,890 | Kept |
| A9 | `right_answers` 9,890; `one_id_for_one_job` 10,724; `probes_of_A9` 76; storm `nothing_stale` 335 | Kept |
| A10 | python/tests test_stored_values, test_gauge_statements, test_grids_of_files, test_dates (the same 332) | Kept in the tests. The known issues stand. |
| A11 | crates/kernels/tests/same_bits, 10 tests | Kept |
| A12 | `only_models_fail` 3,470; `clients_get_answers` 25,248; storm `only_models_fail` 746 | **Broken**: restore_cancels_a_revoked_users_jobs |
| S1 | `saved_stays_saved` 19,066 | Kept |
| S2 | `saved_stays_saved` 19,066; `copies_are_restored` 2,933; `probes_of_S2` 58; the script `retiring`, 5 turns, 15 results; the script `sickdrain` 5 | Kept |
| S3 | `jobs_stay_known` 12,269; `removed_for_good` 2,952; `privacy` 8,412; `revoking` 8,663; the script `merging`, 6 mergers | Kept |
| S4 | `right_answers` 9,890; `copies_are_restored` 2,933; keeping `damage`, `disks` 2 | Kept |
| S5 | `saved_stays_saved` 19,066; `probes_of_S5` 507; storm `retention` 8, `kept_until_removed` 370; the script `merging` 6 | **Broken**: recovered_ledger_ages_results, merger_ages_and_redates_new_results |
| S6 | `removed_for_good` 2,952; `probes_of_S6` 478; storm 234; the script `merging` 6 | Kept |
| S7 | `saved_stays_saved` 19,066; keeping `loss`, `absence`: 293 checks of 410 and 503; 9,819 never called lost | Kept |
| S8 | `copies_are_restored` 2,933; `draining` 38; `maintenance_ends` 5; the script `sickdrain` 5 (dead, rotten, full and hung disks) | Kept |
| S9 | test_a_result_outlives_two_of_three_machines 1 | Kept |
| S10 | `saved_stays_saved` 19,066; `probes_of_S10` 460; keeping 4,795 dates | **Broken**: the same two as S5 |
| R1 | `jobs_end` 3,653; `bad_machines_are_left` 102 (2 broken) | **Rule broken twice** (seed 9101): own_disk_error_blames_the_holders. Every job ended. |
| R2 | `resumes_from_last_checkpoint` 161; keeping 8; storm 11 | **Broken**: recovered_ledger_forgets_checkpoints |
| R3 | `losses_are_noticed` 10; keeping `workers` 2 | Kept |
| R4 | keeping `workers`: the third kill fails the job, 1 (the count of moves before it is shared with R3) | Kept |
| R5 | `losses_are_noticed` 10; keeping `silences` 4, `memory`; storm 5 | Kept |
| R6 | keeping `silences` 3; storm `no_recovery_without_a_fault` 643 | Kept |
| R7 | `cuts_are_left` 4 | Kept |
| R8 | test_a_straggler_is_shunned... 1; 9 moves by speed in the check, whose answers `right_answers` judged | Kept |
| R9 | `available` 13; storm `available` 4,571 | Kept |
| R10 | `leader_steps_aside` 4 | Kept |
| R11 | `leader_steps_aside` 4 | Kept |
| R12 | keeping `quorum` 2 | Kept |
| R13 | `clients_get_answers` 25,248; `jobs_end` 3,653; `nodes_stay_up` 108 | Kept |
| R14 | `jobs_stay_known` 12,269; `controllers_are_whole` 8,392 | **Broken**: restored_controllers_never_elect. Lead: two leaders for some seconds (the script `two_groups`). |
| R15 | `nodes_stay_up` 108; tests/test_storage_errors.py 5 | Kept |
| R16 | `right_answers` 9,890; `only_models_fail` 3,470 | Kept |
| R17 | `resumes_from_last_checkpoint` 161; keeping `damage` 3 | Kept |
| R18 | keeping `sleeper`, `pauses`, `clocks`, `lone_clock`: 398 results under pauses and wrong clocks | Kept |
| R19 | `stopping_loses_no_work` 6; `draining` 38; `maintenance_ends` 5; the script `slurm` 6 allocations; the script `slurm2` 9 overlapping ones | Checkpoints kept. The script is **broken** after a killed allocation: slurm_script_counts_ghosts |
| R20 | `losses_are_noticed` 3 at 40 nodes; every other rule in the two runs of 40 | Kept at 40 nodes. The loss of several machines together was not judged. |
| R21 | `calibrations` 24 | Kept |
| R22 | test_losing_the_client 2; test_the_embedded_cluster_resumes_only_the_same_job 1 | **Broken** after a lost log: recovered_ledger_forgets_checkpoints |
| R23 | `nodes_stay_up` 108 | Kept |
| D1 | `within_budget` 1,343 | Kept |
| D2 | `refused_up_front` 43; keeping `refusals` 32; tests/test_refusals.py 5 | **Broken**: a job that fits is refused, slurm_script_counts_ghosts |
| D3 | `only_models_fail` 3,470; `clients_get_answers` 25,248; `bad_machines_are_left` 102 (2 broken) | Kept on full disks. The rule that it shares with R1 broke on a dead one. |
| D4 | `only_models_fail` 3,470; `clients_get_answers` 25,248; `saved_stays_saved` 19,066; keeping `room` 3 | Kept |
| D5 | bench/run.py case A, 5 rounds | **Not shown**: 7.7 forward runs, at a load average near 500, so no verdict. The README then listed 5.4 as a known issue. |
| D6 | `within_budget` 1,343; storm `repeats_as_planned` 68 | Kept |
| D7 | test_a_result_that_cannot_be_saved_is_refused_before_any_step 1 | Kept |
| D8 | `nothing_given_twice` 8,386 | Kept |
| Q1 | `small_jobs_start` 31 | Kept |
| Q2 | `stopping_loses_no_work` 6; crates/controller fairness, 21 tests (no real job made way in my runs) | Kept |
| Q3 | crates/controller fairness: no_fault_costs_a_job_its_turn, a_chain_keeps_its_turn_and_its_machine, 2 (no real processes) | Kept |
| Q4 | `one_id_for_one_job` 10,724; `cancelling` 241 | Kept |
| Q5 | `removed_for_good` 2,952; `cancelling` 241 | Kept |
| Q6 | `probes_of_Q6` 102; storm `quotas` 185 | Kept |
| Q7 | `draining` 38; `maintenance_ends` 5; storm `draining` 4 | Kept |
| Q8 | `clients_get_answers` 25,248; `jobs_stay_known` 12,269; `probes_of_Q8` 457 | Kept |
| X1 | `privacy` 8,412; `probes_of_X1` 49; tests/test_security.py; storm 831 | Kept |
| X2 | `revoking` 8,663; `probes_of_X2` 295; keeping 3,360 | Kept |
| X3 | tests/test_security.py, 10 tests in all | Kept |
| X4 | test_a_submission_that_is_no_program_fails_once, test_what_is_past_a_limit_is_refused_unread | Kept in part: nothing judged "never decoded in a node" or the compiler's text. |
| X5 | a search of 30,084 log lines for 484 tokens and keys, 0 found; test_monitoring 3; test_only_the_link_gets_in_and_it_only_looks 1 | Kept. Inputs' values were not searched for. |
| U1 | the script `upgrade` from 282d52d, 2 seeds, 351 answers; the script `versions` 3 kinds of folder; keeping `upgrade` 581 results; tests/test_upgrade.py 7 | Kept |
| U2 | the script `upgrade` 4 jobs; the script `versions` 3; keeping `upgrade` 1 | Kept |
| U3 | the script `versions` 3 (282d52d on a new folder); test_a_node_refuses_the_folder... 1; keeping `upgrade` 2 | Kept. keeping.py reports one violation, which is its own: it expects the words of 0.1.0 from 282d52d. |
| U4 | the script `upgrade` 2 (a node left on 282d52d does not join) | Kept |
