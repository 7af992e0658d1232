# What Ebbtide promises

## What records have judged for 0.4.0

An independent tester held 14 records against [the 201 promises](promises-of-0.3.0.md), at ef3ca1f9. They have 302 faults or procedures, and 132,712 requests.
**124 promises had an occasion, and no result had a wrong bit.** Each node had its own network, disk, clock, nodes' file and keepsake.
The runs shared 8 of 32 cores with other work. No seed was run twice. [Earlier checks](evidence.md) have a page of their own.

The *storm* has long jobs. In the *office*, teams of users share, cancel, remove and repeat requests over HTTP, under quotas and revocations, and a model knows each answer.
*Scientists* hold gradients, products, solvers, fits and errors against JAX and closed forms, on one small model each. That shows that faults do not spoil them, and little about other models.

| Seed | Users | Controllers of nodes | Median load | Faults | Requests | Violations |
|---|---|---|---|---|---|---|
| 61001 | storm | 5 of 7 | 109 | 30 | 11,445 | One stop of two nodes took 29.6 s, with a status of 1 and 10.4 s with no answer, at a load of 200. A restart printed a harmless panic. |
| 61002 | storm, one fault at a time | 5 of 7 | 135 | 16 | 20,379 | None |
| 61003 | the same, crowded, in 3 zones | 3 of 6 | 76 | 15 | 11,900 | None |
| 62001, 62003, 62008, 62009 | office | 3 of 6, 1 of 4, 5 of 7, 3 of 3 | 76 to 214 | 88 | 33,771 | None |
| 62002, 62004 | office | 5 of 7, 3 of 4 | 215, 213 | 38 | 6,696 | Twice a folder that joined by `--life` voided a newer grant. Twice the check asked too early whether it was down. |
| 62006 | office, with late witnesses | 3 of 5 | 126 | 16 | 10,606 | A removed job was shown, and a newer grant was voided. The manual admits both. |
| 62007, 62010 | office, with lost disks | 1 of 4, 1 of 3 | 126, 74 | 52 | 24,653 | **Three times a second owner was forgotten.** |
| 62005, 62011 | office and scientists | 3 of 6, 5 of 6 | 128, 74 | 47 | 13,262 | None by the product. By the check's mistake, scientists asked an emptied cluster before its restore, which gave six. |

The operator made 9 restores into a cluster in use, 5 onto empty nodes, 10 declared returns, of which 4 missed a folder, 5 salvages and 14 drains.
One rule was wrong, and was changed: it took a 503 after a restore for a loss, though the repeated request was answered.

These bugs were each shown by a script, with a control. `bugs/` tells what has been fixed since.

| Promise | Bug at ef3ca1f9 |
|---|---|
| S3, S5 | Beside full disks, a lone controller tells a second owner that a job is saved, and forgets that with its disk. The first owner's removal then deletes the result. |
| Z4 | A node that gets SIGTERM while it restarts or waits for its log hands nothing over, and logs no warning. |
| V4, Q4 | A restore forgets a cancellation, or hides a restored result behind one. |
| A9, Q6 | Of two runs of one job, the second is no longer found by submitting it once the first is removed. |

**The times are thinly judged.** R3, R4, R5, R7, R10, R11, R12, R20 and R25 had one to eight occasions each, and no cluster had over 7 nodes.
These scenes of `tests/history/keeping.py`, which CI leaves out, passed once each: `absence`, `clocks`, `damage`, `loss`, `memory`, `room`, `silences` and `workers`.
At loads of 150 to 270, `quorum` replaced a controller in 22.7 s for 20, and `upgrade` saved too few results to begin. Both passed at loads under 80.

### The other 77

Every test file that the list names exists. Their tests were matched to the promises by name, and only some were read. They were not run for this check.

| Promises | Evidence |
|---|---|
| G5, N7, Q9, U3, U4, V7, X7 | One trial each on real nodes kept them, as it did V6. |
| U1, U2, U5 | The scene `upgrade`, from 0.3.0 |
| B8, D5, G9, N1, N4, N5, N6, R28 | Only benchmarks, but for one solver's cost |
| N2, N3 | Only the simulation and the store's tests. No test was found that counts four or five copies in a cluster. |
| A10, A16, A19, A21, B3, B6, B7, C5, C7 to C12, D9 to D13, E3, E5, E6, F1 to F9, G3, G4, G6, G7, H7, M1, M2, M6, M7, M9, M11, O1 to O3, Q3, Q11, R8, R24, S13, S14, T5, T8 to T10, X4, X6 | Only the repository's tests |

