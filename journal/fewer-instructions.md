# Fewer instructions in row stages

## The problem

On cached rows the coastal adjoint took 2,130 cycles for eight columns, and a hand-written one 1,350. The forward step took 970 against 750.
With AVX2 and both threads of each core busy, the stages' own instructions were 90% of a forward sweep and 75% of a reversed one.

| Instructions in a layer, with AVX-512 | Forward | Adjoint |
|---|---|---|
| Before | 201 | 378 |
| Now | 202 | 339 |
| Hand-written | 147 | 266 |

No one limit holds a loop. Taken out of its stage, the forward step's main loop took 24.6 cycles. Its additions alone need 22.5, and the chain of a pivot 20. Lifting any one limit gained 5% at most.
So time follows the count of all instructions, at about four a cycle, on Zen 5 and on Zen 3.

## How it was measured

`bench/stages.rs` runs the stages of several builds in turn, on rings 112 columns wide, and goes round the cores. It gives ratios for the quickest eighth of its rounds, which had a core to themselves, and for the slow ones.
Equal code agreed within 2% on a loaded Zen 5. On Zen 3, 32 copies ran at once on an idle machine, and three runs agreed within 1%.

## What each change gained

These are the coastal adjoint's ratios, each to the build before it, beside a busy sibling on Zen 5. Each change also sends the search elsewhere, which is worth 2% either way.

| Change | AVX-512 | AVX2 |
|---|---|---|
| **Multiply-adds for cotangents** (`compiler/src/contract.rs`), in sums over the layers too | 0.95 | 0.92 |
| A running index in each pass, and only the end layers that differ are peeled | 0.99 | 1.01 |
| A layer's stores follow its loads, which the optimiser can then share | 0.98 | 0.98 |
| **Sums by parts** (`regroup/by_parts.rs`), which end the pressure's own pass | 0.96 to 0.98 | 1.00 |
| A choice with zero is a mask, and a flat line is asked for once for each group | 1.01 | 0.97 |
| Flat values are made when they are first needed | 0.99 | 0.99 |

Three more changes matter to other models.

- **The size of a NaN is a NaN.** `abs` was taken to hide one, so the adjoints of shallow water and of a regional model had no quick form, and guarded every product. Shallow water's adjoint went from 0.93 to 0.58.
- **A term is added as soon as it is made.** A step of more than 3,000 operations is cut into kernels. Sums were written last, so the cut handed on every term, and with multiply-adds both of its factors. That had made the regional adjoint 1.14 times as slow.
- **A pass pays for each row beyond 24.** Without that, the search may merge twenty tracers into one pass, which takes a fifth longer than two.

## All together

These are ratios to commit cd49150f on cached rows. Zen 3 ran six times with 32 copies at once. Zen 5 ran once or twice, and its figures are for a core alone and for a shared one.

| | Forward, Zen 3 | Adjoint, Zen 3 | Forward, Zen 5 with AVX-512 | Adjoint, the same |
|---|---|---|---|---|
| Coastal | 0.97 to 0.98 | 0.90 | 1.00, 0.99 | 0.96, 0.89 |
| Shallow water, with walls | **1.06** | 0.78 to 0.79 | | 0.55, 0.56 |
| WENO, with walls | **1.05 to 1.06** | 0.99 | 1.02, 1.03 | 0.96, 1.01 |
| Tracers | **1.01 to 1.02** | 0.85 to 0.86 | 1.00, 1.01 | 0.94, 0.93 |
| Regional, whose rings overflow the cache here | 0.78 to 0.83 | **0.99 to 1.05** | | |

On Zen 3, multiply-adds alone gave the coastal adjoint 0.89, and one earlier layout 0.865. So the later changes gain no more there than a layout's luck. The search's moves and heat were chosen among eight settings on the first four models, so others may fare a few percent worse. No whole job was timed for these changes alone.

Three forward steps became slower. Shallow water's new layout has 9% more instructions. WENO's loss came with the new text of stages, but not with late stores or late flat values, and we have not found its cause.

## Compiling

`rustc`'s front end is serial, and took 0.85 of its 1.3 s. It checks each operator slowly, so a stage now calls one function for each address. The code for strips is left out where nothing uses it.
The search drew 60% of its moves from layered nodes and 40% from flat ones, though a kernel may have only one kind. It also kept stores that had no effect, and then spent a third of its moves on undoing them. It now makes nine moves a node, where it made twelve.
In turn on 8 busy cores, with AVX2 and eight moves a node, the coastal model's passes took 0.41 to 0.50 s against 0.64 to 0.79, and `rustc` 1.04 to 1.51 s against 1.40 to 1.52.

Splitting the source among several `rustc`s should take another half off. It was not built, since a node's faults are handled and tested for one compiler at a time.

## What failed

| Tried | Outcome |
|---|---|
| Moving a sum to the row of each product, so that a multiply-add takes in more | The same for the coastal model. Shallow water lost 15%, and WENO 6%. A row's part can then no longer be stored by itself. |
| Multiply-adds in the forward step, patched | 0.98 on Zen 3, and 0.95 on Zen 5. They would part a block's forward bits from plain ranks', which is the lift's best test. |
| Issuing a layer's statements by their depth, with LLVM's scheduler off | 1.06 to 1.10 forward, for more spills |
| Sharing a row's own vector by name, with the stores left in place | The same as late stores |
| Letting the terms along x wait a turn, so that two stages might merge | They did not merge, and nothing changed. |
| Other prices: 24 random sets, or a price on pointers beyond 11, or 8 registers | Within 3% of each other, but for a few that lost. The optimum is flat. |
| One vector at a time, on busy Zen 3 | 1.00 forward, and 1.02 in the adjoint |
| Chains that start again from the best of them | No better layouts |

These patches give wrong answers or would starve a real sweep, but they bound a gain. All ran on Zen 3, and are ratios to the same layout.

| Taken out | Forward | Adjoint |
|---|---|---|
| One of the two shuffles of each shift along x | 0.96 | 0.96 |
| Every prefetch, and the streaming of finished rows | 0.99 | 0.97 |
| The pivots' divisions | 0.99 | 0.99 |

I first took the second-level cache for the limit, then the order of instructions. With every row in one place the heavy stages were hardly quicker, and no order helped.

## What is next

- Mend the three slower forward steps. On plain ranks, the large shallow water of `bench/suite` also took 1.1 to 1.3 times as long as in 0.4.0, and WENO 1.1 times. Nothing has been bisected. Those kernels share the choices with zero, `in_layers` and the peeling in `emit/body.rs`.
- The forward step has gained 3% at most. What the hand-written one saves needs other bits: reassociation, and fluxes that are carried along x.
- With AVX2, a group could hold its even columns in one vector and its odd ones in the other. Half of all shifts would then be plain loads, which the first patch above prices at 4%.
- The search is a lottery for WENO, whose estimate varies from 4,600 to 5,200 cycles by seed, even with four times the moves. A good layout needs several values to be stored at once. The regional model's kernels get fewer moves than they have nodes.
- With AVX2 a pass prefetches each line twice. By count that is 1.5% of the instructions.
