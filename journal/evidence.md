# Evidence for each promise

## For 0.4.0

### One gradient of an hour

At 2c9cf70a, an independent tester ran the coastal model on 64 x 48 x 3 cells for 450,000 steps, with 8 ranks of 8 MiB, on blocks across four nodes of one thread on one
machine of 32 cores. The job is small, and was made long by `--delays`. So that it could not end early, its workers were also paused together for 0.3 s at a time, 11 minutes in all.
**It was saved after 60.8 minutes and 19 faults, with the checksum of an unbroken run on one thread.** It was run once.

A fault came every three minutes. Each was asserted to have hit a living process of the job's machines, and the job to have resumed from no older a checkpoint than it had shown before.
It also moved back to four machines 13 times, which makes 32 recoveries. It repeated 3.4 steps for each step, against 1.0 unbroken, since each recovery loses the snapshots.

| Fault | Seconds until it ran again |
|---|---|
| A worker is killed; paused | 0.9, 1.2; 6.9, 6.8 |
| A node is killed; paused; gets SIGTERM | 1.4, 1.1, 1.2; 4.8, 5.3; 0.9, 1.7 |
| The leader is killed; paused; gets SIGTERM | 4.2, 4.6; 6.0, 6.7; 5.5, 20.8 |
| All processes are killed, and start after 3 s | 7.0, 7.8 |

After SIGTERM the job was looked at only once the node had ended, which took 17.2 s in the last case, for no known reason. Killing every process does not drop unsynced writes, as a real power cut would.

These are the median and the most, in MiB, of samples 5 s apart. The last column has snapshots and kept halos.

| Minutes | Median load | A node's memory | A worker's | All stores | All scratch files |
|---|---|---|---|---|---|
| 0 to 10 | 101 | 45, 78 | 27, 49 | 304, 515 | 1,554, 3,693 |
| 10 to 20 | 169 | 79, 122 | 36, 52 | 652, 690 | 446, 769 |
| 20 to 30 | 279 | 70, 197 | 36, 51 | 656, 714 | 365, 883 |
| 30 to 40 | 215 | 54, 110 | 37, 52 | 656, 690 | 392, 1,073 |
| 40 to 50 | 107 | 51, 101 | 36, 52 | 481, 703 | 360, 937 |
| 50 to 60 | 94 | 52, 101 | 37, 52 | 654, 702 | 320, 735 |

Workers and stores were level after the first pass. The Raft log's file grew to 1.2 MiB. A node's memory moved in steps, and did not always fall again: one went from 42 to 122 MiB in 24 minutes.
No node lived for over 27 minutes, so this run cannot rule out a slow leak. In a second job, three nodes that were never restarted stayed between 38 and 59 MiB through 104 kills of workers in 13 minutes.

### Promises that the manual had dropped

The same tester tried rows W15, W17 and W19 to W27 of [the list](promises-of-0.3.0.md) on real processes, at 2c9cf70a and 6cc59960, under loads of 80 to 320. The manual states them again, but for C10.