The list names the wrong evidence, or none, for five promises.

| Promise | Its test is in |
|---|---|
| A17, the checksum's formula | `tests/test_results.py` |
| D10, the warning but not the estimate | `tests/test_budgets.py` |
| E10, tracing once and sending only changes | `python/tests/test_calibration.py` |
| N7 | The simulation's scene `fewer` |
| U4 | `tests/test_membership.py` |

## The first list

As of commit 282d52d. Ids are stable: never renumber, and strike a row out only if the founding requirements allow it.
*Brief* and *Design* are what the project set out to do, and other sources are pages of `docs/` with their heading.
In the last column, a `name` is a rule that judges a history of requests, recorded while nodes fail under load.
Other entries are the repository's own tests. **None** means that nothing judges the promise.

## Answers

| Id | Promise | Source | Stated limit | Judged by |
|---|---|---|---|---|
| A1 | A reported gradient matches a serial run, for any rank count. | Brief; Design P1 | Coastal: forward bits equal, gradient within 1e-11 (relative L2). Examples: 1e-10. | tests/test_accuracy.py; `right_answers` (closed form) |
| A2 | The same inputs and rank count give the same bits, whatever the timing, placement, threads, vectors, budget, schedule or faults. | Brief; Design P2; cluster.md, What is promised; command-line.md, Options | None. Only `--ranks` and `--wrt` change a bit. | `right_answers`; tests/test_determinism.py |
| A3 | A gradient is the exact derivative of the traced program, to rounding. | differentiation.md, top | The conventions for zeros, kinks and ties | crates/fuzz; crates/adjoint/tests |
| A4 | A misfit is what one rank would add, or the model is refused. | differentiation.md, Terms that every rank adds | See W9 | python/tests |
| A5 | Receives from any source match alike in every run, and the reverse pass replays that matching. | Brief; messages.md, Matching | None | `right_answers` (job `gossip`); crates/comm/tests |
| A6 | The reverse pass cannot deadlock. A forward deadlock is reported with who waits for whom, by no timeout. | Brief; messages.md, Errors | None | `jobs_end`; crates/comm/tests |
| A7 | A partial, corrupt or non-finite result is never reported, and a result is checked whenever it is read. | Brief; Design P3; cluster.md, What is promised | None | `right_answers` |
| A8 | An output file appears whole or not at all, and never replaces an input. | command-line.md, Running a model | None | `right_answers`; tests/test_outputs.py |
| A9 | Changed inputs never get an old result or checkpoint. The same job gets the same id and one run. | cluster.md, Where a job runs; http.md, Requests | A new id only by `fresh`, a loss, a removal or new numerics | `right_answers`, `one_id_for_one_job` |
| A10 | Inputs are read as their file states, and what could be read in two ways is refused. | files.md | Zeros in some Zarr 2 arrays; feet or metres | python/tests |
| A11 | Compiled kernels give the interpreter's bits at every vector width. | kernels.md, top | None | crates/kernels/tests/same_bits |
| A12 | A model's failure is reported once, with its rank, step and line, and is not retried. No machine's fault is reported as the model's, or fails a job. | cluster.md, What is promised; messages.md, Errors | R3, R4 and D4 may fail a job | `only_models_fail` |

## Saved data

| Id | Promise | Source | Stated limit | Judged by |
|---|---|---|---|---|
| S1 | A result is called saved only once it is whole, checksummed and synced, so a power cut of every machine keeps it. | Brief; Design P3; cluster.md, What is promised | None | `saved_stays_saved` |
| S2 | On three or more nodes a result survives the loss of any one from the moment it is saved, and of any two once its third copy is made. | Design P3; cluster.md, What is promised | Two copies when acknowledged, a third "soon after" | `saved_stays_saved`, `copies_are_restored` |
| S3 | An acknowledged job, limit, share, removal or revocation outlives the loss of fewer than half of the controllers, and a power cut of all. | cluster.md, What is promised | See W3, W4 | `jobs_stay_known`, `removed_for_good`, `revoking`, `privacy` |
| S4 | A damaged or unreadable chunk is never served, and a read, `verify` or the scrub replaces it. | cluster.md, What is promised | Scrub hourly; unreadable counts as missing after 10 s | `right_answers`, `copies_are_restored` |
| S5 | No result is deleted unless its last owner removed it or its retention passed: not by a full disk, nor by a clock. | queue.md, Keeping results; cluster.md, What is promised | None | `saved_stays_saved`; tests/history (`retention`) |
| S6 | A removed result is gone for good. | queue.md, Keeping results | A node that is away for over two days keeps the bytes | `removed_for_good` |
| S7 | A result is called lost (410) only if no machine that is up has it, and none is down, or those were drained, or 5 minutes have passed. It is then computed again on request, and is saved again if its holders return. | cluster.md, When a result is lost | 503 until then | `saved_stays_saved`; tests/history (`absence`, `loss`) |
| S8 | Repair and drains end however machines come and go. | cluster.md, What is promised; queue.md, Adding and draining machines | No time given | `copies_are_restored`, `draining` |
| S9 | With most controllers lost for good, the nodes' file still fetches a result by its id from any node left. | cluster.md, What is promised | No new jobs | tests/test_faults.py |
| S10 | A saved job's dates stay, and no age is measured by the date. | queue.md, Keeping results | Under three machines, a jump is believed after a minute | `saved_stays_saved`; tests/history (`clocks`) |

