# Shared terms, and state outside the trace

The trials below were replaced by [a proof or a comparison](proved-or-compared.md), which catches the last section's model.
For a model with no serial run, see [own, shared, or refused](own-or-shared.md).

## The problem

The misfit is the sum of what all ranks add, and it should be what one rank adds. The first rule
compared the ranks' fingerprints, and guessed the rest from divisors and tile shapes. The second
traced the model on one rank when two ranks added something alike, and looked for a list of unsafe
patterns. It let through whatever was not on the list: `np.nansum` over a grid with land gave 144, 96
and 108 on 1, 4 and 6 ranks, and a rank's own mean or maximum was taken as written.

## Options

They were weighed by reasoning. The second rule (ecb15ab) and the last row were built.

| Option | Why not, or why |
|---|---|
| More patterns | One trace cannot tell `k * 4` from `k * len(my_cells)`, so no pattern is sound |
| Every term says whether it is shared | Sound, but `add_misfit(comm.sum(x))` and a plain prior must work as written |
| Make `comm.size` a tainted integer | The taint is lost in NumPy, in `len` and in all of Rust |
| Run on one rank too, and compare numbers | That is `ebbtide check`. It costs a serial run, and the model may not fit |
| Kinds alone: whole, cells, subtotal, mixed | They cannot see slices that overlap, `np.diff(own)`, or `own / len(own)` |
| Leave land out of every term | No refusals, but it silently changes the number that one rank gave |
| Kinds, and a ledger against a trace on one rank | Chosen. It costs one more trace |

## How it works

- A value's *recipe* is a hash of how it is made. One that the job of one rank has too is *whole*.
- Each index of each axis has a random odd label, and an element's label is their product. A sum over
  an array is then a product of sums over its axes, so it is cheap to see that the ranks have one
  rank's cells, each once. A second label takes in the neighbours that an element was made from.
- Each operation has one rule for kinds. A subtotal stays one only through linear steps.
- A term is taken apart into a weighted sum. A whole part counts once if each rank gives it the
  weight that one rank does, and on all of them if their weights add up to that. The second test does
  not hold for collectives: `total / size` and a mean over ranks trace alike. The labels of all other
  parts must balance. What is given to a collective that the misfit depends on is treated as a term.
- Land, and halos if the labels balance only without them, are checked to hold zero as the job runs.
  Land is checked on one rank too. Otherwise a term that is zero by the coast but not inland would
  give two different numbers.

Of 2,400 random models (seeds 1000 to 3399), each on 2, 3, 5 and 12 ranks, no two answers differed.
None of the 5,668 runs that were right by construction was refused. Of the 3,932 that drew something
suspect, 3,802 were refused, and the rest agreed with the other rank counts. The rules and the
generator have one author, so other right models will be refused more often than that.

It was meant to be smaller than the patterns, and is not: about 3,100 lines against 1,400. The
labels are most of the difference, and they are what finds overlaps and forgotten neighbours. They
also make tracing slower than it was, and have not been tuned.

## What failed

- Hashing weights, as the first rule did. As numbers they can be added, which accepts
  `k * len(my_cells)` and `prior / size` instead of refusing them.
- Calling a value whole on one rank if any rank has its recipe. A prior over a whole field then made
  that field whole where the ranks hold pieces, and right terms did not balance. The line must match too.
- Giving a plain number no label. The random test found `own.at[:1].set(0)`, which every rank does to
  its own first cell.
- Taking any plain vector for a rank's piece. `own * np.arange(len(own))` passed, so a vector's numbers
  now go into its labels. `np.sort(own)` and `np.convolve(own, ...)` passed until gathers kept theirs.
- Refusing every number of a rank's own. Drifters subtract their strip's edge, and models by hand treat
  their boundaries by rank, so a loop that takes in the model's own messages may use them.

## What is taken as written

The manual lists it: ensembles, the fewest ranks on which a model can be traced, and what a trial does
not meet. A traced factor between a rank's own extreme and `allreduce` is taken to be positive.

## A second reading

About 110 small whole models were written without the generator, and run on 1, 2, 4 and 6 ranks. Of the
first 65, 28 gave a wrong misfit and 4 a wrong gradient with no message, and 2 right ones were refused.
`python/tests/decompositions` keeps most of them.

