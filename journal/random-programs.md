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

Close reading found wrong gradients that these programs had missed, so a third of them now hold such meetings. Each fix was then taken
out again, by itself, and the 300 usual programs were interpreted.

| Fix taken out | Programs that failed |
|---|---|
| [A steady argument that only a rule reads](bugs/matrix-of-a-factored-solve.md) | 2 |
| The same, trimmed in a stretch | 0, but 1 of 5,000 |
| [A masked solve that is cut](bugs/masked-solve-then-trimmed.md) | 5 |
| [A constant with a rule](bugs/constant-with-a-rule.md) | 7 |
| [The last write of a step](bugs/last-write-of-a-step.md) | 6 |
| [A box within a box](bugs/box-within-a-box.md) | 0 |
| [A team's barrier](bugs/barrier-is-skipped.md) | 0: the tape accepts any legal choice |

The programs hold no rule that closes over a value or sees a zero's sign, and no slope behind an unmasked infinity. Those, and the last
two rows, have only their own tests.

The first 5,000 interpreted programs found the second row, and four right models that failed for an infinity. After those were fixed,
8,000 more passed at `aa7f13c`. With the growing stacks, 300 passed compiled, a third at each vector width that the processor had.
An interpreted program took 0.3 to 0.4 s of processor time, so a run of 100,000 was not repeated.