## Resuming and faults

| Id | Promise | Source | Stated limit | Judged by |
|---|---|---|---|---|
| R1 | After any crash, pause or cut, a job resumes by itself and ends. It may be delayed. | Brief; Design P4 | No time given. The check allows 300 s after the last fault. | `jobs_end`, `bad_machines_are_left` |
| R2 | It resumes from its last durable checkpoint. | Brief; Design P4; cluster.md, What is promised | An older one only if that is lost or damaged in every copy (W1) | `resumes_from_last_checkpoint` |
| R3 | A worker that dies or is silent costs one recovery. | cluster.md, What is promised | Silent for 6 s. The 20th failure with no new checkpoint fails the job. | `losses_are_noticed`; tests/history (`workers`) |
| R4 | A worker that is killed for lack of memory moves the job. | The same | The third with no new checkpoint fails it | tests/history (`workers`) |
| R5 | A job leaves a node that is dead or silent, for a spare or those that remain, and waits if they lack memory. | The same | 4 s; a closed port at once; about 2 s with a spare; the leader within 2 s of the next election | `losses_are_noticed`; tests/history (`silences`, `memory`) |
| R6 | A short pause, load, or another job's fault costs no recovery. | The same | A pause under 1.4 s | tests/history (`silences`, `no_recovery_without_a_fault`) |
| R7 | When a link is cut, one way or both, the job goes on without one of its ends. | The same | 8 s. The link is shunned for a minute, doubling. | `cuts_are_left` |
| R8 | A job leaves a slow machine through a checkpoint. Moves by speed change no bit. | The same; Machines of unequal speed | Three times as slow for 10 s | tests/test_faults.py; the simulation |
| R9 | With fewer than half of the controllers down, nothing stops for longer than an election and giving up on a silent node. | The same | About 4 s + 4 s | `available` |
| R10 | A node that the leader cannot reach, but another controller can, is not given up on, and the lead moves. | The same | 2 s | `leader_steps_aside` |
| R11 | A leader with a slow disk hands over to a controller with a fast one. | The same | 50 ms a write, against a quarter of that; 2 s after the fifth write | `leader_steps_aside` |
| R12 | With most controllers down, ranks run on and nothing is committed. | The same | None | tests/history (`quorum`) |
| R13 | After every machine loses power, jobs go on once the nodes are started, and waiting clients get their answers. | The same | A client waits 30 minutes | `jobs_end`, `clients_get_answers`, `nodes_stay_up` |
| R14 | A controller that is gone, or returns with an empty or damaged log, is replaced. One with an old disk catches up before it votes or answers. There is never more than one leader. | The same | 15 s. See W4. | `controllers_are_whole`, `jobs_stay_known` |
| R15 | A locked log, or one that cannot be written or synced, is waited for. A node that may not open its files does not start, and says why. | The same; formats.md, Errors | Unreadable for 20 s is damaged | tests/test_storage_errors.py; `nodes_stay_up` |
| R16 | A damaged working copy of an input, snapshot, kept payload or stored compilation is never used. | The same; memory.md, Sharing the disk | It costs a recovery | `right_answers`, `only_models_fail` |
| R17 | A job waits for the holders of its checkpoint, and only then falls back to an older one or its inputs. | cluster.md, What is promised | As long as it has run, within 2 to 30 minutes | `resumes_from_last_checkpoint`; tests/history (`damage`) |
| R18 | A paused machine that wakes can do no harm. A jump of a clock does nothing. | The same | None | every rule |
| R19 | On SIGTERM or a drain, a node's jobs take a checkpoint and move. Under Slurm a job goes on in the next allocation. | cluster.md, Real machines; Slurm; queue.md, Adding and draining machines | A job within 30 s of its end may stay on a drained node | `stopping_loses_no_work`, `draining`; tests/test_slurm.py |
| R20 | These times hold in a large cluster, and machines that are lost together cost one recovery. | cluster.md, What is promised; scale.md | Three exceptions there; slower past 250 nodes | the same rules, with `--nodes 40`; the simulation |
| R21 | An interrupted calibration that is run again repeats no finished gradient, and has the bits of an unbroken run. | calibration.md, Interruptions | The same build of SciPy | `calibrations`; tests/test_calibrate.py |
| R22 | After Ctrl-C or the death of a client, the same command picks the job up. | command-line.md, What is printed | None | tests/test_faults.py |
| R23 | No node crashes or hangs by itself. | Implied by R1 | None | `nodes_stay_up` |