| Id | Trial | Outcome |
|---|---|---|
| A21 | One bit of a snapshot flipped in a worker's memory | **Broken**: gradients 3 to 12% off. After [the fix](bugs/damaged-snapshot-spoilt-a-checkpoint.md), all six cases had the right bits. |
| A12 | Six fatal signals to workers, on both ways; a damaged kernel file | Kept |
| C9, M6 | Mistakes beside own terms; eight rules that are not linear, and a closure | Kept. A rule that clips inside a loop is caught only by the comparison. A mistake of 1e-13 of the whole misfit passes. |
| C10 | Its test | Replaced: a job with no room for one rank is now refused, unless it asks for a forward comparison. |
| D2 | 18 small budgets, with every machine drained | 17 were refused within 10 s. The other does run, though `plan --interpret` refuses it. |
| D9, D10 | Budgets of up to 1 TiB on a node of 400 MiB; plans of 3 to 98 forward runs | Kept. On blocks, more memory can give a slower plan, which is a known issue. |
| Q1, Q9 | Five small jobs beside a long one; one job from two users, of whom one gave too little or the least | Kept |
| Q8 | 24 requests with most controllers killed or paused | 503 after 6 s, but after 8 s for a result beside paused ones |
| R17 | Three absences of 80 s each | Kept |
| S4, S6, S10 | Bad sectors in one copy and in all; a removal before two controllers got old disks; clocks 30 days off each way | Kept |
| S8 | A drain while another node restarted 18 times | It ended in 12 s. |
| S14 | A new and a restored ledger, each for 400 s | Every file of the result stayed. |
| U4 | A node of 0.3.0 and one of this version, each as the controller | Neither joined the other. In 20 s, neither logged why. |
| D13, F4, Q4, R16, S12, X2, X5, and D9's late messages | The project's own tests of them | Kept |

### Scenes that had been eased

An independent review named four scenes of the simulation.

| Scene | Now | Why |
|---|---|---|
| `a straggling block` | Its old form, with 15 s. Only where that form would fail, it looks once more for the move, 0.6 s later. | Two of 24 seeds failed it, and [the lead was fixed](bugs/blocks-bear-a-straggler.md). Later a look fell between a checkpoint's commit and that of a move which began in the same instant. A first repair waited at every look, which changed each seed's course, and a review turned it down. Of seeds 0 to 47, none needed the second look on one build and two on the next. An independent review found that in both the move began in the checkpoint's instant. |
| `half saved` | Its old form with no machine silent. With one, the chunks must stay for 280 s, and be gone by 320 s, or within 20 s of its return or its drain. | The old form had them deleted within 180 s. But old disks look like a power cut, and the silent machine may know that the result was saved, as in `forgotten save`. No result may go merely because the ledger does not know it. |
| `one way` | Its old form with three controllers, except that a node with no leader must now refuse to serve until `salvage`. With one, the removal must fail, and the cut-off node must refuse the result all the same, before it is drained. | The old form had a removal acknowledged that only one disk held, which `one of two disks` forbids. |
| `rewound removal` | Its old form is `rewound, no salvage`, which is expected to fail. The form with `salvage` stays, and only its newcomer is told of the last controller. | Users wait for `salvage`, since [a member that nobody lists](bugs/rewound-voters-let-a-revoked-user-in.md) may know of a revocation. |

## For 0.3.0

A tester who wrote none of the code recorded what users sent and got back while nodes failed, and held the record against the promises. Each node had its own
network namespace, disk and clock, on one machine of 32 cores. No rule was loosened, and no seed was run twice. **No run showed a wrong answer or a loss.**

| Seed | Commit | Faults came | Median load | Faults | Requests | Answers checked | Violations |
|---|---|---|---|---|---|---|---|
| 51001 | 9a33e8d4 | overlapping, on 7 nodes | 219 | 42 | 12,631 | 1,456 | None by the product. The check gave `grant` a wrong option 287 times, so revocations were not judged. |
| 51002 | 9a33e8d4 | one at a time | 152 | 22 | 18,550 | 1,970 | None by the product. Calibrations used another build's Python by mistake, which gave 77. |
| 51003 | eb2c7121 | overlapping, on 9 nodes in 3 zones | 290 | 37 | 19,405 | 2,468 | **2**: a refusal that blames the budget |
| 51004 | eb2c7121 | one at a time, in 3 zones | 314 | 23 | 21,250 | 2,228 | **1**: a slow leader was given up on |
| 51005 | eb2c7121 | overlapping, on 7 nodes | 291 | 37 | 15,003 | 1,466 | None |
| 51006 | 9902513a, with the probe's fix | one at a time, of seven kinds | 199 | 10 | 10,146 | 1,095 | None |

