# How kernels are scheduled

## The problem

P6 allows a reverse pass of five forward runs, and recomputation takes about 1.5 of them. So the
adjoint of a step may cost 3.5 steps, though it has twice the operations and reads three times the
arrays. A prototype had reached that on one tile with fixed extents, no halos and no care for
NaNs. The product needs it for any tile, from a general IR, with the interpreter's bits.

Times below are microseconds for one call on a tile of the main job (64 x 27 x 16), on a Xeon
(Emerald Rapids) unless marked. "Cold" cycles through 100 or 200 copies of the arrays. The machine
was loaded throughout, and identical code varied by 8%, so only larger differences mean anything.

## The shape

One operation, `Window`, covers shifts, trims and pads, and is its own transpose. All arrays of a
kernel sit centred in one frame, so each box of cells is a set of margins that does not depend on
the extents. That lets unequal tiles share a kernel, and lets two small analyses find the cells that
are needed and the cells that are known to be zero.

Scheduling is in two levels. *Stages* settle horizontal offsets: a value read at an offset is stored
in a ring or computed again. What remains is a program on one column, which *passes* settle. The
prototype mixed the two, and its wrong gradient came from a vertical shift inlined through a table.
Here the test against the interpreter passed 600 seeds at the first attempt.

The prototype looped over layers outside columns. We loop over columns outside layers, so that values
between the passes of a solve take 1 kB rather than a row's 9 kB. We did not build the other order.

Rejected on paper: one rank in each lane. Everything would be aligned and even gathers would
vectorise, but one rank, or one rank to a process, would get no vectors at all.

## What was tried

| Change | Before | After | Kept |
|---|---|---|---|
| Prefetch the next row, cold adjoint | 2,130 and 2,393 | 1,043 and 1,028 | yes |
| Two rows ahead | 1,009 and 984 | 1,071 and 1,127 | no |
| One row ahead, in address order | 1,009 and 984 | 837 and 832 | yes |
| Runs of 2 rows, or of 4, in address order | 837 and 832 | 906 and 880; 937 and 1,029 | no |
| Prefetch the first rows before the walk | 865 and 893 | 898 and 1,137 | yes, unproven: the machine was saturated |
| An unmasked copy of the body for inner vectors, warm adjoint | 627 and 619 | 584 and 584 | yes |
| Hide array indices from the optimiser, warm adjoint | 547 | 505 and 468 | yes |
| Two vectors abreast in every solve, all four kernels | 639 | 588 | in light passes only |
| Four abreast (commit 0baab89 has the switch) | 639 | 631 | no |
| Annealing after the local search, 20,000 moves | model cost 1,023, 0.1 s | 972, 4 s | no |

- **Memory, not arithmetic, bounds the adjoint.** The transport adjoint has 75 operations a cell and
  took 190 cycles a vector. It touched twelve arrays, more than the 2 MB cache holds. Three of them
  were parts of one cotangent, which the adjoint now sums before it communicates.
- **Run-time extents** made LLVM keep a running pointer for each array: 93 of 193 instructions in
  the hottest loop. An empty `asm!` on the index brought that to 40 of 139. Extents that all ranks
  share are built in.
- **Two abreast** helps the transport kernel on the Xeon (70 to 57), where a solve waits on its
  divisions. On an EPYC it made no difference that we could measure (415 both ways warm; 526
  without and 570 with it, cold).
- **The prices** in the cost model hardly matter. On the EPYC, a store priced from 4 to 30 gave 400
  to 413, and no other price left the noise.
- **A wrong guess:** that stages could be formed by depth alone. One 2-D output on the padded tile
  then dragged a whole solve over 29 x 9 vectors instead of 27 x 8. Work without layers now has
  stages of its own.

## Zero times NaN

The prototype showed that guarding every product costs 20 to 40%, and guarding only the doubtful ones
needs to know that inputs are finite, which they are not on land. So each adjoint kernel is built
twice. The quick one uses plain products and notices a non-finite output, at one operation for each
store; only then does the guarded one run. The two agree wherever the quick one is finite, up to the
sign of a zero, which never reaches a saved gradient.

The price is a second compilation, and that an output cannot overwrite an input, since the input
must survive for the second try. Updating in place would save about a fifth of the adjoint's cache
traffic, by count. That, and fused multiply-add (about 25 of 135 operations), are untried.

## Kernels of two steps

With [one exchange for two steps](fewer-exchanges.md), the adjoint is one kernel of 1,000 nodes and
a dozen stages. Figures here are from an EPYC (Zen 5) whose cores were shared with other work, in
cycles a step for a vector of the tile's own cells. Separate runs differed by 15%. So the variants
took turns within one process, on 16 threads and cold arrays, and then agreed to about 2%; compare
only within a row. Some variants were only patched into the source, to bound a gain before building it.