| Found | Rule |
|---|---|
| A forgotten exchange, a narrow halo, a boundary on every tile | Each label has the span of indices that it was made from. Spans are compared at loops and exchanges |
| A plain array made for the tile | Its numbers are looked up by cell in the array that one rank has |
| A prior joined to a member's residuals | A kind of its own, which a slice or another field of the member's clears |
| An ensemble with rows left over | It is no ensemble, so its cells do not balance |
| A mean, a norm or a prior in a message | Sent subtotals are taken apart. Messages are paired by type alone |
| A model that needs two ranks | It is compared with the fewest that it can be traced on |
| A derivative on land, where the term is zero | The checked cells are also masked out of the sum |
| Open boundaries were refused | A cell that is written keeps its name |
| A global array times a mask of the rank's cells was refused | Masked cells are dropped and checked, as ghosts are |

Stencil hashes were not used for loops. Only the ranks along a boundary apply it, so their hashes rightly
differ from their neighbours'. Spans can be joined over the ranks, and hashes cannot.

The flood example's gradient differs from that of 0.1.0 by up to 4e-15 of its largest element. The cause
is that `np.interp` now uses NumPy's formula: with the old one written out, both give the same bits. The
new gradient agrees with central differences to 1e-7. The program differs, so no saved result is reused.

## Thin tiles, and exchanges in a branch

Spans were at first not compared if a tile was under three cells wide, or if any branch exchanged. On a
grid of 12 by 12, 12 of the wrong models passed on some count from 6 to 144 ranks.

- Thin tiles are now compared like any other. That alone refused two right models, whose boundary
  overwrites all of a tile one cell wide, so such a write now counts as one to the tile's edge.
- Joining both branches, as `flow` does, would refuse an exchange in every other step, and would let a
  branch that exchanges hide one that pads with zeros. So such a model is followed turn by turn, with
  the step's number worked out. A long loop is followed for 64 turns, so only a test that is shown to
  repeat is trusted. Under any other, a halo cell counts only if both branches give it one span.

## Trials

Labels could not follow a model's own messages, a write at a traced index, or an exchange on another
line than one rank's, and all of these were accepted. An independent check got wrong misfits from each.

| Option | Why not, or why |
|---|---|
| A rule for each | Rotating levels need labels for each level and each turn, and messages need the ranks followed together |
| Refuse them all | The channel, the drifters and every mesh would need `own=True`, which checks nothing |
| Evaluate with a hash or in a finite field for each cell | Exact, but indices and branches need real values too, and messages need a second runtime |
| Run both jobs in the runtime, in place of the labels | Tried by accident on the main job, which took 46 to 84 s to trace, not 2 to 5 |
| Run both where labels are in doubt, or where it is cheap | Chosen. The first three were not built |

Inputs are the job's own, moved by 1%. Random ones would fail a model's checks and indices, and the given
ones may be at rest. A gap counts as rounding if moving the inputs by 1e-12 opens one as wide, which serves
terms that cancel.

The first version (b01e7ab) compared only the misfits of the first steps. That is blind to a gauge far from
any tile's edge, and had to wait for a late term. Now each number in one rank's fields is looked for among
all the ranks', which needs no map of cells, and the trial jumps to the steps in which branches are first
taken. Both can upset a right model, so neither refuses one at once: they only make the trial run on.

The main job's gauges came by `collect`, whose messages hid the whole state from the check. It now counts
as a collective, and the main job needs no trial.

Random time loops (`mixed_steps.rs`) fail if a model is caught only by the trial that small models get
anyway, since a large one would pass. They found three faults within 232 seeds.

| Found | Rule |
|---|---|
| A forgotten exchange along the rows of `t[0]`, whose axis had been joined to the layer's | A single layer is kept apart. Any other shift of a joined axis is a doubt |
| A level picked by `argmax` of a tile's first column, on which the ranks agreed during the trial | It is refused without one |
| Rank 0 took one field and the others another, with the same cells | What each line computes from which arrays is compared, and a difference is a doubt |

After those fixes, seeds 0 to 599 on 2, 5 and 12 ranks gave no wrong misfit. None of 900 right runs was
refused. Of 900 with a mistake, 737 were refused and 163 agreed with one rank. The same seeds of the older
generator gave 1,404 right runs, none refused, and 996 suspect ones, of which 948 were refused.

On a loaded machine, tracing with a trial took 0.7 s for a channel of 256 by 128 by 16, and 10 s for a mesh
of 68,000 nodes that solves by conjugate gradients in each step. Labels take about a seventh of the
processor time of tracing the main job on 512 ranks. The check has not become smaller. Trials could replace
`turns.rs` and `messages.rs`, but those hold for any inputs, and a trial does not.

## Mistakes that begin late

An independent check of 162 models found 13 whose mistake acted only after the trial's steps, and 3 whose
misfit agreed while the gradient was off by 7 to 100%.

