# Testing on random programs

## The problem

A wrong adjoint gives a right misfit, and the examples reach few of the ways in which operations,
messages and schedules can meet. `docs/random-programs.md` describes the suite; this page says why
it has that form, and what it found.

## Choices

**The oracle is a scalar tape.** Finite differences are too coarse, and fail at the kinks that
zero padding makes common. On the tape a number keeps its place when it is sent, so there is no
transposed message to get wrong in the same way. It shares only the elementary functions and exact
sums with the engine, which lets the forward results be compared bit for bit.

**The tape follows the engine's open choices**, which the generated program records as outputs. So
the suite shows that each choice was legal, repeatable and rightly differentiated. That it is the
least by the rule of rounds is left to the tests of `ebbtide-comm`.

**The tolerance is relative to the sum of a derivative's terms' magnitudes.** It began at 1e-11, but
in a long loop that sum was 2e10 times the derivative. 3,000 programs passed at 1e-14, and the suite
uses 1e-13.

**Six programs share a call of `rustc`.** Compiling costs about fifty times what the other runs do.
The same 96 programs (8,551 kernels) took 384 s of processor time one by one, and 329, 330 and 354 s
in calls of 4, 8 and 16, on a busy EPYC. `rustc` then needed 0.6, 0.9, 1.2 and 2.0 GiB. A profile also
showed that each kernel's module imported all the processor's intrinsics, at a cost that grew with
every kernel. Hiding them took one program from 5.2 to 4.3 s, and helps real jobs too.

We had hoped for far more, but the rest is spread evenly over type checking, inlining and LLVM, at
about 35 ms a kernel. Only 13% of 32 programs' kernels were duplicates. Taking out all elementary
functions saved 15%, and the unmasked copy of each loop 17 to 27%. Neither is worth testing other code
than jobs run.

## Planted bugs

Each was patched into a copy of the source, and run against the default seeds of that time: 300
interpreted and 12 compiled.

| Bug | Programs that failed | Mostly seen as |
|---|---|---|
| A cotangent drops its terms after the third | 97 of 300 | A derivative unlike the tape's |
| Ranks overwrite each other's gradients | 217 of 300 | The same |
| A received cotangent is dropped | 177 of 300 | The same |
| A cotangent is matched by source, ignoring the message's identity | 25 of 300 | The same |
| A window's transpose keeps its direction | 213 of 300 | The same |
| The transposed solve leaves one band unshifted | 64 of 300 | The same |
| Any-source receives do not wait for the round to close | 102 of 300 | Other choices under delays |
| Zero times NaN is NaN | 153 of 300 | A gradient refused as not finite |
| Kernels shift by 1 where they should by 2 | 5 of 12 | Other bits when compiled |

## What it found, and missed

- **A lost wake-up.** A rank could leave the list of those held back by the window just before it
  blocked. 4 of 8,000 programs hung on a busy machine; after the fix, none of 12,000 did.
- **A panic** in counting kinks over an empty array, in 1 of the first 1,500 programs.
- **It missed** that adjoint sums in one context could start in different orders on different ranks,
  because every generated sum had a context of its own. They now share one half the time, and with
  that bug put back, 1 of the 300 fails.

## The long runs

The generator has changed a little since, so a seed no longer gives the same program.

| Programs | Commit | Runs of each | Result |
|---|---|---|---|
| 100,000 | `41a61dc` | Interpreted against the tape; forward only; on a tight budget; in arrival order. No kernels, sockets or crashes. | 99,999 passed, in 38 minutes on at most 8 busy cores |
| 5,000 | just before `201731c` | Those, with crashes and some sockets | All passed |
| 600 | `be24355` | Those, and compiled | All passed |

Of the 99,999, 93,071 had a gradient that was not zero, 64,474 had open choices, 57,911 repeated
another number of steps on the tight budget, and 21,572 gave another misfit in arrival order.

In the remaining one, a square underflowed to zero under a root. The engine refused the gradient as
not finite, and the tape's was NaN too: the suite had been wrong to expect a gradient from every
program. It now accepts that refusal only when the tape agrees.

## The long run, compiled

A program costs 2.5 s of processor time with a job's flags, and a third of that with `rustc`'s optimiser off, which
still tests the source that we generate. Every other check was made too. The commits run from `8fbd431` to `d5cd5d5`.

| Programs | `rustc` | Result |
|---|---|---|
| 35,712 | as for a job | One wrong gradient |
| 65,808 | with the optimiser off | One derivative outside the tolerance |

