# Assembly for AVX2

## The problem

With AVX2 the coastal model's forward stages took 236 instructions for a vector and a layer, of which 137 were arithmetic or shuffles. Most real machines have only AVX2.
In the main loop, the Rust compiler broadcast ten constants in every layer, and kept five of its seven carries on the stack.

The figures here were taken with multiply-adds in the forward step, which [have since been removed](forward-multiply-adds.md#why-they-are-out-again).
Without them, the assembly [gains 3 to 9%](tuning-sweeps.md#earlier-changes-each-by-itself) of a forward sweep.

## What limits a loop

That loop, of 128 instructions, ran by itself on 32 idle Zen 3 cores, with parts taken out. These are nanoseconds for a layer, and a cycle is 0.31.

| | One thread | Both threads of a core |
|---|---|---|
| As it was | 12.3 | 23.4 |
| With 22 more scalar instructions | 12.2 | 23.2 |
| With 14 products contracted | 10.8 | 21.5 |
| Without its broadcasts | 11.1 | 21.2 |
| With no chain of more than about 30 cycles; 14; 8 | 11.9; 10.3; 9.4 | 23.5; 21.5; 20.0 |
| With no chains | 9.0 | 18.6 |
| Its loads and stores alone | 8.0 | 16.1 |
| Its arithmetic alone | 7.0 | 14.0 |

So a second thread with the same work gains nothing. A core makes two loads or stores of a vector in a cycle, operands in memory included, and those alone take two thirds of the time.
Beside another tenant's thread, the 22 scalar instructions did cost 10%.

## The design

`schedule/loops` splits each pass into loops whose coefficients fit the registers. `emit/rows/assembly` then writes each as one `asm!` block, for one vector or two neighbours. It searches for the order of the operations, for
the coefficients that stay in registers, and for whether a turn takes two layers. The rest are operands in memory. Flat steps stay in Rust, and so do guarded forms, passes with elementary functions, and other widths.
A source holds both versions of a stage, so it is still the same for every processor.

## What each change gained

These are ratios to the stages before, on cached rows on a loaded Zen 4, for a core alone and for a shared one. Equal code agreed within 1%. Instructions were counted by `callgrind`.

| In turn | Instructions, forward | Forward | Instructions, adjoint | Adjoint |
|---|---|---|---|---|
| Before | 236 | 1, 1 | 436 | 1, 1 |
| [Multiply-adds](forward-multiply-adds.md), and two layers in a turn of short loops | 218 | 0.94, 0.93 | 436 | 1.06, 1.04 |
| Assembly | 195 | 0.91, 0.93 | 409 | 1.01, 1.03 |
| It finds its own pointers, flat values are stored as they are made, and lone lines are not prefetched | 192 | 0.90, 0.89 | 406 | 0.98, 0.98 |
| Short loops | 190 | 0.93, 0.86 | 395 | 1.00, 0.94 |

The search for an order is worth 2% of that in each. Prefetching lone lines had cost 2% forward, and went for all widths.
With its products factored, and in a real sweep, the adjoint was [slower in assembly](rings-and-factors.md). So adjoints stay in Rust, and still prefetch those lines.

With the multiply-adds, these are the forward steps of four models. With AVX-512, which has no assembly, the coastal one took 0.94 and 0.95 of its time. Compiling it took 1.87 s, against 1.80.

| | Coastal | The suite's tracers | Its acoustic wave | `examples/shelf.py` |
|---|---|---|---|---|
| Alone, shared | 0.88, 0.85 | 0.93, 0.92 | 0.75, 0.79 | 0.99, 0.99 |

## Beside 0.4.0

Commit bf1c5741 ran in turn with the release on 32 idle cores with AVX2, with 512 MiB for each core. It has all of this version's other changes too. These are the seconds of the first pass and of the reverse.

| | 0.4.0 | Now |
|---|---|---|
| 181 x 181, 2,000 steps, 8 cores | 1.41 + 4.77, 1.25 + 5.10, 1.56 + 6.52 | 1.27 + 4.30, 1.28 + 4.22, 1.11 + 3.70 |
| The main grid, 600 steps, 32 cores | 5.45 + 15.06, 4.34 + 17.17, 3.94 + 16.07 | 4.00 + 12.75, 3.73 + 13.04, 5.28 + 12.72 |
| The suite's large shallow water, medians of nine | 0.24 + 1.14 | 0.27 + 0.98 |
| Its large WENO, the same | 0.08 + 0.25 | 0.17 + 0.35 |

By the medians, the first pass has gained 1.1, which is within the runs' spread, and the reverse 1.2 to 1.3. **The aim was 2.** The misfits agreed within 4e-15.
By count, the forward step still makes about 85 loads and stores a layer, which take 43 cycles, where it now takes 60 and took 67. So no order of its instructions gives the factor of two.

Those two have periodic grids, which the release ran on plain ranks. At that commit WENO ran on a block, and was slower there. Shallow water's plan had changed too, and it was no longer slower in all.
Such simple periodic steps [are on plain ranks again](periodic-grids.md#what-it-gains).
Neither has been timed again on plain ranks on an idle machine. There, all 33 functions of WENO's kernels have the release's instructions, so the [earlier loss](fewer-instructions.md#what-is-next) was not in them.

## What failed

| Tried | Outcome |
|---|---|
| Constants as operands in memory, in Rust | 1.00. Only an instruction's last operand can be there, and the compiler shares the loads. |
| Short loops in Rust, with one index for two neighbours. The commit "Keep a trial of short loops in Rust, as a patch" has it. | 0.98, 0.91 with multiply-adds, where long ones took 0.94, 0.93. The compiler spilled values that would have fitted. |
| Orders that hide more latency | The same up to three times today's price for waiting, and 1.2 at twelve times. |
| Eleven other sets of prices for the layout | Within 2% on a shared core, but for two that lost 3%. |
| Four times the moves in the search for loops | 1.02 to 1.04. Its prices are too rough for that. |

I expected short loops to run nearer the processor's peak, since their chains are short. Alone on a core they do not, because a solve's loop then waits for its divisions, and each loop's start is in the open.

Even and odd columns in separate vectors were not built. Deleting every shuffle gained 12%, so they might gain 6%. But a row would then be made by whole groups, which costs a tile of twelve groups as much.