| Option | Why not, or why |
|---|---|
| Run every step | Chosen where it costs little. It cannot serve a large job |
| Single steps spread over the loop | Misses a storm of ten steps, and any limiter |
| A random state | Needs a map of cells, which a halo that is traded by hand does not have |
| Refuse whatever is rank-local | Every boundary that is treated by hand is |
| Shake both programs | Chosen. The three before it were not built |

Shaking adds a thousandth of a sine of what a choice passed over, and of each factor of a product, to the
result. That is a function of one cell, so it needs no map, and it carries the noise of a coefficient into a
field that is flat. A right model whose unchosen side is garbage differs when shaken. So a difference only
calls for all the real steps, and refuses the model if they are too many. Drifters' empty slots are such garbage
at any size, so their own choices are left alone.

The same models were traced again with 2.4 million more steps, which no trial can run. None of the late
mistakes passed, and shaking refused no right model and no example. Each refusal has a test whose mistake acts in
the middle of 100,000 steps, beside a right twin. The check grew by about 500 lines.

A trial found a `maxloc` of local indices only if another rank than the first won, and its test failed for that
reason. It is now refused without one.

A singular matrix keeps a part of a first guess, whose derivative was dropped: 0 against -127. Refusing a guess
that depends on `wrt` would refuse the last step's state. The true derivative is zero exactly when the transposed
system has a solution, so that system is now always solved, and the job fails if it has none.

A guess or a preconditioner that depends on the tile stays refused, since it moves the misfit by the tolerance.

## What trials cost

Tracing the large groundwater example (77,000 nodes, 8 ranks) took 82 s of processor time, where 0.1.0 took 0.4.
It waited for every solve to converge, on 8 ranks and on one, in real steps and again in shaken ones.

| Option | Why not, or why |
|---|---|
| Do not shake a trial that has run every step | Kept, since it loses nothing. It saved little here: 79 s |
| Compile long runs | Kept. The channel went from 28 s to 13, but groundwater only to 53. Short runs gain nothing |
| Cut every inner loop | Not built. A model's own loop may do something else in its hundredth turn |
| Cut conjugate gradients, and compare | Unsound by itself. Four turns from a well reach no rank's edge, and no threshold |
| The same, shaken too, for solutions that vary everywhere and meet only arithmetic | Chosen: 4 s |

With those two conditions taken out, three of the wrong models in `test_solver_trials.py` passed. Square roots
and exponentials count as thresholds, since `abs` and a steep switch can be made of them. The 162 models got the
same verdicts and the same numbers in their messages, though they are too small to be cut.

The times are single runs on a machine with three times as much load as cores. Tracing is still ten times as dear as
in 0.1.0, with no single cost left to remove. A million nodes took 72 s and 6 GB. A model that takes `abs` or
`maximum` of its solution still pays for the whole solves.

## State outside the trace

A body is traced once, so a Python counter stands still. Comparing the numbers that the body itself
names missed any function that it calls.

| Check | Misses |
|---|---|
| Trace the body twice, and compare | `calls > 100`, whose first two values act alike |
| Compare all that the body can reach, before and after | The clock, a fresh generator, state in C |

So both are done. The objects are compared round the second call, which lets a cache fill in the
first. Only the first rank to go through a set of lines is checked, so the cost does not grow with
the rank count. Checking rank 0 alone would miss a counter in the gauges' branch. The first version
took a loop's test and its body for the same when they shared a line, and compared values by their
numbers, which a nested loop's own second call had shifted.

## A wrong misfit that still gets through

A `when` whose condition differs between the ranks is not shaken, and a long loop is not run to its end. This model is accepted, and
gives 2996.1 on one rank and 3744.4 on four, with `a = np.linspace(1, 2, 48)`. Without the `when`, both give 2703.2.

```python
def model(comm, inputs):
    m = 48 // comm.size
    start = inputs["a"][comm.rank * m : (comm.rank + 1) * m]

    def step(t, n):
        comm.send(t[-1:], (comm.rank + 1) % comm.size)
        left = comm.recv((1,), (comm.rank - 1) % comm.size)
        t = t + 1e-6 * (np.concatenate([left, t[:-1]]) - t)
        t = eb.when(t[0] > 5, lambda: t.at[0].add(1e-5), lambda: t)
        return t + 2e-6

    eb.add_misfit(eb.time_loop(step, start, steps=3_000_000) ** 2)
```

The kind is that a trial which leaves steps out accepts what it cannot shake. It should refuse that, unless it has seen each such branch taken.