- **Seed 1100407** had an update whose region was empty along a fourth axis. A kernel took it for one of a whole layer.
- **Seed 7003941** differed from the tape by 1.8e-13 of a derivative, where 1e-13 is allowed. The tape was the wrong
  one. A scalar's derivative had 74,880 terms of only two values, and the tape added them one by one, so their
  rounding errors leant one way. It gave -739.9142165562992, the engine -739.9142165564286, and the exact sum
  of the tape's own terms is -739.9142165564292. The tape now carries each sum's rounding error, and the
  tolerance is unchanged. Our first guess, that `1 - tanh²` had cancelled, was wrong: giving the tape that
  rule changed no digit.
- **They missed** two faults in the zeros round a kernel's rings, since these programs seldom have rings. See
  `kernel-scheduling.md`.

## Where shortcuts meet

Close reading found wrong gradients that these programs had missed, so a third of them hold such meetings. A first set of meetings missed the box
and the barrier, and found the trimmed stretch once in 5,000. It passed 8,000 programs at `aa7f13c`, and 300 compiled. Those with meetings were all
compiled for AVX2, since the seed's remainder by three chose both. Widths now go round in threes.

Three things were added to the tape. An infinity stands for its reciprocal, so the slope behind it is known. A closure has its true slope. And the tape says
whether a kink decided a slope. A barrier needed only a program in which one order alone is legal: each client waits for its answer before the next is let through.

Each fix was then taken out by itself, and the usual programs with meetings were run until one failed. We ran the first 300 of those, and 150 for each trap.