- **The refusal** [is fixed since](bugs/full-disks-blamed-the-budget.md). While every disk was full, a job that needs disk for its snapshots was twice refused at once, for its memory budget. The manual promises 45 s of offers and then the name of the cause.
  The screening plans for the space that is free at that moment, as it did in 0.2.0. A script with three full disks did not reproduce it on either version.
- **The slow leader** [is fixed](bugs/slow-leader-is-given-up.md). No run followed the second fix in that entry.

| New promise | Evidence |
|---|---|
| Nodes that stop together take nothing with them | Three times, three nodes got SIGTERM and their disks were wiped. The longest stop took 23.1 s of the 25, on eb2c7121. |
| The loss of one of three zones loses nothing | Four times, a zone lost its power and its disks. The votes were spread each time. |
| Surplus copies go, and no others | 1,525 of 1,628 chunks had four to nine copies. Within six minutes each had three, in two zones or more, and every result was fetched again. |
| A block resumes with the same bits | 77 gradients had the bits of an unbroken run, 13 of them after a recovery. |
| A new grant works at once, and a revocation holds | 10,044 requests with such files |

**No rule judged these promises,** so only the repository's tests speak for them.

- New: lives, `--restored` and `--life`; the refusal of another ledger's files; lost inputs; the last drain's wait; a client's 2.5 s; and a block's bits on other ranks.
- All that is promised of more than 9 nodes, which includes the times of elections, the tree, and four or five copies.
- Exact derivatives, the counting of terms, the reading of files, and the kernels' bits at each width.
- The loss of most controllers, kills for memory, short pauses costing nothing, leaving a slow machine, and a client's Ctrl-C.
- The reverse pass's cost, results that cannot be saved, making way and turns in the queue, quotas, retention, Slurm, TLS, programs as data, secrets in logs, and upgrades.

Of the known bugs' scripts on saved data, access and jobs, 61 of 62 pass on eb2c7121. One needed `own=True`, one the newer format of programs, and those with disks of their own a grant after the start.
`long_step_never_makes_way` stands, as it did for 0.2.0: on one core, making way would only swap who has more. It passes on two.
The two scripts on nodes that stop together and on lost inputs pass. Each ran once on that commit.

### Changes to fault tests

| Change since 0.2.0 | As strict as before? |
|---|---|
| `own=True`, and `record` on rank 0 alone, in the workloads | Yes. The tracer already left such a record to the first rank. |
| Nine tests of mergers were deleted, and one was reversed | Three still hold, and are back. The others want two lives to be merged, which [is no longer done](lives.md). |
| The scenes of two lives no longer asked for the given-up result | No. The operator must now get it. Its owner no longer does, by design, and a return under the same release must be declared. |
| The scene of departed machines counted heartbeats in place of a cut | No. It now has both. |
| Grants with the cluster down are refused, and a wiped controller and a copied folder are no longer expected failures | Yes, for the new rules |
| The test of full disks drains by HTTP | Yes |

### Blocks across machines, products, backups and large data

Another tester, who also wrote none of the code, extended that check. The load was 60 to 210 on 32 cores. No seed was run twice, and **no rule was broken.**

| Seed | Commit | Grid models ran on | Faults came | Faults | Requests | Answers checked |
|---|---|---|---|---|---|---|
| 1 | 1dfddfeb | blocks | overlapping, on 7 nodes | 21 | 12,474 | 982 |
| 2 | 34e2cff7 | blocks | overlapping, on 9 nodes in 3 zones | 19 | 10,587 | 878 |
| 3 | b49d2eaa | blocks | overlapping, on 7 nodes | 24 | 11,896 | 1,027 |
| 4 | b49d2eaa | plain ranks | one at a time | 15 | 13,332 | 1,433 |

