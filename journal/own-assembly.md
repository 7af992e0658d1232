# Assembly for AVX2

## The problem

With AVX2 the coastal model's forward stages took 236 instructions for a vector and a layer, of which 137 were arithmetic or shuffles. Most real machines have only AVX2.
In the main loop, the Rust compiler broadcast ten constants in every layer, and kept five of its seven carries on the stack.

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