| Fix taken out | The first program that failed |
|---|---|
| [A steady argument that only a rule reads](bugs/matrix-of-a-factored-solve.md) | The 9th |
| The same, trimmed in a stretch | The 186th |
| [A masked solve that is cut](bugs/masked-solve-then-trimmed.md) | The 9th |
| [A closure](bugs/rule-hides-what-it-closes-over.md), through a message, an inner rule, or a loop | The 26th, 10th and 69th |
| [A slope behind an infinity](bugs/infinity-on-the-way.md) | The 13th |
| The count of a root's kinks before a loop | The 94th |
| [A team's barrier](bugs/barrier-is-skipped.md), and one that holds back the next | The 9th and 127th |
| [The last write of a step](bugs/last-write-of-a-step.md) | The 36th |
| [A constant with a rule](bugs/constant-with-a-rule.md) | The 6th |
| [A rule that sees the sign of a zero](bugs/rule-sees-the-sign-of-a-zero.md) | The 13th |
| [A box within a box](bugs/box-within-a-box.md) | The 106th |

The masked solve, the closures and the count of kinks were put back as small faults of the same effect, since their old code has gone. The generator was adjusted between
these runs, for the second row and the sixth, so a seed may no longer give the same program.

Another 38 conditions of [shortcuts](shortcuts.md) were weakened in the same way. A program failed for 33, and for one of those only the 611th did. None failed for
these five: bundling on an irregular channel, a strip's filling from a box of another shape, one of two tests for a loose sum, and two conditions for handing on a
scalar's terms. Each now has a test of its own, which failed when we weakened it again.

| Condition | Its test |
|---|---|
| A bundle's channel is regular | `a_channel_that_leaves_a_message_over_is_not_bundled` |
| A filling has the strip's shape | `a_strip_is_not_filled_by_a_shift_of_a_box_that_is_broadcast` |
| A sum that is finished in another block is loose | `a_sum_may_also_be_finished_in_a_branch_that_is_not_taken` |
| Terms are not handed on without their patches | `a_multiple_of_a_number_hands_on_the_cotangent_of_its_slice_too` |
| Only a scalar hands its terms on | `the_bits_do_not_change_unnoticed`. We found no way for it to change more than rounding and cost. |

We had thought that the test of an open choice covered the first, and that the others were implied by conditions beside them. That was wrong for all but the last.

## The long run for 0.2.0

The machine had a load of 400 to 650 on 32 cores, and the run had about five of them for 70 minutes. All the checks of one program take 0.7 s of processor time, and 8 to 10 s with
kernels, so most programs got only the comparison with the tape, at 0.1 s. That is the check which finds a wrong pass. Each commit was run just before it was rebased.

| Commit | Checks | Seeds | Programs | Failed |
|---|---|---|---|---|
| `12df1ba` | All but kernels | 10000000..10001500 | 1,500 | 0 |
| `5e8c9b3` | All but kernels | 10001500..10003000 | 1,500 | 0 |
| `5e8c9b3` | The tape | 20000000..20016000, 21000000..21016000 | 32,000 | 8 |
| `fb0936f` | The tape | 20016000..20026000, 21016000..21026000 | 20,000 | 0 |
| `fb0936f` | All, compiled | 30000000..30000216 | 216 | 0 |
| `0a375ba`, without `04375d7` to `f229196` | The tape | 20026000..20038000, 21026000..21038000 | 24,000 | 1 |
| The same | All, compiled | 30000216..30000432 | 216 | 0 |
| `0a375ba` | The tape | 20038000..20052000, 21038000..21052000 | 28,000 | 0 |
| `0a375ba` | The tape, with each trap | 40000000..40001000 | 2,000, of which 589 gave no gradient | 0 |
| `0a375ba` | All, compiled | 300..620 | 320 | 0 |
| `647f561` | All, compiled | 620..700 | 80 | 0 |

- **Five** were right models that failed with a NaN: [a speed at rest under a root](bugs/kinks-taken-for-marks.md). They pass with its fix.
- **Three** differed from the tape by up to 5e-10 of a derivative, such as seed 21003925. A new meeting took `tanh` of a large number, whose slope `1 - tanh²` is right to 1e-16, but
  not to 1e-13 of itself. They pass if the tape has that rule. The meeting now bounds the argument, as all others do, and the tolerance and the tape's rule are unchanged.
- **Seed 21026455** counted no kink at a root of a zero that an infinity had made. That was being fixed at the time. It passes now, and fails if that fix is taken out.

A draft of the meeting for a speed at rest failed the usual seeds 1306, 1519, 2341 and 2446. It was held back until its fix, and `fb0936f` also cut the usual
seeds from 1,500 to 900, which it should not have done. They are restored. All pass, and so do those four programs as the draft wrote them.

After the [proofs of flat slopes](bugs/hill-function-fails.md), `dc60e92` passed new seeds on two cores of a machine with a load of 300 to 600: 60 with all checks and kernels (from 51000000), 400 with all
but kernels (from 52000000), 3,000 against the tape (from 53000000), and 400 with each trap (from 54000000). None failed or timed out.

## What is generated and checked, as of 0.3.0

| Part | Contents |
|---|---|
| Arithmetic | Every operation that a model can trace, on tiles of unequal, odd, tiny and empty extents. NaNs that spread through stencils, solves, messages and the state before `where` masks them. Ties, roots at rest, and custom rules that are not the true derivative. |
| Meetings | In a third of the programs, the forms that the compiler's shortcuts look for, and near misses of them. These are boxes, strips, pads, loops over layers, time levels that go round, and padded or trimmed states. There are rules with unread arguments, constant results or closures, masked infinities, speeds at rest, a recorded sum that is written over, and barriers that order a server's clients. |
| Traps | In programs of their own, a slope that a rule's closure or an unmasked infinity hides. |
| Messages | Named, absent and data-dependent peers; traced tags and counts; empty and integer payloads; any-source and any-tag receives, probes and `waitany`; waits out of order; messages, requests and sums that stay open across steps; sums over groups; sums that ranks poll, finish in different branches, turns or steps, or never finish, and start only after a message from a rank that already has. |
| Control | Up to three time loops, which may stop early. Nested branches and inner loops, with communication inside when all ranks agree on them. |

| Run | Must give |
|---|---|
| Interpreted, on one thread | The misfit and outputs of an independent scalar tape, bit for bit. Each derivative within 1e-13 of the sum of its terms' magnitudes. A gradient is refused as not finite only if the tape's is not. A kink is counted if one decides a slope on the tape. A program with a trap gives the true gradient, or none. |
| Forward only, disturbed | The same misfit and outputs. |
| On a budget near the least that fits, disturbed | The same bits. |
| With open receives matched in arrival order | What the tape gives for that run's own matches. |
| Crashed at random points, and resumed from checkpoints on other placements and budgets | The same bits. |
| With no memory for messages, so that they wait on disk, disturbed or crashed | The same bits. |
| Rewritten for products, by the test `products` | `w . J v` equal to `J' w . v` within 1e-12 of its terms, and a symmetric Hessian. Differences of gradients must confirm that in most programs. At a counted kink it may lack symmetry, if differences on the direction's side confirm it or the misfit jumps. |
| Compiled, for each vector width in rotation, disturbed | The same bits. |

Half of the programs try the plain adjoint. Unless that gives up, it must fail and count kinks as
the careful one does, and serves for all these runs.

A disturbed run has random delays, 1 to 4 workers and 1 to 3 threads in each, and now and then real
sockets. In an unbroken run, no rank may hold more memory than was planned.

`crates/kernels/tests/same_bits` compares random kernels with the interpreter, bit for bit, at every
vector width that the processor has. Outputs and working memory start out poisoned. It writes mixed
operations, chains of stencils, rings that share a stage, and several steps of a layered model with
its real adjoint. Most of them run at every tile width from 2 to 41, since a fault may show only
where vectors fill a row exactly. Each seed runs both directly and in strips, which for half of them
are cut into narrow bands, and both whole and in threads' shares. Each also runs as row stages, with
poison in every cell that a stage does not declare, and NaNs in the inputs that are said to hide
none. Give a new shape of kernel a generator there, and try more
