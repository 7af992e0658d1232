# The journal

Each page records one design decision: the problem, the options with their numbers, what failed, and why one was chosen. A page speaks of the code as it was when it was written, so a later one may
replace its design or its figures. The [manual](../README.md#manual) describes the present.

[`bugs/`](bugs) has a short file for each loss or wrong answer, and for some lesser bugs. Each is named for its symptom. [Known issues](../docs/known-issues.md) lists those that are open.

## Tracing and the modelling library

- [Tracing against taping](tracing.md)
- [Tracing in forks](tracing-in-forks.md)
- [The modelling library](modelling-library.md)
- [The Python layer, and the coastal model's arithmetic](python-layer.md)
- [State behind the trace](hidden-state.md)
- [A state has no `cached_property`](no-caches-in-a-state.md)
- [A model's file gets fresh imports](fresh-imports.md)
- [Tracing Fortran](fortran.md)
- [Tiles on a coast](tiles-on-a-coast.md)
- [Three models written from the manual alone](trying-the-manual.md)
- [What the rules removed, and what they cost](rules-in-place-of-guesses.md)
- [Refusals of files and models that stay](refusals-that-stay.md)

## The same answer on any ranks

- [Proved, compared, or neither](proved-or-compared.md)
- [One rank is the reference, whatever the budget](one-rank-is-the-reference.md)
- [Two divisions agree within a stated tolerance](a-stated-tolerance.md)
- [Proving more models](wider-proofs.md)
- [Proving edges, and arrays along one axis](pieces.md)
- [Shared terms, and state outside the trace](shared-terms.md)
- [Terms with no serial run: own, shared, or refused](own-or-shared.md)

## Derivatives

- [The adjoint](adjoint.md)
- [A plain adjoint, until a value needs care](plain-adjoint.md)
- [A divisor that is too huge fails the job](huge-divisors.md)
- [Roots of zero, and ties in a Hessian](roots-and-ties.md)
- [What each shortcut needs](shortcuts.md)
- [A loop says which slopes it means](slopes-of-loops.md)
- [A turn on trial, which was built and undone](a-turn-on-trial.md)
- [Differentiating an equation that is solved by iteration](fixed-points.md)
- [When a fixed point has converged](judging-convergence.md)
- [A singular matrix is declared](singular-matrices.md)
- [Products are rewritten programs](products.md)
- [Judging a gradient by differences](checking-gradients.md)
- [The size of the adjoint over the steps](the-adjoints-size.md)

## Calibration

- [Calibration](calibration.md)
- [The search is a Rust machine that asks for gradients](search-in-rust.md)
- [Bounds on smoothed values, and each variable's own units](bounds-and-units-in-a-search.md)
- [A calibration's set-up, and its time between gradients](quick-rounds.md)
- [A calibration in the cluster is a job that submits jobs](detached-calibrations.md)
- [Members with controls of their own, and windows that need no trace](members-and-windows.md)

## Files and observations

- [Real files: axes, gauges and provenance](files.md)
- [Files are read and replaced by rule, not by guess](files-by-rule.md)
- [One reader for every array, and one version of each](one-reader.md)
- [Saving over a file whose arrays are unread](saving-over-unread-files.md)
- [Zeros in Zarr 2 cannot always be told from gaps](zeros-in-zarr-2.md)
- [Wrong readings that have the bytes of right ones](what-no-file-states.md)
- [Comparing observations with the right thing](observations.md)
- [Observations are streamed, and sampled at traced cells](casts-and-swaths.md)
- [Levels that count down, and readings from the deep](the-vertical-of-a-gauge.md)
- [Inputs of any size](large-inputs.md)
- [Results of any size](large-results.md)

## The compiler and its kernels

- [A compiler that can be changed](passes.md)
- [A job's cost is in its kinds of rank](classes.md)
- [Models in any layout](layouts.md)
- [How kernels are scheduled](kernel-scheduling.md)
- [An adjoint's stages repeat their work](repeating-stages.md)
- [Matrix products without their terms](sums-of-products.md)
- [Idle threads share large operations](idle-threads.md)
- [A back end for a GPU](gpu.md)

## Plain ranks and their messages

- [Ranks as tasks](ranks-as-tasks.md)
- [Matching messages the same way on every run](matching.md)
- [Late messages](late-messages.md)
- [Reductions across machines](reductions.md)
- [Across machines](across-machines.md)
- [One exchange for two steps](fewer-exchanges.md)
- [Grouping steps unasked](grouping-steps.md)
- [Kernels of four steps, in strips](strips.md)
- [Hiding the crossing](hiding-the-crossing.md)
- [A wider first pass, and fewer small packets](wider-first-pass.md)
- [Where ranks wait on a cluster](where-ranks-wait.md)
- [The work outside kernels](outside-the-kernels.md)

## Which models run on blocks

- [One block on one machine](blocks.md)
- [Whole-grid programs](whole-grid-programs.md)
- [Verifying the lift](verifying-the-lift.md)
- [Blocks as the default](blocks-by-default.md)
- [What blocks have replaced, and what they have not](what-blocks-replaced.md)
- [How a block knows its fields](fields-in-types.md)
- [A block's padding and the budget](padding.md)
- [A test of an extreme on blocks](extremes-on-blocks.md)
- [Sub-steps and open edges on blocks](sub-steps-on-blocks.md)
- [Periodic grids on blocks](periodic-grids.md)
- [Conjugate gradients on blocks](solvers-on-blocks.md)

## A block's kernels

- [Row kernels](row-kernels.md)
- [Where a block's time goes](a-blocks-time.md)
- [Rows by whole vectors](narrow-rows.md)
- [A last search for speed with AVX2](avx2-sweeps.md)
- [Fewer instructions in row stages](fewer-instructions.md)
- [Assembly for AVX2](own-assembly.md)
- [Multiply-adds](multiply-adds.md)
- [Multiply-adds in the forward step](forward-multiply-adds.md)
- [Less arithmetic in the adjoint](adjoint-arithmetic.md)
- [An adjoint that scatters along y](adjoint-in-place.md)
- [What holds the reversed step: its rings](rings-and-factors.md)
- [The time round the stages](round-the-stages.md)
- [The time between stages](between-stages.md)
- [Tuning the sweeps, and where their time is left](tuning-sweeps.md)

## Blocks on several machines

- [Several blocks](several-blocks.md)
- [Blocks on a cluster](blocks-on-a-cluster.md)
- [Lanes](lanes.md)
- [Sums that nobody waits for](sums.md)
- [The wire: packing halos, and their log](wire.md)
- [Early repeats](early-repeats.md)
- [Where blocks wait](where-blocks-wait.md)
- [What a block does beyond a lone box](beyond-a-lone-box.md)
- [The slow gradients: what a loss and its checkpoints cost](slow-gradients.md)

## Uneven machines

- [Machines of unequal speed](unequal-machines.md)
- [Sliding cuts](sliding-cuts.md)
- [Speeds that change](changing-speeds.md)
- [Robbed machines](robbed-machines.md)
- [Tuning between machines](tuning-between-machines.md)
- [How many machines](how-many-machines.md)
- [Fresh pages](fresh-pages.md)
- [Slow links](slow-links.md)

## Memory and snapshots

- [Checkpoint schedules](schedules.md)
- [Local disk: kept payloads and a second level of snapshots](local-disk.md)
- [Blocks' snapshots on disk](snapshots-on-disk.md)
- [Storing every second state](every-second-state.md)
- [Slow disks: caches give way to what must be durable](slow-disks.md)
- [Refusing up front](refusals.md)
- [One rule for whether a job fits](one-rule-for-memory.md)

## Recovering a job

- [Recovery: epochs, checkpoints and their holders](recovery.md)
- [Anchors in place of lost snapshots](anchors.md)
- [What a loss and a checkpoint cost](what-a-loss-costs.md)
- [What survives a loss](survivors.md)
- [Snapshots with a partner](snapshots-with-a-partner.md)
- [From a loss to the next step](restarts.md)
- [A job does not wait for a checkpoint's holders](absent-holders.md)
- [Machines that are taken away together](leaving.md)

## Controllers and the ledger

- [The cluster's crates, and one path for each request](cluster-structure.md)
- [Keeping Raft's contract](rafts-contract.md)
- [An election among a thousand nodes](elections.md)
- [Lasting and passing machines](passing-machines.md)
- [Who has the votes after two of three controllers have stopped](votes-of-stopped-nodes.md)
- [A cluster has one identity](one-identity.md)
- [A user's file names the ledger that granted it](issuers.md)
- [A cluster's lives are named, and never merged](lives.md)
- [Serving results with no leader](leases.md)
- [A result outlives the ledger](transcripts.md)
- [Ages, and dates](clocks.md)

## Stored data, backups and upgrades

- [Repair under churn](repair.md)
- [Machines that fail together](zones.md)
- [Saying that a result is lost](lost-results.md)
- [When a result's files may be deleted](deleting-results.md)
- [Storage errors: wait, damaged or stop](storage-errors.md)
- [Backing up a cluster that runs](backups.md)
- [The order of decisions, through backups and restores](order-of-decisions.md)
- [Retentions, through restores and mergers](retentions.md)
- [Stored formats: reading old data by name](stored-formats.md)
- [Upgrading one node at a time](rolling-upgrades.md)

## Sharing a cluster, and large clusters

- [The queue: turns, sizes, and years of results](queue.md)
- [Holding machines for a wide job](holding-machines.md)
- [Overload, and losses under a wide job](overload.md)
- [The web page, curl and monitoring](web-page.md)
- [The embedded cluster under a batch system](batch-systems.md)
- [A job on a thousand machines](scale.md)
- [Losses, the lead's tree and large results](large-clusters.md)
- [A thousand real machines](a-thousand-machines.md)
- [Runs at scale, on earlier commits](scale-runs.md)

## Measurements

- [Where the time goes](where-the-time-goes.md)
- [Trials within one run](trials-within-a-run.md)
- [A profile of bounded size](profile.md)
- [The time outside the sweeps](outside-the-sweeps.md)
- [A gradient's fixed cost with many parameters](many-parameters.md)
- [Making the examples fast](examples-speed.md)
- [What is left between small models and JAX](small-models.md)
- [The speed of models besides the main job](other-models.md)
- [The baseline](baseline.md)
- [The first release's figures](first-release-figures.md)
- [The speed targets, on real machines](cluster-figures.md)
- [The figures of 0.2.0, and of the build before it](second-release-figures.md)
- [What the fixes of 0.4.0 cost](what-the-fixes-cost.md)
- [The figures of 0.5.0 on one machine](fifth-release-figures.md)

## Checking the promises

- [The list of promises, as of 0.3.0](promises-of-0.3.0.md)
- [What records have judged of those promises](promises.md)
- [Evidence for each promise](evidence.md)
- [Checking the promises on real machines](fault-check.md)
- [One gradient for 104 minutes under faults](long-run.md)
- [An hour under faults, and the recorded history of 0.5.0](an-hour-under-faults.md)
- [Testing on random programs](random-programs.md)

## Building and testing

- [One wheel, and the compiler that it needs](packaging.md)
- [Rebuilds](rebuilds.md)
- [The gate](the-gate.md)
- [A seeded order of a block's jobs](a-seeded-order-of-jobs.md)
- [Holding a job for a test](holding-a-job.md)