## Disks, budgets and refusals

| Id | Promise | Source | Stated limit | Judged by |
|---|---|---|---|---|
| D1 | A rank stays within its memory budget. | Brief; Design P5; memory.md, What a rank is charged | See W7 | `within_budget` (the product's own count); tests/test_budgets.py |
| D2 | A job that no schedule fits is refused before it starts, with status 2 or 422, and with budgets that work. | Brief; Design P5; memory.md, Refusals | It may be queued first if planning takes 12 s, or it misses narrowly | `refused_up_front`; tests/test_refusals.py |
| D3 | While some disks have room, a full one fails and refuses nothing: others take its share. | cluster.md, What is promised | New jobs avoid it | `only_models_fail`, `clients_get_answers`, `bad_machines_are_left` |
| D4 | With every disk full, accepted jobs wait, results are still served, and a new job is refused by name. | The same | A client offers for 45 s. A job with no checkpoint fails after 30 minutes of too little room. | `only_models_fail`, `saved_stays_saved`; tests/history (`room`) |
| D5 | The reverse pass takes at most 5 forward runs, and scales as they do. | Brief; Design P6 | See W8 | bench/ only |
| D6 | An unbroken job repeats no more steps than `--max-recompute`, and keeps to `--disk`. | memory.md, The schedule; Sharing the disk | Not after a loss or damage (W2) | `within_budget`; tests/test_budgets.py |
| D7 | A job whose result cannot be saved is refused before it starts. | memory.md, The result | Rows that data decides stop it later | tests/test_refusals.py |
| D8 | No byte of memory is given out twice, and no core except in the express lane. | queue.md, How much a job gets | The lane has a quarter, or half for tiny jobs | `nothing_given_twice` |

## The queue

| Id | Promise | Source | Stated limit | Judged by |
|---|---|---|---|---|
| Q1 | A small job starts at once, in the express lane if the cluster is full, and costs the others no work. | queue.md, The express lane | Not in a burst, nor if memory is short. 5 s for the worst 1%. | `small_jobs_start`; tests/test_waiting.py |
| Q2 | Users take turns by weight, and long jobs make way through a checkpoint. | queue.md, Whose job starts next | After 30 s, or 2 s for a user with no cores. A job's first 2 minutes (20 s) and last 30 s are spared. | `stopping_loses_no_work`; crates/controller (fairness) |
| Q3 | A fault costs a job no turn. A calibration keeps its turn and its machines. | The same | 1 to 30 s | crates/controller (fairness) |
| Q4 | Duplicates share one run. It stops only when the last owner cancels it, and stays cancelled for those who did. | The same | A later submission starts it again | `one_id_for_one_job`, `cancelling` |
| Q5 | Any request may be repeated, and a late copy of a numbered one does nothing. | http.md, Requests | It must carry `request` | `cancelling`, `removed_for_good` |
| Q6 | A submission past a limit is refused at once, by name, with status 2. | queue.md, Limits | Recorded outputs may pass a quota | tests/history (`quotas`) |
| Q7 | A drained machine gets no jobs, no vote and no share of the store, through restarts, until `--undo`. | queue.md, Adding and draining machines | None | `draining` |
| Q8 | Every HTTP status means what the table says: 503 is "try again", and 400, 401, 410, 422 and 507 are final. | http.md, Requests | With no leader, 503 comes after 6 s | `clients_get_answers`, `jobs_stay_known` |

## Access

| Id | Promise | Source | Stated limit | Judged by |
|---|---|---|---|---|
| X1 | Users see, fetch and cancel only their own jobs and those shared with them. Only the operator sets limits, drains and revokes. | queue.md, Who sees what; cluster.md, Security | Anyone with the same program and inputs gets the same job. An upload's hash gives its use. | `privacy`; tests/test_security.py |
| X2 | A revoked token is void on every node, through any restart, and a later grant works. | queue.md, Who sees what | From the node's next heartbeat. See W3. | `revoking` |
| X3 | All traffic is TLS 1.3, and nodes and workers prove membership. The embedded cluster is for its owner alone. | cluster.md, Security | Liars are not defended against | tests/test_security.py |
| X4 | A program is data: it is never decoded in a node, and none of its text reaches the compiler. | cluster.md, Security | The table of sizes there | tests/test_security.py; crates/fuzz |
| X5 | No log line or metric holds a token, a key or an input's values. The web link can only look. | monitoring.md | A model's failure is quoted | tests/test_monitoring.py; tests/test_page.py |

## Upgrades

| Id | Promise | Source | Stated limit | Judged by |
|---|---|---|---|---|
| U1 | Whatever a release has stored opens whole in every later one: results, accounts, limits, revocations, users' files, programs and logbooks. | formats.md, top; cluster.md, Upgrading | All nodes are stopped first | tests/test_upgrade.py; tests/history (`upgrade`) |
| U2 | Unfinished jobs keep their ids, and start again by themselves. | cluster.md, Upgrading | From their inputs (W5) | The same |
| U3 | A node refuses a folder that a newer version has used, and leaves it alone. | The same | None | tests/test_storage_errors.py |
| U4 | Nodes of different versions do not talk to each other. | The same | None | **None** |

## Where the manual takes back or weakens the requirements

A caveat is no licence: the required promise stands, and each of these is a debt.

| Id | The requirements say | The manual says | Source |
|---|---|---|---|
| W1 | A job resumes from its last durable checkpoint (R2). | Two disks lost at once, or two holders away for 2 to 30 minutes, send it back, at worst to its inputs. Full disks shed all but the newest. | cluster.md, What is promised; What is not |
| W2 | It may be delayed (R1), and recomputation stays near 5 times (D5). | A loss costs every snapshot, and repeats take no checkpoints. The journal admits that a job can stall for ever while faults come faster than it can repeat its way. The manual does not. | cluster.md, What is not; journal/fault-check.md |
| W3 | After any crash the job resumes (R1). | With one controller, a lost log loses the queue, checkpoints and limits, and a lost disk revives revoked tokens. Under `--dir`, and embedded, a result has one copy. With most controllers lost for good, no job goes on. | cluster.md, top; What is not |
| W4 | A controller with an old disk catches up first (R14). | A committed fact can be lost if its only other holder stays down for 3 s while the old disk starts. | cluster.md, What is not |
| W5 | After *any* crash the job resumes (R1, R2). | 20 worker failures, or 3 kills for memory, with no new checkpoint fail it. An upgrade sends it back to its inputs. A plain `scancel` may cost the work since the last checkpoint. | cluster.md, What is promised; Upgrading; Slurm |
| W6 | A job that cannot fit is refused *up front* (D2). | It may be queued and refused later. Late messages and rows that data decides stop it while it runs. | memory.md, Refusals; The result; Late messages |
| W7 | A fixed budget for each process (D1). | Inputs, the result, compression histories (4 MiB a rank, at both ends), pools and packed checkpoints are outside it. | memory.md, Outside the budget; cluster.md, Where a job runs |
| W8 | The reverse pass is at most about 5 times the forward cost (D5). | Only repeats are limited. `plan` merely warns from an estimate of 4, and ignores the network. | memory.md, The schedule |
| W9 | A gradient matches the serial run for any process count (A1, A4). | A trial vouches only for nearby inputs and the steps that it meets. Ensembles, `own=True`, a rank's own lookups and models that need several ranks are not checked. A tie under `allreduce(MAX)` depends on the division. | differentiation.md, What is not checked; Ties and steps |
| W10 | The gradient is right (A3). | Zero times anything is zero, so `sqrt(p) * sqrt(p)` at 0 gives 0, with a kink counted. | differentiation.md, Zero times anything is zero |
| W11 | Up to 1,000 machines. | No job has run on more than 100. | README.md, Speed; scale.md |
| W12 | A saved gradient stays (S2). | A filed `--fresh` result is found by its id alone. If a page of the archive is damaged, only the operator can fetch its results. | queue.md, Keeping results; monitoring.md, Logs |