| Promise | Evidence |
|---|---|
| Blocks keep one rank's bits through faults | 12 gradients on 5 to 12 ranks and 2 to 4 machines, with records and streamed forcing. Ten had recoveries, 77 in all. The faults included three second losses, 224 damaged chunks, and a lost zone. |
| Any division has one checksum | 45 drawn models, on 167 divisions of 2 to 30 ranks. Each model also agreed with the interpreter on plain ranks to 1e-10. Another 13 divisions were refused for their budgets. |
| A failure in one block's corner ends the job | 40 jobs |
| Products have the same bits on any machines | 53 products, 10 of them after a recovery. Whether they are the right derivatives was not judged. |
| A backup has all that was saved before it | 101 backups under faults, and 28 more that did not finish, since the check kills some |
| A restore brings back results, owners, removals and revocations | Three times, 430 to 480 results went to empty disks, through a killed client and the leader's loss of power. Then all lost power, and one its disk. |
| A crowd starves nobody | Six crowds of 900 connections. Only one came alone and was judged in full. None was turned away, so the 503 was not seen. |
| Large inputs and results survive faults | At 28a9716c, 72 MB of forcing and a gradient of 280 MB each met a lost disk, a killed client and a power cut of all. |

Three things looked wrong at first.

- One checksum differed, because the tester had edited the model between the reference and the run. Each version of the model gave its own checksum again on one machine.
- One job had a recovery with no fault. It started again after 20 ms, before any step, to get more memory for its result. Its bits were right, and the script now accepts that cause, and a move to faster machines.
- One crowd got no answer in the 8 s before its node was paused, while other users were answered. Its 900 handshakes shared one thread of the tester's, but the cause is not known.

Times were judged only for faults that came alone: 8 losses, 2 cuts, 7 absences of a controller and one slow leader, all within the manual's limits.
**Not judged:** more than 9 nodes, and so the checkpoints' third copy; how evenly copies lie over zones; a restore into a cluster in use; results over 512 MiB; and how much of an upload is sent again.

| Change to a test | As strict as before? |
|---|---|
| A calibration's command is killed once more, in place of its optimiser | Yes. That process no longer exists. |
| Messages that are never received give a refusal, and not the model's failure | Yes. The words are still checked. |
| A released logbook's calibration need only fit no worse | No. A misfit that was wrongly low passed, so it must now equal a forward run's. Going on from an old logbook is no longer promised. |
| Two machines need 54% of a job's least memory each, where 51% did | No. The limit followed the planner. The test has no fault, and still holds each block to its machine's memory. |
| Refusals of large results and uploads use larger sizes | Yes, for the new limits |
| `test_faults.py` moved to blocks when they became the default | No. Its coastal jobs no longer tested plain ranks. It now runs both ways, and the 14 cases on plain ranks pass. |

## For 0.2.0, at 3106f26

A tester who wrote none of the code made this check, at a load average of 200 to 560. "Own" marks that tester's scripts, which are kept outside the repository,
and "keeping" is `tests/history/keeping.py`. Names in backticks with counts are rules that judge a record of requests, summed over the eight runs.
"Kept" means only that these occasions showed no violation. It does not clear the README's known issues. What is marked as broken has an entry in `bugs/`, which
tells what has been fixed since. Upgrades were from 282d52d, and from 0.1.0 only by the fixtures.