| Change | Forward | Adjoint | Kept |
|---|---|---|---|
| A function for each stage, generic over the guard | | `rustc` 10.3 s, then 3.5 | yes |
| No vectors abreast (one warm thread) | 101, 99 | 464, 428 | yes, though they had helped the Xeon's older kernels |
| Charge for a ring's rows, and more for a new row (one warm thread) | 101, 100 | 464, 455; rings of 647 kB, then 449 | yes |
| Divisions without layers moved to stages of their own | 151, 147 | 437, 414 | yes |
| Margins cleared by the stores themselves | at most 147, 135 | no change | yes |
| Zeros round the rings, in place of masks | no change | 607, 557; with AVX2 933, 826 | yes |
| The solve's rule reads the masked solution | no change | 653, 637; with AVX2 950, 884 | yes |
| No second body without masks, AVX2 | 272, 272 | 913, 934, before the zeros | yes: half the source |
| Annealing, 90,000 layouts (one warm thread) | 89, 91 | 373, 371 | no |
| Fused multiply-add, patched | 167, 161; 193, 174 | 505, 501; 622, 597 | no: it needs an operation in the IR, and is slow on SSE2 |
| Arrays stored as `[y, layer, x]`, patched | 147, 127; 151, 147 | 505, 482; 526, 512 | not built: the best gain left |
| Extents built in for every tile | 161, 164 | 572, 576 | no |
| No prefetching (separate runs) | 184, 285 | 676, 889 | no |

- **A wrong guess:** that unaligned loads were the cause. A patch that aligned them cut the adjoint
  from 526 to 346, but only because it made shifted loads equal, and the optimiser then dropped their
  arithmetic. Real alignment gained nothing in the cache.
- **No one thing bounds the adjoint.** On one thread a cold tile is as fast as a warm one, so the
  prefetching works. With masks, divisions, prefetches and all cache misses patched away, it still took
  290 cycles against 446. It has 340 arithmetic operations a step, where the forward kernel has 127,
  and 105 of them repeat the forward steps.

## Zeros that were not yet there

Only the gaps between a ring's *stored vectors* were cleared, since the stores zero their own spare lanes. But a
row's right margin is the first lanes of the next line, which may not have been stored yet. Where vectors
filled a line exactly, as in frames 8, 24 or 40 wide, a stencil then read what another kernel had left there.
The load generator found it: a heat model on 45 x 45 cells and 128 ranks had the right misfit and a gradient 1.2%
wrong, with AVX2 and AVX-512. The differential test had poisoned scratch memory with NaN, which only sent the
kernel to its guarded form, and that second run found the lines written. It now runs on a finite poison too.

The first mend cleared each line's spare lanes, and was not enough. Random kernels seldom had rings, so we
added chains of stencils at every width from 2 to 41. One of its first 24 seeds showed the same fault in a ring
whose stage is wider than its cells. Rings are now zeroed whole, which is less code, and 600 more seeds passed
at each vector width. Neither fault showed in some 60,000 compiled random programs.

## Where the limit is

On an idle EPYC (Zen 5), with all 32 cores at work, the main job's kernels took 250 microseconds for two steps of a
tile and 850 for their adjoint. With one cached tile a core they took no less, so since the exchanges were halved,
memory no longer bounds them, and a wavefront across tiles has nothing to gain. By a profile, the momentum loop
issues about three of the four vector instructions that a cycle allows, and the salt's solve runs at the latency of
its chain of divisions. `forward.cpp` avoids both with fused multiply-add and leading minors. Minors can overflow, so
a general solve cannot use them.

## The design in brief, as of 0.3.0

A kernel is a few *stages*, which follow each other down the rows. Within a row, a stage takes a
vector of neighbouring columns, and *passes* up and down their layers. A value that is read at a
horizontal offset is either computed again there, or stored in a ring of a few rows by an earlier
stage. A search over a cost model chooses between the two. The choice changes no bit: nothing is
reassociated, and no multiply and add are contracted.

The adjoint of a shift is the opposite shift, so an adjoint kernel is again a stencil in gather
form, and the same compiler builds it. In it, zero times anything is zero. Guarding each product
would be slow, so the kernel first runs unguarded. If an output is then not finite, a guarded form
runs instead, on that tile, for the rest of the job. Only the guarded form steers the NaNs that mark
infinities.

Where an unfused operation or a wait parts two kernels, work moves to the later one if that cuts the
traffic to memory. The later one also computes values again if that is cheaper than being handed
them. It does so for pointwise work on large arrays, and for a stencil that would be handed many, as
in the adjoint of a step with several stages.

A light kernel reads and writes its arrays where they lie. A stencil with at least 48 operations for
each element of its arrays, such as a group of steps, works in *strips* instead. It copies each row
into a ring, where every lane of a vector takes a strip of neighbouring columns, so that a shift
along x is an aligned load. While it computes, it prefetches the rows that it will copy next. The
copying is cheapest for rows of 64 cells, halo included, so `Grid` prefers tiles of that width. A
wide tile is walked in bands of columns, which overlap by the stencil's reach. The layout is the
kernel's own affair, and arrays outside it are unchanged. An adjoint's rings hold zeros round their
cells, which spares most masks at a tile's edges.

A kernel checks every index and integer that the interpreter would, in cells that no result needs
too. If one is out of range, the runtime interprets that kernel to find the error and its line. Such
work never runs before a `check` that precedes it in the model.

A stretch of more than 3,000 operations is cut where the least data crosses, so that compiling grows
with the model and no faster. A kernel's stages are compiled side by side. In strips, a stage is
told its rings and cells when it is called, so the equal steps of a group share their code. Ranks
share a kernel whatever the size of their tiles. Extents and constants that differ between ranks are
passed at run time, and the rest are built in. One node runs
