# Checking the promises on real machines

The fault tests were written with the cluster, and look at moments that their author chose. This check
was written from the design and the manual, by someone who wrote none of the system. Clients record all
that they send and get back while machines fail, and the record is held against each promise.

## The promises

| In `tests/history/promises.py` | Promise |
|---|---|
| `same_bits` | Every checksum and file is that of an unbroken run. A failed command leaves no file. |
| `nothing_stale` | A changed input gets no old result or checkpoint, and `--fresh` computes again. |
| `one_run_for_duplicates` | An unfinished job that is asked for again, by any user, keeps its id. |
| `saved_stays_saved` | A result outlives one machine at once and two after repair, and ends with three copies. |
| `jobs_are_not_forgotten` | An acknowledged job stays known. |
| `resumes_from_newest_checkpoint` | It does so by itself, unless two disks are lost at once. |
| `stopping_loses_no_work` | On SIGTERM, it takes a checkpoint first. |
| `controllers_are_replaced` | No answer names two leaders, and the controllers end as many as they began. |
| `ends_are_final` | A failed or cancelled job stays so, and only its owner cancels it. |
| `only_models_fail` | Only a model's error or a refusal ends a job. With every disk full, a refusal must say so. |
| `no_recovery_without_a_fault` | Neither load, nor a fault of another job's machine, is taken for a failure. |
| `losses_are_noticed` | A job gives up on a dead, silent or cut-off machine within 12 s. |
| `available` | Requests are answered while at most one machine is stopped, and a status within 24 s. |
| `progress` | Every job ends within 300 s of the last fault. |
| `within_budget` | `peak_rank_bytes` is within the budget. This is the product's own count. |
| `repeats_as_planned` | An unbroken job keeps to `--max-recompute`, and uses its kept payloads. |
| `placed_as_asked` | It has the machines that it asked for. |
| `private` | Another user, or a borrowed token, sees and changes nothing. |

Not checked here: accuracy against the serial reference (P1), speed (P6), Slurm, the loss of most
controllers for good, the hourly scrub, and the shunning of stragglers (a machine was loaded three times,
and the main job stayed on it).

## Method

Eighteen virtual machines, three of them controllers, and one more for the clients. They had four cores
in runs 1 to 4, and five after. Their traffic passes through tunnels that use their own cores, and their
speed varies from run to run.

`clients.py` keeps eight kinds of job going: the main job's grid for 2,000 steps (512 ranks of 48 MiB on
sixteen machines), a smaller coastal job, one that needs the disk level, drifters with receives from any
source, a model with streamed forcing, a stream of tiny gradients, a model that fails its own check, and
a job that cannot fit. The first six come in pairs that differ in one input value. Runs 1 to 4 lacked the
disk level and the forcing. Since run 5, references come from one machine with `--disk 0`, where nothing
is compressed or kept. A power cut drops unsynced writes. A fault *hit* if a job was seen running on its
machines in the 2 s before it.

## Runs

| | Commit | Faults (hit) | Requests | Jobs | Violations |
|---|---|---|---|---|---|
| 1 | `2be8671` | 15 (14) | 14,100 | 341 | none |
| 2 | `8436191` | 18 (17) | 15,130 | 436 | 3 of `resumes_from_newest_checkpoint` |
| 3 | `1606159` | 18 (14) | 14,489 | 400 | none |
| 4 | `b04dfcc` | 7 (7) | 7,483 | 177 | none |
| 5 | `8fbd431` | 22 (20) | 30,739 | 927 | 4 of `repeats_as_planned` |
| 6 | The same, with `cbb7911`'s fix and a `REST` of 25 | 11 (11) | 11,802 | 331 | 12 of `only_models_fail` |

- **Runs 1 to 4** had power cuts of one machine and of all, cuts, pauses, packet loss, slow and full
  disks, flipped bits, clocks two hours ahead, and machines destroyed, two at once too.
- **Run 5.** Power cuts of the leader, and of all with every kernel and prepared job damaged. Cuts of one
  machine and of six, and two one-way cuts. Pauses, the leader's too. A follower and then the leader back
  with an old disk, the leader with an empty one, and a follower with a damaged log. A machine destroyed
  and replaced. SIGTERM, killed workers, a loaded machine and a full disk. Bits flipped in chunks,
  in copies of an input and in a worker's scratch files. Slow disks with 3% packet loss. Nine of these
  cost the main job a machine in its reverse sweep.
- **Run 6.** Bits flipped in the main job's kept payloads on three machines, and in copies of an input.
  A power cut of one, and of all with the leader's disk lost. Every disk full for 20 s. Two disks lost at
  once. 20% packet loss on one machine.

No run gave a wrong bit or lost a result. One worker of the main grid was also measured from outside: at
most 3,216 MiB resident for 28 or 29 ranks of 128 MiB.

## What was found

**A damaged copy of an input gave a wrong gradient, which was saved.** Each node keeps a job's inputs in
files for its workers, and these alone had no checksums. This came from reading the code, and a local
test confirmed it. Run 5 flipped only low bits there, and the result did not change. Every page now has a
checksum. Hashing the whole file at the end was the other way, but the damage would be in checkpoints by then.
In run 6 the workers refused damaged copies in two jobs, which ended with the right bits.