| Seed | Options | Faults | Requests | Answers checked | Violations | Promises that no rule judged |
|---|---|---|---|---|---|---|
| 41001 | `--one-at-a-time --seconds 480` | 24 | 21068 | 2177 | none | A3 A4 A10 A11 S9 R4 R6 R7 R8 R12 R18 R22 D5 D7 Q3 Q6 X3 X4 X5 U1 U2 U3 U4 |
| 41002 | `--operators --seconds 480` | 49 | 15361 | 1459 | none | A4 A10 A11 S9 R3 R4 R5 R6 R7 R8 R9 R10 R11 R12 R18 R20 R22 D5 D7 Q3 X3 X4 X5 U1 U2 U3 U4 |
| 41003 | `--crowded --seconds 360` | 37 | 12552 | 1160 | none | A3 A4 A10 A11 S9 R4 R6 R7 R8 R9 R10 R11 R12 R18 R21 R22 D2 D5 D7 Q3 Q6 Q7 X3 X4 X5 U1 U2 U3 U4 |
| 41004 | `--nodes 40 --seconds 360` | 38 | 15566 | 1618 | none | A3 A4 A10 A11 S9 R3 R4 R5 R6 R7 R8 R9 R10 R11 R12 R18 R20 R21 R22 D2 D5 D7 Q3 Q6 X3 X4 X5 U1 U2 U3 U4 |
| 41005 | `--seconds 480` | 50 | 17945 | 1839 | none | A3 A4 A10 A11 S9 R3 R4 R5 R6 R7 R8 R9 R10 R11 R12 R18 R20 R22 D5 D7 Q3 Q6 X3 X4 X5 U1 U2 U3 U4 |
| 41006 | `--one-at-a-time --seconds 480` | 25 | 20899 | 2166 | none | A3 A4 A10 A11 S9 R4 R6 R8 R12 R18 R22 D5 D7 Q3 Q6 X3 X4 X5 U1 U2 U3 U4 |
| 41007 | `--nodes 40 --one-at-a-time --seconds 420 --faults kill,kill_several,power_cut,pause,cut_pair,isolate,kill_workers` | 18 | 17511 | 1785 | none | A3 A4 A10 A11 S9 R4 R6 R8 R10 R11 R12 R18 R19 R21 R22 D2 D5 D7 Q2 Q3 Q6 Q7 X3 X4 X5 U1 U2 U3 U4 |
| 41008 | `--operators --controllers 5 --seconds 420` | 32 | 12325 | 1213 | none | A4 A10 A11 S9 R3 R4 R5 R6 R7 R8 R9 R10 R11 R12 R18 R20 R22 D5 D7 Q3 X3 X4 X5 U1 U2 U3 U4 |

Of the known bugs' scripts in `saved`, `access` and `jobs`, 60 of 62 pass (once each). small_files_that_cost_without_bound raises on the newer program format, and
long_step_never_makes_way stands; the earlier replacements of both pass. Those of `gradients`, `ranks` and `files` were not run.

