# Row kernels

## The problem

A block spends its time in the stages of one forward step and one adjoint step. A prototype, which knew only the coastal
model, set the mark. The product needs that speed from a general IR, with the interpreter's bits and its care for NaNs.

## How it was measured

Figures are cycles for one group of 8 columns and 16 layers of the coastal model, on a Zen 5 with AVX-512. A scratch harness
called the stages in turn on rings of rows 128 columns wide, all in the second-level cache, with no margins. It ran the
prototype's stages too, built without multiply-adds, reassociation or its faster solves.

The machine had a load of 100 to 400 on 32 threads and no counters. Plain minima varied by 50%, since a busy sibling thread can last a
whole run. So the harness moved to another core every 100 rows, timed a chain of multiplications on each to find its clock, and took
a low quantile. Equal code then agreed within 2%. Before that, a change of clock made one set of prices look 12% better than another. It was 4%.

## The roofline

A core did 2 additions and 2 multiplications of vectors a cycle, 2 loads, 1 store, 0.26 divisions, and read 0.94 lines from the second-level cache.

| | Forward | Adjoint |
|---|---|---|
| The model's additions, 58 and 105 for a cell | 464 | 840 |
| The lines that our stages read and write, 18 and 59 for a layer | 310 | 1,000 |
| The prototype | 1,075 | 2,560 |
| **The product** | **1,010** | **2,540 to 2,600** |
| The product with every row in one place, and so in the first-level cache | 985 | 2,160 |
| The product with AVX2; with SSE2 (another seed) | 1,990; 3,750 | 4,370; 7,850 |

So we equal the prototype, at 2.2 and 3 times the bound of the adders. We did not find what holds the rest. It is not the order of
instructions or the adders' ports (see below), and the cache explains a sixth of the adjoint. Our guess is that a layer's long chain of dependent
operations fills the processor's queues.

One whole job on one thread (512 x 512, 80 steps) took about 1,700 and 5,300 cycles in these stages. That includes the tiles' margins,
memory and a busy sibling, which we did not separate.

## What each change gained

| In turn | Forward | Adjoint |
|---|---|---|
| The ranks' search and prices, on rows | 985 | 3,870 |
| The adjoint reads its solutions from the next state | 985 | 3,150 |
| Annealing over a model of cycles, with guessed prices | 1,010 | 2,440 |
| Fitted prices | 1,010 | 2,450 to 2,600, by seed |

These four were taken on a stand-in for the whole-grid program, and the first three before the clock was measured on each core.

The largest gain was not in the kernels. On a block an exchange is a mask, which hid each solve's result from the rule that finds values in
the next state. The reverse step therefore solved three systems again. Reading the IR showed that, where no profile would have.

| Taken out alone | Forward | Adjoint |
|---|---|---|
| Nothing | 1,010 | 2,602 |
| Vectors abreast | 1,159 | 2,746 |
| Pointers loaded once for each pass | 1,080 | 2,767 |
| Putting a value off to a later stage | 1,017 | 2,621 |
| Peeled end layers | 1,022 | 2,602 |
| The price of registers | 1,017 | 2,532 |
| Prefetching, on rows that are already cached | 986 | 3% less |

The last four are within what a seed changes. We expected much of peeling and of registers. Both stay: peeling is shared with ranks' kernels, and
without a price on registers nothing would keep a crowded pass from going abreast. The prototype lost 15% without prefetching.

## The prices

We ran 48 searches with random prices, timed their 496 stages, and fitted the prices by non-negative least squares. The error of a heavy stage was 7%.
The surprise was that an operation cost 0.06 cycles and a load 0.45, where we had guessed 0.3 and 0.2. The fit was 4% faster than
prices with 0.2 for an operation, and equal with AVX2. We ship 0.12, since other processors have half the vector ports, and 2.0 in
place of 1.4 for a written line, since its ring crowds the cache. No other processor was measured.

| Moves for each node, in one chain | Forward, four seeds | Adjoint, four seeds |
|---|---|---|
| 0 | 1,280 | 4,660 |
| 4 | 1,012 to 1,094 | 2,511 to 2,710 |
| 12 (eight seeds) | 1,006 to 1,063 | 2,505 to 2,760 |
| 30 | 1,009 to 1,024 | 2,455 to 2,605 |
| 12, the best of three chains | 1,012 to 1,018 | 2,543 to 2,607 |

We use three chains, which run side by side. The coastal model's search takes 4.4 s of processor time, against 2.4 s with one. `rustc` then takes 1.3 to 2.6 s
on the loaded machine. Guarded forms get a quarter of the moves, and are not peeled or put abreast.

## What failed

| Tried | Forward | Adjoint |
|---|---|---|
| Nothing | 1,013 | 2,540 |
| Prefetching the next group into the first-level cache | 1,052 | 2,950 |
| The same, from the pass before | 1,113 | 2,600 |
| Prefetching only the rows that are written | 1,032 | 2,700 |
| Two vectors abreast in every pass; four | 1,076; 1,316 | 2,906; 3,595 |
| Their statements interleaved | 1,016 | 2,602 |
| Every fourth addition as a multiply-add by one, which has the same bits and uses idle ports | 1,022 | 2,590 |
| LLVM's other schedulers, its tunings for Zen 4 and Skylake, and lower levels of optimisation | 1,011 to 1,040 | 2,539 to 2,648 |
| Leaving out the solves' marks for infinities, which is wrong, but bounds any gain there | 1,010 | 2,573 |
| A price on rows that stay in use (commit 4b562ab1) | 992 | 2,652 |

The last is a real trade-off. The adjoint held 630 lines for a group in place of 750, so that tiles could be wider. By count, that saves 2.5% in
margins, which is what the stages lost. The others were switches in a scratch copy.

Rows of 32, 64 and 256 columns cost the adjoint 3%, 0% and 10%. At 256, one step's rings no longer fit in 1 MB.

## Ranks' kernels

They share the graph, the layout and the statements of a stage, but keep their own search and prices. For the stand-in model and its adjoint,
the generated source has the same 4,970 lines as before.

## The design in brief, as of 0.3.0

On a block, a kernel has no walk of its own. It lists its stages, with the rows that each takes and
the offsets at which it reads them, and the block weaves the stages of several steps into one walk.
A row lies as `[x / n, layer, x % n]` for vectors of `n` lanes, so a stage reads it from start to
end, and a shift along x joins two aligned vectors. Rows have no ends, and so need no masks. The
block also tells each stage which rows to prefetch as it computes, and with AVX-512 which finished
rows to stream to memory between its passes.

The search anneals over an estimate of cycles, which counts loads, rows, registers and the wait for
each layer's division in a solve. Where that wait would rule, two or three vectors go through a pass
abreast. The search is seeded, so a program always gets the same code.

Such a kernel reads only fields, profiles and single numbers, and checks nothing. Integer work that
may leave its range, gathers, and operands that vary along only `y` or only `x` are therefore not
fused there. A shift or a broadcast with no arithmetic beside it becomes a kernel of its own. A
kernel also says which of its inputs could hide a NaN, as a comparison does. The block can then run
many unguarded kernels, and look for NaNs only at their end.