**A job could be given machines with no free memory** (run 5). Placement checked only the total, and a
job that is being planned holds all of its machines' memory. The ranks then crowded onto the machine that
had some. Four of 26 jobs repeated no step from kept payloads and took twice as long, while they reported three
machines. That cause is inferred: a history does not show ranks, but a test of placement reproduces it.
A machine now counts only if it has one core's share of memory.

**A disk that filled under `rustc` failed the job as a compiler error** (run 6), so it was not refused by
name, and no other machine was tried. A failed build now tests the disk for room.

The last two fixes have regression tests, and **have not been run on real machines**. Nor has anything
that came after `8fbd431`, such as the fair queue.

**Two machines that were merely away cost a job its checkpoints** (run 2), since any two held both copies
of some chunk. [A job now waits for the holders](recovery.md#where-the-copies-go), as it did in runs 4 and 5.

### Within the promises, but costly

- With a spare up, the main job twice waited 12 to 15 s in the queue after a loss, behind small jobs.
  A job that a fault has stopped now goes first, and has machines kept for it at once.
- Every new job tried a machine with a full disk first and was moved, about twice a second. New jobs now
  avoid it for a minute: 2 tries in 100 s, where there were 100. Both changes were tested on the scheduler
  alone (`controller/tests/fairness.rs`), and not on real machines.
- Damage to kept payloads is found one machine at a time, and each costs an epoch.
- With every disk full for 20 s, three jobs that had finished computing were refused, and did not wait.

## Many users, on one machine

`tests/history/storm.py` checks what came after `8fbd431`. It too was written by someone who wrote none of
the system. Seven node processes, three of them with no compiler, serve small jobs of the kinds above and
ten more users. Only two receipts are kept at hand, so the archive is always at work. The leader and a
busy node are each killed, stopped, paused, drained and then wiped, and restarted with an empty and with an
old disk. Once, all are killed. The machine's load was 100 to 270 on 32 cores. The promises above are
checked, and these from [the queue's page](../docs/queue.md):

| In `tests/history/tenants.py` | Promise |
|---|---|
| `kept_until_removed` | A result stays, with its bits and its times, whatever its other owners remove. |
| `removed_for_good`, `accounts_add_up` | A removed one does not come back, and `users` counts what is held. |
| `retention` | A result goes after its retention, and no sooner. |
| `quotas` | No user passes a limit on jobs or storage. A refusal names it, and `remove` makes room. |
| `sharing` | A guest reads while invited and never removes. Only the operator sets limits. |
| `revoking` | A revoked file is void within 3 s, and a new one works. |
| `one_cancels_for_one` | A shared job goes on for the others, and stays cancelled for who cancelled it. |
| `draining` | A drained machine has no job and no vote, and stays drained through a restart. |
| `nothing_given_twice` | No machine gives out more cores or memory than it has. |

Not checked here: the order of turns, weights, making way, series, the web page, cut links, full disks,
lost unsynced writes, and large clusters.

| | Code | Seed | Faults (hit) | Requests | Violations |
|---|---|---|---|---|---|
| 7 | `e8633ea` | 1 | 13 (11) | 10,931 | 24 of `one_cancels_for_one` |
| 8 | With the first three fixes below | 1 | 9 (8) | 21,235 | 1 of `quotas` |
| 9 | With all four | 1 | 13 (11) | 10,761 | none |
| 10 | The same | 2 | 13 (10) | 12,115 | none |
| 11 | `8679a36` | 3 | 13 (9) | 14,123 | none |

Run 8 ended early: the leader died of a SIGHUP, which nothing in the product sends, and was not restarted.
That counts as its ninth fault. The simulation ran 900 new seeds of `tenants` and 600 of the storm before
the fixes, with one failure, then 2,000 and 1,000 after the first three, and 500 of each at `8679a36`,
with none.

**Who had cancelled a shared job was told that there was none**, once it was saved for another user
(run 7). A receipt now names those who withdrew.

**A late copy of a request undid what its user had done since.** Only submissions were numbered. A paused
node that wakes carries out what it holds, so `remove --older-than` could take a result that was saved
after the command had returned, and `cancel` could stop a job that had been submitted again. This came
from reading the code, and the scene `late` confirmed it. Changes and cancellations now have numbers too.

**A clock that jumped a day ahead had a machine forgotten** that had been down for seconds (`tenants`,
seed 5349). What only such a machine holds would have counted as lost. Absence now goes by the time that
retention counts.

**`remove --older-than` returned before it had made room** (run 8), since filed results go in the
background. The command now waits for them.

**Seed 15 of `tenants` lost nothing** when it failed before `a9c5d24`. Run again on that commit's parent, it
ends with one result too many. A node that was paused for 27 s held a copy of a submission, and passed it
on 0.1 s after the user had removed the result. That commit's list of request numbers is the right cure.

## Keeping results through churn, clocks, bad disks and an upgrade

`tests/history/keeping.py` checks the work that followed `ecb15ab` on not losing results. It too was written by
someone who wrote none of the system. Eleven clusters of real processes run side by side. Clients submit, read and
submit again over HTTP at any node, and a revoked user keeps trying. Each job's answer is known in whole numbers, so no run of Ebbtide is the
reference. At the end every result that was ever acknowledged is fetched, and its copies are counted.

| Scene | Promise |
|---|---|
| All | Every result is right, keeps its id and dates, is never called lost while it exists, and ends with its copies. A revoked token stays void. No sound log is put aside. |
| `churn` | With 1,000 results, 10 ms of delay and a restart or revocation every 3 s, repair ends after one loss and then two, shows its backlog, and a drain ends. |
| `clocks`, `lone_clock` | Jumps of -40 to 400 days, on the leader or on all, with and without restarts, delete nothing. One wrong clock is outvoted. |
| `upgrade` | Results, a revocation and a running job of `ecb15ab` outlive an upgrade during which the leader restarts and a disk is lost. |
| `disks`, `lone_disk` | Locked logs, failed syncs and a full disk during a resume cost no checkpoint. Bad sectors are replaced. |
| `pauses`, `sleeper` | Paused or dead holders give 503 through changes of leader, also at a node that has just woken. |
| `absence`, `loss` | 410 comes after five minutes and no sooner, or once the holders are drained. A result that returns is saved, and one that does not is computed again once. |
| `refusals` | An impossible budget gets no id from a busy cluster, while leaders fail. |

Not checked here: lost unsynced writes, cut links, the hourly scrub, Slurm, large results and large clusters.

### What was found

No run gave a wrong number or lost a result.

**A node that woke from a pause called sound results damaged, with 410** (4 of 80 held requests). They had gone to
machines that joined while it slept, and it believed that it had asked everyone. Only the leader now calls a result lost.
The scene found this only once it opened its connections before the pause, since a handshake gave the node time to catch up.

**Requests for a result that was out of reach held up everyone's forms and files.** The client that a node runs for
`result.npz` kept trying for 10 s, and for a form up to 30 minutes, and a node runs two at once. The first was seen, and the
second read from the code. It now tries once, and the sender gets 503.

**Each new leader of an idle cluster began the five minutes again.** Its time goes on from the last command, and an idle
leader wrote one every ten minutes. With two changes of leader the answer was still 503 after 345 s. A leader now writes one
every 5 s while a machine is awaited. Other ages can still lose up to ten minutes at a change of leader, which only delays a deletion.

Left as they are: a node with a full disk cannot serve `result.npz` (507), and answers a form with 422 or 507.

### What the check itself got wrong

The machine's load was 40 to 350 on 32 cores. Each of these failed a run, and was replaced.

- A refusal that named a full disk counted as a loss. It is now allowed, but only while a disk is full.
- Fixed deadlines for the long job, and for making 1,000 results, measured the load. Now neither may stand still.
- The chunks of a job that failed while saving were expected to be mended, though nobody reads them.
- Holders were killed a quarter of a second apart, and repair saved the result in between. They are now stopped together.
- Seven nodes do not always have three neighbours that are no controllers. Ten do.

### Tests that their authors had changed

| Test | Verdict |
|---|---|
| The scene `errors` | Looser: it excused any log with no header. It now excuses only one that never had a synced header. |
| The scene `upgrade` | Looser: the job could restart before the faults and then hang. It must now pass its checkpoint after them. |
| The scene `churn`, the logbooks' retention, the refusal in `bench/load.py` | As strict, or stricter |
| A refused job's result | Looser: a refusal by the job's own plan was no longer tried. Both kinds now are. |
| The cut classic NetCDF file | Wider, but it no longer asked for the cause. It does again, where the header is whole. |
| `test_hidden_state.py` | One wording was sharper. The other had dropped the line's number for no reason, and has it back. |

## What checkpoints cost

At `8fbd431` they added 13% to 4,000 steps of the main job on 18 machines of 5 cores. At `e700d50` it was
4.1%, of a slower job. Each checkpoint cost about 0.5 s, and one came every
4.7 s. The spacing rule supposes that storing one slows the ranks by at most a half, which no longer fits.

| `REST` | Without, s | With, s | Checkpoints | Added in all | Median pair |
|---|---|---|---|---|---|
| 10 | 41.2, 35.9, 36.3, 39.9 | 41.6, 41.6, 40.7, 45.6 | 8 to 10 | 10.6% | 13.2% |
| 25 | 44.1, 47.9, 47.8, 41.9 | 50.5, 46.3, 44.2, 48.1 | 3 or 4 | 4.1% | 5.6% |

The second row's pairs range from -7 to 15%, so it does not show that the target is met. It would also
throw away some 3 s more at each loss, which has a target of its own.

## After grouped steps and packed checkpoints (5 January 2027)

This repeats the check at `3dbc9b4`, on one machine at a load of 50 to 120, by someone who wrote none of the system.
No run gave a wrong bit or lost a result, but **both histories failed**. Neither was changed or run again.

| Run | Outcome |
|---|---|
| `storm.py`, seed 41 | **It stopped before its first fault**, so the tenants' promises are unchecked at this commit. Its job `other` (36 x 24, 4 ranks, 2 MiB, no disk) is refused unless it may repeat 16 times. `ecb15ab` plans it with 2.27. Its steps are now grouped in twos, which is the likely cause. |
| `keeping.py`, 21,970 requests | Ten scenes kept every promise. **`upgrade` has 172 violations** of "a saved job is not computed again". After the upgrade no old id was given, and those 172 answers name 66 new jobs. The numerics went from 3 to 4, so the manual allows this, and the scene is wrong. Old results were still fetched whole. It should ask for one new id for each, and then for that id again. |
| Coastal, 256 x 128 x 8, 12,002 steps in fours, 16 ranks of 17 MiB, four nodes and a spare | Two runs, with nine recoveries, gave the checksum of an unbroken run on one machine. Each resumed from a checkpoint at least as new as the last one seen. |
| The same, unbroken on four nodes | The same checksum, and the planned 39,629 repeats, within the budget. It used no kept payloads. |

The forward sweeps had a pause and a kill. The reverse sweeps had pauses, kills of a follower, of the lead, of a worker and
of all nodes, and a lost disk. Two pauses of 1.1 s cost nothing. A spare took over after 2.4 s. After that false
alarm a pause of 3.3 s cost nothing, as promised. A paused leader of the controllers was given up on after 4.6 s.

The lists above lack these promises of `docs/cluster.md`: the spare's 2 s and its limits (seen just above), a worker that
is killed for lack of memory, a full disk that is waited out for any time (8 s is tried), failing after 20 crashes, and the refusal of a
newer version's folder. `losses_are_noticed` allows 12 s, so it cannot tell 2 s from 4.

### Changed tests

These were read, and the Rust tests were not run.

| Test | Verdict |
|---|---|
| The scene `replacement` | Sound. Its clock starts at the fault, and 3 s is under the usual 4. The first version was never committed, so the two cannot be compared exactly. |
| The scene `full` | Stricter: 25 more recoveries, where there were 3. |
| The five corrections to `keeping.py` | Sound. Two are looser: a job that crawls now passes, and so does a named refusal while only one disk of three is full, though others should take its share. |
| `4159d30`: `forecast.rs`, `non_finite.rs` | As exact as before, for single steps. |
| `4159d30`: `payloads.rs`, `results.rs` | **Narrower.** Three tests of budgets and spread repeats now turn grouping off, though it is the default, and have no grouped twins. The account's slack is also 4% wider. |

### The misfit's check

Some forty small models ran on 1, 4 and 6 ranks. No gather along a divided axis got through `896a904`. These did, and
gave misfits that change with the rank count:

- A loop that writes a traced time level, `t.at[(n + 1) % 3].set(...)`, may forget its exchange (0.0038 on one rank, 0.198 on
  four) or put a wall on every tile. With a fixed level both are refused. From the code, any scatter by a traced index counts as
  particles in slots. That is older, but `896a904` removed the refusal of `t[now]` that hid it.
- A gather by an index of the rank's own, such as `a[(i + comm.rank) % 3]` with a traced `i`, or `a[np.argmax(a[:, 0, 0])]`.
  That commit did not touch this case.

## Every promise about faults, and its check (5 January 2027)

This too is by someone who wrote none of the system. It mends what the section above found in the check itself.

### The scene `upgrade` was wrong

The manual says that a job's identity has the numerics in it, that a job "may be computed again" after an upgrade, and
that "old results keep their ids". To give the old id for new numerics would break P2. The scene now asks for this:

- Each build gives one id for one job, however often it is asked. Across the upgrade all ids change, or none.
- Every old result comes back under its old id with its old checksum, also after its job has been computed again. One at hand is still listed.
- A coastal gradient agrees with the release's within 1e-11, from the old program and from a new trace. It has the bits of a `--fresh` run.
- The unfinished job keeps its id, runs from its inputs, and is right. Limits, sharing and usage stay, and every node refuses the revoked token.
- The release refuses the upgraded folder, this build refuses one of format 127, and neither changes a file.

### The two looser corrections

They were made before `9e33db1`, the script's only earlier commit, so their first forms cannot be compared.

**A job that crawls.** No document gives a small job a time, so the first deadline was no promise. But its replacement took any change
of the step for progress, so a job that started again for ever would have passed, or hung the check. Now a job must reach a new
step every 60 s, and end within the 300 s that `progress` allows. The wait for `churn`'s 1,000 results only sets the scene, and stays.

**Refusals while one disk is full.** The manual refuses work only if no machine has room. So a refusal now passes only while every disk is full, and
a result must be served even then. Since `14d9199` the manual also says that an accepted job waits, so no failed job is excused.

### The list

*Storm* is a promise of `promises.py`, and the other names are scenes of `keeping.py`. The new scenes are in `recovering.py`. Their rules
are in `rules.py`, and `test_rules.py` shows that each fails on a doctored record. A time may be 1 s more than the manual's.

| Promise | Checked by |
|---|---|
| P1: the same gradient for any rank count | No history. `upgrade` holds its tolerance across versions. |
| P2: no fault changes a bit, nor does a paused machine that wakes | Storm; every scene |
| P3: a saved result is whole, and outlives one loss at once and two after repair | Storm, `churn` |
| P4: a job goes on by itself from its checkpoint, also after a power cut or SIGTERM | Storm, `clocks`, `disks` |
| P5: a rank keeps its budget, and a job that cannot is refused first | Storm, `refusals` |
| A silent worker is left after 6 s. The 20th crash with no new checkpoint fails the job, and not the 19th. | `workers`, new |
| A kill for lack of memory moves the job. The third with no new checkpoint fails it, and says why. | `workers`, new. The kernel's count of such kills is imitated. |
| A silent node is left after 4 s, or 2 s with a spare, and a closed port at once | `silences`, new |
| A pause under 1.4 s costs nothing. After a false alarm all get the full time. | `silences`, new |
| A job waits if the machines that remain have too little memory | `memory`, new |
| With most controllers down, ranks run on and nothing is committed | `quorum`, new |
| A controller that is gone for 15 s is replaced | `quorum`, new |
| A minority of controllers down stops nothing for long. One returns with an empty or an old disk. | Storm |
| The holders of a checkpoint are awaited for 2 minutes. A damaged checkpoint is not used. | `damage`, new. It tries 110 s. |
| A damaged chunk is never served, and is replaced | `damage`, new |
| Bad sectors, locked logs and failed syncs cost nothing | `disks`, `lone_disk` |
| One full disk stops no job. All are waited out for any time. | `room`, new. It tries 70 s, which is more than 20 tries. |
| A clock's jump changes nothing | `clocks`, `lone_clock` |
| A model's failure is reported once | Storm |
| Repair and drains end amid churn, and show their backlog | `churn` |
| A loss is told after five minutes or a drain, and no sooner | `absence`, `loss`, `pauses`, `sleeper` |
| An upgrade keeps what was stored. A folder of a newer version is refused. | `upgrade`, new |

These have no check in either script:

- Cut links, lost unsynced writes, a damaged log and a damaged copy of an input. Runs 1 to 6 had them, on older code.
- Stragglers, a shared folder, and a result fetched with most controllers lost. `tests/test_faults.py` has them.
- A silent leader's 2 s, for which storm allows 12 s in all. A log that is unreadable for 20 s. A folder that may not be opened. Nodes of two versions side by side.
- Whatever takes ten minutes or more, such as the scrub and a client's patience. Clusters of 64 nodes or more. P6.

### Outcome

Both scripts ran to their ends on two builds, on one machine of 32 cores. No run gave a wrong bit or lost a result.
**`keeping.py` fails on both.**

| | `afadcd6`, load 25 to 105 | `b01e7ab`, load 70 to 210 |
|---|---|---|
| `storm.py`, seed 41, 13 faults | 11,674 requests, no violation. No SIGTERM hit a job, so `stopping_loses_no_work` had no evidence. | 15,803 requests, no violation. All 28 promises had evidence. |
| `keeping.py`, 17 scenes | 37,162 requests | 38,153 requests |
| A result is served from a full disk | **Broken**: 556 of 7,259 fetches | Kept in 6,956 |
| A job with a checkpoint waits out full disks | **Broken**: it failed 5 s into saving | Kept for 70 s |
| Work is refused only if every disk is full | **Broken**: 36 forms | **Broken**: 31 forms |
| A closed port; a spare; a silent node; a silent worker | Left after 0; 2.3 and 2.4; 4.2; 6.0 s | After 0.6; 1.6 and 1.7; 4.4; 5.9 s |
| A destroyed leader is replaced as a controller | Seen after 18.6 s | After 22.0 s |
| `upgrade`, `memory` | The check was wrong, as told below. Both were kept once it was mended. | Kept. All 73 old jobs got new ids, and the gradients differ by at most 2.7e-14. |
| Every other promise in the list | Kept | Kept |

**A node with a full disk answers `POST /v1/submit` with 507, though all the others have room**, and even if the job is saved already. It writes the form into its own
`scratch` folder (`gateway/src/forms.rs`). The manual says that any node will do, and that other machines take a full one's share. Only 503
tells a sender to try another node. `keeping.py FOLDER --only disks` shows it.

A job whose machine's disk filled stayed on it, and its checkpoints went to the others. One row of the manual says that it goes
on without that machine, and another allows this. The check asks only for new checkpoints.

### What the new checks got wrong

- `memory` twice gave its job a machine that did have enough, so nothing had to wait. Its rule had passed once on a moment in the
  queue. The machine now has less than any schedule needs, and the job must still be waiting after 30 s.
- The first attempt after an upgrade lists the old checkpoint, and rejects it before any step. The rule took that for a use, and then
  crashed on that attempt's empty `spent`. It now looks at the first attempt that got anywhere.
- `room` asked that the job be queued, but it may run on with no checkpoints. The disks now stay full for 70 s after it begins to save.
- The manual gives no time by which a controller's replacement is complete. The limit was first 15 s, an election and the 1 s: 20 s. A trial passed
  with nothing to spare, and the 2 s in which a leader is given up on were added before the runs above. **The last run would have failed the
  first limit**, and barely met this one.

### A review of those corrections

Someone who wrote none of these checks held each against the manual.

| Change | Was the old check wrong? | Is the new one as strict? |
|---|---|---|
| The limit of 22 s | **No.** An election takes 4 s: a lease of 2, and `ELECTION_MAX`. The new leader then counts `REPLACED`, 15 s. The 2 s of `DOUBTFUL` are read off the same count, so they do not add. With 1 s of slack that is 20 s. | No. **It is 20 s again.** |
| `memory` | Yes: the job had its memory. | It looked only at the last status, and its 30 s saw 8 tries, where 20 fail a job. Now no status may show the job running, for 100 s. That saw 37. |
| The upgrade's restart | Yes: the attempt that lists the old checkpoint is followed at once by one from the inputs. | Yes, for the attempt that gives the result. The history's `resumed_from` misleads there. |
| The upgrade's ids | Yes: the numerics had changed. | Stricter |
| `room` | Yes: nothing promises the queue. | Yes, but the job waits in one attempt, so it does not show "more than 20 tries", as was claimed. A single run of 320 s outlasted `SAVING_PATIENCE` too. |
| The `.npz` that is saved without Python | Yes: it demanded that the misfit's units be missing. | Stricter: it adds the axes, and compares every entry's bytes. |

So **`b01e7ab` broke the promise to replace a controller**, with its 22.0 s, and nothing has been mended since. Two later runs kept it, narrowly: the fifth
controller came between 19.4 and 20.0 s, and between 18.7 and 19.3 s. The likely cause is that a tick is counted only once the scheduler's last turn has
confirmed its lead and committed, so 150 ticks take more than 15 s under load. That was read from `controller/src/schedule.rs`, and not measured.

At `f2bf141`, with a load of 80 to 200, `quorum`, `memory`, `room` and `upgrade` kept every promise. Just before `1633c91`, `damage` did too, and `room` had 17 of the
refusals with 507 that this commit mends.

## A review of the tests that changed from `afadcd6` to `77e5002`

Someone who wrote none of them held each change against the manual. A seed's story changes with the build, so each failure names its commit.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| `drift` | Yes. It took repeats to be free, and demanded a move near the turn, where the manual does not. It failed 18 of 20 seeds. | No: past 14% of the job, no move was needed. **One is now demanded until 39%**, with its repeats bounded. 20 seeds pass. |
| `squall` stops its faults, and has slower machines | Not shown to be, though no document gives its 3,000 s. | **No**, and the old one fails, as told below. |
| Two seeds for those scenes, not four | No | **No**, and seed 2 of `seesaw` fails. |
| Two scenes were named `hiccups` | | **The one about speeds had never run.** It is now `moments`, and passes 20 seeds. A name must match one scene. |
| `crowd` pauses for 2.9 s, not 5 | Yes, since a large cluster now waits only 4 s. | Yes |
| A lagging sum in the model; no excuse for full disks; the windows in the simulation of messages and in the fuzzer | No | Stricter |
| The clean-up may leave compiled jobs | Yes, since the store now keeps them. | Nearly: any file of up to 128 bytes beside them passes too. |
| 17 borrowed cores, not 9; a large job to queue | Yes, since the lane is new, and twice as wide for the smallest. | Yes. Another test holds the rest to a quarter. |
| The lab's cause `Moved`; the rescaled forecast | Yes: that is the lead's cause, and the constants changed by those factors. | Yes |
| `resident.rs` | Only its check that half of the budget is filled, which 54% barely met. | Yes. It reaches 67% of the same limit, where the old one reached 63% ungrouped. |
| The grouped account's slack of 40 states | No document gives 28. | Yes. It needs 38.5, as the original needs 21.2 of its 22. Both accounts are about twice the peak, and P5's assertions are the same. |
| Trials on a grid that is cut both ways | Yes. On whole rows, five of the mistakes are accepted, and each gives exactly the misfit of one rank. | Yes |
| Unasked grouping on 2 ranks, not 1; `mismatched_tree` by a product; the sign of a zero extreme; no limit of 2 GiB | Yes, by the manual. | Yes. The lone rank and the maximum have cases of their own. |
| The solver's allowance of 1e-14 | No document gives 1e-15, but the usual form reaches 2e-16 in NumPy. The pipelined one reaches 1.11e-15. | No. **It is now 2e-15.** |

Three failures were open, and the next section takes them up. None gave a wrong bit, and the suite's own seeds show none.

- **`squall` as it first was**, with endless faults and speeds from 0.5, overran its 3,000 s on one seed of 20 at `dcc2d6c`: seed 1, with 91% done. It is no livelock.
  Its checkpoints kept advancing, and with the slower machines and no limit, all eight jobs ended, in up to 3,991 s against 530 s undisturbed. Nor is it flapping: of 535 restarts, 5 were moves.
  A fault restarts the job about every 50 s, and the reverse pass must then repeat steps before it gains any.
- **`seesaw`**, seeds 2 and 14 of 20 at `77e5002`, takes 2.21 times the usual wait, where 2.2 is allowed and staying would take 2. The likely cause is that a job
  moves for a passing slowness, and keeps that uneven deal when another machine slows, which costs up to 2.29.
- **`losses at the start`**, seed 15 of 20 at `dcc2d6c`, needs two recoveries for three machines that crash together, where the manual promises one. The next epoch was
  placed 0.44 s after the first was down, on a machine whose closed port took 1.8 s to find.

## The histories at `633e452`

This repeats the check after the express lane, dealing by speed, the tree and the stored compilations. It is by someone who wrote
none of the system or its tests. All ran side by side, once each, on one machine of 32 cores at a load of 37 to 139.
No run gave a wrong bit, lost a result or broke a promise. **But `keeping.py` exits with 1**, since one scene could not give its verdict.

| Run | Outcome |
|---|---|
| `storm.py`, seed 0 | 13 faults, which all hit, and 7,301 requests besides the tenants'. All 28 promises had evidence, and were kept. |
| `storm.py`, seed 57 | 13 faults, of which 8 hit, and 6,443 requests. The same. |
| `keeping.py`, 44,659 requests | Sixteen scenes kept every promise. **`silences` stopped before its last audit.** |
| The 16 scripts of inputs that failed at `ecb15ab` | None of their 57 faults stands. |

| Promise | Outcome |
|---|---|
| P2: the same bits; P3: saved stays saved; P4: a job resumes; P5: budgets and refusals | Kept |
| Limits, sharing, revoking, retention, draining and privacy | Kept |
| Silent, crashing and starved workers; waiting for memory | Kept |
| A closed port, a spare's 2 s, a silent node's 4 s, a short pause | Kept |
| After a false alarm all get the full time | **Not judged.** The record bears it out, as told below. |
| Most controllers down; a gone controller is replaced in 20 s | Kept. It was broken at `b01e7ab`. |
| Work is refused only if every disk is full | Kept. It was broken at `b01e7ab`. |
| Damage, bad sectors, locked logs, full disks, clocks, churn, absent holders, the upgrade | Kept |

### Two faults of the check

Neither check was changed for these runs, and nothing was run again.

**`silences` throws away evidence.** It pauses a node for 2.7 s, and judges the job only if that took less than 3 s. Under load it
took 3.2 s, so the scene ended with "the pauses were too long to tell". The job had gone through that pause with no recovery, which
is more than the rule asks. A pause that is too long should void only a verdict against the system. The scene's 79 results were not counted at its end.

**`resumes_from_newest_checkpoint` skips most recoveries.** It takes statuses in the order in which they were asked for, and judges the first
with each count of recoveries. A `wait` is asked for early and tells the last count, so it hid every job's last recovery. In the order of the
answers, the same two records have 17 and 11 pieces of evidence, where they had 8 and 2. None is a violation, nor is any when every status is judged.

### New promises that no history checks

| Promise | What has it |
|---|---|
| The express lane | The scheduler's tests, and one with no fault. No status in these histories shows it, and the simulation's jobs have no forecast, so never count as small. |
| Making way after 2 s; the lane's two minutes; a job's `place` | No history. The first two have tests of the scheduler. |
| A leader with a slow disk or cut links steps aside | `test_waiting.py`, and the scenes `cut leader` and `cut node` |
| Ranks are dealt and moved by speed | The simulation alone, since nodes on one host are not rated. On real machines, `no_recovery_without_a_fault` would call a move a violation. It should excuse only a move that the job's history names, and that loses no step. |
| The tree, and losses in a large cluster | The simulation alone. No history has over 33 nodes. |
| A damaged compilation costs only time | `test_programs.py`, on one node. Nothing checks that a compilation is deleted with its program. |
| A result of more than 2 GiB | One run with no fault, and a test of merging parcels |

Two of these were tried once on three real nodes. Six jobs in the lane met a killed node, a killed leader, a pause, killed workers,
SIGTERM and the loss of all nodes. Each had one recovery and the right bits, and three with no fault cost the large job no recovery. With every copy
of a compiled job damaged, and then of its labels, the next job compiled once and was right, and the one after did not compile.
A first try at this damaged the entries of another program, and showed little.

### Changed tests

These were read, and not run.

| Test | Verdict |
|---|---|
| The simulation's clean-up | The old one was wrong, and a leaked checkpoint still fails. **Looser than it need be:** any number of files of up to 128 bytes pass in the folder of any upload, an input's too. It should allow one label for each entry, in the program's folder. |
| `crowd` | The old 5 s is no longer promised. It is as strict as the scene for three nodes, and its 12 s for ten losses is unchanged. |
| `result_sizes.rs` | The limit of 2 GiB is gone, and the words are still exact. Its helper now makes the memory check itself, so only `test_refusals.py` shows that a job does. |
| `test_refusals.py` | As strict. It leaves out only the figure for free memory. |
| The sign of a zero extreme | As strict: it compares signs, on both paths. The manual and the changelog give the new rule. |
| `own=True` in `laggard` | Right, since a ring's misfit does depend on the rank count. The faults and the checksum's comparison are unchanged. |

## Those three failures

"Before" is `26ef27b`.

**Losses at the start: mended.** Before, seed 124 of 200 failed. The lead met a closed port at once, so the first machine was down after 0.46 s. The leader
then waited a fixed 0.5 s, but a neighbour's hint can take twice that. Now jobs wait until every node has been heard from since the first loss or is missed, for 3 s at most.
The change of the roster brings those heartbeats anyway, so no message is added. All 200 seeds pass, and the job runs again after 2.5 to 6.0 s, as before. One failure in 200
is thin evidence by itself; the case rests on that seed's story. A small job that names no number of machines still does not wait.

**`seesaw`: mended.** The limit is 1,166 s. There were two causes, and neither cure was enough alone.

| Build | Seeds that fail | Longest wait, s |
|---|---|---|
| Before | 1 of 20 | 1,177 |
| A recovery doubles the whole watch, and its 32 steps too | 1 of 120 | 1,253 |
| That, and both halves of the watch must favour the same deal | 1 of 120 | 1,253 |
| A recovery doubles the least watch and its steps, and then the whole cost counts | 4 of 200 | 1,253 |
| Stragglers are judged by their steps | 10 of 100 | 1,205 |
| **The last two together** | 0 of 200 | 1,131 |

The first cause was that 32 steps take 40 s here, so doubling the 2 s changed nothing, and a job moved up to five times. The agreement of the halves was a wrong guess at the rest, and was
dropped. The remaining moves came from the search for stragglers. When a machine slows, the others run ahead and then wait, while it takes up to seven steps for their one. That was allowed for
only up to a factor of two, and not at all during repeats. So a machine at half speed passed for one at a fifth, and lost all its ranks. The price is that a job which has recovered
is slower to follow a lasting change. That was not measured on real machines.

**`squall`: restored, and mended later.** With its endless faults it passes seeds 0 to 39, in 2,332 s at the median and 2,805 s at most. **Seed 47 of 100 fails, and is a livelock**, unlike the
failure above. It took no checkpoint in its last 2,300 s, at 55% of the job, through epochs of up to 150 s. Just before, one disk was full for 13 s. The likely cause, read from the code, is
that the job then shed all but its last checkpoint, as it does when it has shunned nearly as many machines as are up. Each epoch must then repeat the first pass from the start, and a repeat takes no
checkpoints. Taking them there, or shedding only after a disk has stayed full, was not tried.

The rule did count every shunned machine and link as a full disk. Since `94694dd` it counts only the disks that were found full, and seeds 0 to 99 pass. The job can
still stall while faults come faster than it can repeat its way from the last forward checkpoint, since repeats take no checkpoints.

The milder version stays, as `gale`, since only its machines are slow enough to lose all their ranks. Seed 5 of 40 overran at 98%, with three machines left at 0.25 to 0.39 of their speed. Before, it
overran too, on seed 106, and the median waits are alike: 2,171 s then and 2,153 s now.

**`drift` is open.** It fails 2 of 40 seeds, and failed 1 of 40 before. The job stays, and takes 1.6 times as long, which fits a slowing at the very end of the range in which the scene demands a move. The
rule for a first move has not changed. It was [mended later](bugs/slow-machine-noticed-late.md).

## The histories at `79f302d`

This repeats the check after those fixes, by someone who wrote none of the system or its tests. All ran side by side, once each and
to their ends, on one machine of 32 cores at a load of 15 to 86. **Every run exited with 0, and no promise was broken.**

| Run | Outcome |
|---|---|
| `storm.py`, seed 0 | 13 faults, of which 10 hit a running job, and 8,333 requests besides the tenants'. All 28 promises had evidence, and were kept. |
| `storm.py`, seed 57 | 13 faults, of which 10 hit, and 7,734 requests. The same. |
| `keeping.py` | All 17 scenes kept every promise, in 98,449 checks. `silences` now judged the false alarm. |
| The 16 scripts of inputs that failed at `ecb15ab` | None of their 57 faults stands. |

The simulation was not run. These histories have one host and at most 33 nodes, so they hardly reach the fixes to moves by speed and
to losses in a large cluster. **The livelock of `squall` at seed 47 is still open**, as are the failures of `gale` and `drift`.

| Changed test | Verdict |
|---|---|
| `resumes_from_newest_checkpoint` (`8ccef14`) | Stricter. It judged 16 and 12 recoveries. Judging every status finds the same ones, and no violation. The first storm had 25 in all: one is judged only if statuses surround it. |
| `silences` (`8ccef14`) | As strict. A recovery after a short pause is still a violation, and one after a pause that overran still fails the scene as too long to tell. |
| `squall`, and four seeds | Restored: its speeds, endless faults, 3,000 s and seeds are those of `6245225`. Seeds 0 to 3 do not show the livelock. |
| `gale` | It is the softened scene unchanged, and now only adds to `squall`. Its comment says that no time is demanded while faults last, but its 3,000 s count from the submission. |
| A sum of ghosts fails the job, and is not refused | Right: the manual promises just that. The test demands the message, but only of an interpreted forward run. Tried once, compiled runs on 2 and 4 ranks and a gradient on 4 fail with it too. |

## The histories at `94694dd`

`storm.py` made 49,589 checks and `keeping.py` 97,077, once each, with no violation. Reading the fix showed an older fault: from 66 nodes on, a resuming
job never shed its checkpoints, since only 64 setbacks are remembered. It now does so after 48 full disks, which the simulation's scene `shedding` tries.

## Leads that were no bugs

| Lead | Evidence |
|---|---|
| The limit of 60 s on a client that takes no more of an answer may cut a slow download | With that socket option on loopback, readers of 4 kB/s to 1 MB/s were still served after 200 s. Those of 2 kB/s or less were cut, since their window stayed shut for a minute. A result of 25 MB would take them over three hours. |
| A user with no cores may once have waited 61 s | That run's record is gone, so this is read from the code. A job is spared for its first 20 s and its last 30 s, which is judged every 5 s by its pace. It must then save its result, and a new leader counts the 20 s afresh. So the manual allows such a wait. |
| Jobs wait for a machine that is drained and switched off | Read from the code: they wait only if they need its memory or its copy of an input, and for 24 hours at most. A machine is also drained for its upkeep, and a refusal would then be wrong. |
| Nodes on one host were rated for speed | They had addresses of their own, so they could not be told from machines. |