| Id | Evidence | Verdict |
|---|---|---|
| A1 | `right_answers` 21,528; own closed form on 1, 2, 3, 5 and 7 ranks | Kept on these models. The known issues stand. |
| A2 | `right_answers` 21,528; `probes_of_A2` 71 | Kept |
| A3 | `probes_of_A3` 71 | Kept on one model. The known issues stand. |
| A4 | own model with a prior and a total that every rank adds, 5 rank counts, within 1e-14; test_mistakes.py (five Python files: 355 passed, 4 xfailed) | Kept on these. The known issues stand. |
| A5 | `right_answers` 21,528 (job `gossip` among them) | Kept |
| A6 | `jobs_end` 7,912 | Kept. The report of a forward deadlock was not checked. |
| A7 | `right_answers` 21,528; `probes_of_A7` 1,545 | Kept |
| A8 | `right_answers` 21,528; bugs/saved/save_loses_a_file | Kept |
| A9 | `one_id_for_one_job` 22,775; `probes_of_A9` 162 | **Broken** (mild): anothers_fresh_run_takes_the_id. No stale result. |
| A10 | test_stored_values, test_gauge_statements, test_grids_of_files, test_dates (the same 355) | Kept in the tests. The known issues stand. |
| A11 | own model: one checksum for the interpreter, SSE2, AVX2 and AVX-512; crates/kernels same_bits, 12 tests | Kept |
| A12 | `only_models_fail` 7,546; `clients_get_answers` 45,399 | Kept |
| S1 | `saved_stays_saved` 41,726 | Kept |
| S2 | `saved_stays_saved` 41,726; `copies_are_restored` 6,484; `probes_of_S2` 131; `retiring` 12 results | Kept. With two of three nodes drained, though up, new results have one copy (own `shrink`). |
| S3 | `jobs_stay_known` 25,738; `removed_for_good` 5,850; `privacy` 17,138; `revoking` 16,603; `merging`, 6 mergers | Kept under faults. After a return to the release, see U1. |
| S4 | `right_answers` 21,528; `copies_are_restored` 6,484; keeping `damage` | Kept. The hourly scrub was not checked. |
| S5 | `saved_stays_saved` 41,726; `probes_of_S5` 1,067; `merging` | **Broken**: second_upgrade_forgets_results (bytes deleted); anothers_fresh_run_takes_the_id (retention takes the old id) |
| S6 | `removed_for_good` 5,850; `probes_of_S6` 984; own `salv`: no removed result served | Kept |
| S7 | `saved_stays_saved` 41,726; keeping `loss`, `absence`: 283 checks of 503, 7 of a loss | Kept. Owners get a final 400 in quick_reinstall_founds_a_second_cluster. |
| S8 | `copies_are_restored` 6,484; `draining` 174; `maintenance_ends` 11; own `shrink`, 8 drains; `sickdrain`, 5 of 7 drains ended | **Broken** while the fault lasts: drain_of_a_hung_leader |
| S9 | own `salv`, 5 scenes; test_a_result_outlives_two_of_three_machines; bugs/saved/last_resort_in_a_large_cluster | **Broken** (loud): last_resort_misses_the_survivors; quick_reinstall_founds_a_second_cluster |
| S10 | `saved_stays_saved` 41,726; `probes_of_S10` 936; keeping `clocks` | Kept. The known issue on ages after a merger stands. |
| R1 | `jobs_end` 7,912; `bad_machines_are_left` 147; bugs/jobs | Kept |
| R2 | `resumes_from_last_checkpoint` 239; keeping `workers`, `damage`, `clocks` | Kept |
| R3 | `losses_are_noticed` 31; keeping `workers`: a silent worker, the 20th crash | Kept |
| R4 | keeping `workers`: the third kill fails the job, 1 | Kept |
| R5 | `losses_are_noticed` 31; keeping `silences` 5, `memory` 1 | Kept |
| R6 | own: 8 pauses of 1.1 s, no recovery. keeping `silences` exited 1 with "the pauses were too long to tell" (load near 490), and was not run again | Kept in the tester's pauses |
| R7 | `cuts_are_left` 6; own: 3 kinds of cut, each left after 6.3 s | Kept |
| R8 | test_a_straggler_is_shunned..., 1; 10 moves by speed in the runs, with right answers | Kept |
| R9 | `available` 25 | Kept |
| R10 | `leader_steps_aside` 6 (shared with R11) | Kept |
| R11 | `leader_steps_aside` 6 (shared with R10) | Kept |
| R12 | keeping `quorum`, 1 | Kept |
| R13 | `clients_get_answers` 45,399; `jobs_end` 7,912; `nodes_stay_up` 122 | Kept |
| R14 | `controllers_are_whole` 14,025; `jobs_stay_known` 25,738; own `lone`, 5 wipes | **Broken**: quick_reinstall_founds_a_second_cluster. The known issue of two groups stands. |
| R15 | `nodes_stay_up` 122; test_storage_errors.py, 6 | Kept |
| R16 | `right_answers` 21,528; `only_models_fail` 7,546 | Kept |
| R17 | `resumes_from_last_checkpoint` 239; keeping `damage`; bugs/jobs/second_absence_is_not_awaited | Kept |
| R18 | own: a sleeper wakes with a wrong clock, 1; keeping `sleeper`, `clocks`, 241 results | Kept |
| R19 | `stopping_loses_no_work` 12; `draining` 174; `slurm` 7 allocations; `slurm2` 9 checks; test_slurm.py, 4 | Kept, on a mock of Slurm |
| R20 | `losses_are_noticed` 14 at 40 nodes (41007); own: two of 8 nodes lost together, 8 times | Times kept at 40 nodes. **Not one recovery** on 8 nodes: two in 7 of 8 cases (the extra attempt lasted 0.3 to 0.7 s where that was seen), and 7 when both held the checkpoint. scale.md states it for over 250 nodes, which was not checked. |
| R21 | `calibrations` 62 | Kept |
| R22 | own: SIGINT, then SIGKILL, then the same command; 3 tests of test_faults.py | Kept |
| R23 | `nodes_stay_up` 122 | Kept |
| D1 | `within_budget` 3,076 (the product's own count); bugs/jobs on budgets | Kept |
| D2 | `refused_up_front` 76; test_refusals.py, 7 passed, 1 xfailed | Kept. The known issues stand. |
| D3 | `only_models_fail` 7,546; `bad_machines_are_left` 147; keeping `room` | Kept |
| D4 | `only_models_fail` 7,546; `saved_stays_saved` 41,726; keeping `room`; bugs/jobs on full disks | Kept |
| D5 | none: timing means nothing at this load | not checked |
| D6 | `within_budget` 3,076 | Kept on these jobs. The known issues stand at this commit. |
| D7 | test_a_result_that_cannot_be_saved_is_refused_before_any_step, 1 | Kept |
| D8 | `nothing_given_twice` 14,017 | Kept |
| Q1 | `small_jobs_start` 69 | Kept |
| Q2 | `stopping_loses_no_work` 12; own: a real job made way after 13 s, through a checkpoint; 21 fairness tests; long_step_on_two_cores | Kept, within "never just swaps": where both jobs ask for all machines, the second still waited after 200 s. bugs/jobs/long_step_never_makes_way (one core) stands for that reason. |
| Q3 | own: a job whose worker is killed runs again ahead of the next, 2 (in one it got 2 of its 3 cores, which a first check wrongly called a fault); the fairness tests | Kept. A calibration's turn only in those tests. |
| Q4 | `one_id_for_one_job` 22,775; `cancelling` 582 | Kept |
| Q5 | `cancelling` 582; `removed_for_good` 5,850 | Kept |
| Q6 | `probes_of_Q6` 261; bugs/access/quota_ignores_records | Limits hold. **Broken** (mild): an owner is refused her own result, anothers_fresh_run_takes_the_id |
| Q7 | `draining` 174; `maintenance_ends` 11; own `shrink`: through restarts, 2 | Kept |
| Q8 | `clients_get_answers` 45,399; `probes_of_Q8` 979 | Kept |
| X1 | `privacy` 17,138; `probes_of_X1` 90; test_security.py; bugs/access | Kept |
| X2 | `revoking` 16,603; `probes_of_X2` 515; own: 19 paths on 3 nodes, all 401 | **Broken**: quick_reinstall_founds_a_second_cluster |
| X3 | own: TLS 1.2 is refused; test_security.py, 10 | Kept |
| X4 | own: no marked name or text in a kernel's source, rustc's command lines or 4 kernel files; test_security.py; small_files_format_13 | Kept in part: "never decoded in a node" was not checked. |
| X5 | own: 739 lines of logs and metrics hold no token, key or input value; test_monitoring.py, 3; the link's test | Kept |
| U1 | `upgrade` 2 seeds, 372 answers; `versions` 18 checks; own `upstorm` 413: 8 rough upgrades and returns, 5,235 answers; test_upgrade.py, 7 | **Broken**: second_upgrade_forgets_results. Also, `upstorm` 411 and 412 stopped where a revocation from before a return voided a working file at the next upgrade (it errs to the safe side); 413 deletes the notes. |
| U2 | `upgrade` 4 jobs; `upstorm` 413, 8 jobs | Kept |
| U3 | `versions` 3; test_storage_errors.py | Kept |
| U4 | `upgrade` 2: a node left on 282d52d does not join | Kept |
