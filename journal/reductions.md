# Reductions across machines

## The problem

On a few machines a step that needs a reduction is nearly all waiting. A minimum went up and down a tree of
messages between ranks, and took 6.5 crossings of the network where a sum took 2.5. The flood's step waited for its
maximum and then for its halos. A turn of conjugate gradients waited for a halo and two sums.

All times are from virtual EPYC machines of two cores, with 16 ranks, by `bench/reductions.py`. A crossing took about 1 ms.

## Extremes

| Option | Why not, or why |
|---|---|
| Gather every rank's value through a sum | Not built. It needs no change to the engine, but its work grows with the square of the ranks, and it loses the sign of a zero. |
| A custom rule round a search that has no derivative | Not built. A rule is opaque, so its reverse could overlap with nothing. |
| **A sum with `keys`** | The least column wins, and the last key is the rank, so order and placement cannot matter. Its adjoint is a sum, masked by who won. |

The mask needs the result where the start is transposed, so the search must finish in the block that starts it. Non-blocking
extremes therefore still send to every rank, which is one crossing but many messages. Products round in a fixed
order, and keep the tree of messages.

## Fewer crossings

Up to nine workers send their shares to each other. The `overlap` pass puts off a sum's wait past independent sends and sums.
It runs before differentiation, so the reverse overlaps too. It moves only the wait and scalar arithmetic, since moving
work up to the sends would cut kernels. Sums that leave together already share packets, so they are not joined.

Milliseconds for a step on six machines, first pass and reverse, one run each:

| Step | ecb15ab | After |
|---|---|---|
| A sum | 2.1, 2.0 | 1.2, 1.2 |
| A minimum | 5.7, 5.7 | 1.4, 1.1 |
| A halo, a sum, and then a sum and a maximum | 10.3, 10.7 | 3.2, 3.2 |

We expected direct shares to help everywhere, but their extra packets can cost as much as the second crossing.
In seconds for both sweeps, with the same build:

| Model | Through a root | Directly |
|---|---|---|
| Flood | 7.6 | 5.4 |
| Groundwater, with a sum after each halo | 7.5, 6.8 | 7.8, 7.2 |
| Groundwater, pipelined | 6.7, 6.0 | 4.9, 5.2 |

## The solver's form

The true residual at a tolerance of 1e-12, in NumPy. The first three problems are Laplacians with Jacobi's preconditioner,
and the third has conductances whose logarithms have a deviation of 2.

| Form | Waits in a turn | 64 x 64 | 200 x 200 | Rough, 100 x 100 | A line of 300 |
|---|---|---|---|---|---|
| The usual one | 3 | 9e-13 | 1e-12 | 1e-12 | 1e-13 |
| Chronopoulos and Gear (8120270) | 2 | 9e-13 | 1e-12 | 1e-12 | 1e-13 |
| Pipelined | 1 | 7e-12 | 2e-9, in six times the turns | does not converge | |
| The same, renewing one product every 16 turns | 1.06 | 1e-12 | 3e-12 | 4e-11 | |
| Renewing all three every 32 | 1.09 | 1e-12 | 1e-12 | 4e-12 | 3e-12 |
| **Renewing all three every 16** | 1.19 | 1e-12 | 1e-12 | 2e-12 | 5e-13 |

We first chose 32, and a test on the line showed that it missed the tolerance. On a far rougher problem the usual
form took 28,700 turns, and the pipelined ones had not finished in 30,000.

This is a real trade-off. The form of Chronopoulos and Gear was only 1.5 to 1.8 times as fast as ecb15ab on six machines, but is the
quickest on one. The form cannot follow the placement, since it changes bits.
On one thread, the pipelined example takes about 10% more processor time than at ecb15ab as one large rank, and 10 to 40% more as 16 tiny
ones (three noisy runs each). It carries three more vectors, and the large example's memory account grew from 6.8 to 8.3 MiB a rank.

A first guess is scaled to its best multiple, so a poor one cannot slow the solve or spoil its accuracy. The last step's heads
made no difference to the groundwater example that showed in its times. The reverse solve starts from zero.

Each use of a mesh wrote its corners into the program again, so the solver's further products took the example's program from
22 MB to 43. A mesh now holds them once, and it is 2.7 MB.

## The result

The target was for eight machines, but only six could be had. The wait for a gradient in seconds, in turn with ecb15ab:

| Example | ecb15ab | After | Ratios |
|---|---|---|---|
| Flood, 256 x 512 cells, 1,000 steps | 15.0, 15.5, 15.2 | 7.2, 6.5, 6.8 | 2.1, 2.4, 2.2 |
| Groundwater, 30,301 nodes, 10 steps | 13.2, 12.3, 12.9 | 6.6, 5.3, 5.9 | 2.0, 2.3, 2.2 |

Each run had the checksum of one machine, and the gradients were within 4e-14 and 1e-11 of ecb15ab's. At these sizes the examples still gain
little or nothing from the cluster: one machine takes 6.6 s for the flood, and 1.1 s for groundwater.

## Small ranks

Small blocks now find their bin without a hash, and a slice of one element no longer breaks a run of scalar arithmetic.
Neither showed above the noise. In `perf` samples of whole runs on one thread of a loaded machine, the share outside kernels went from 58% at
ecb15ab to 47 to 51% for the flood, most of it through earlier work, and from 90% to 87% for groundwater on ranks of 113 nodes.
That profile is flat: the instruction loop is 10%, assembly 5%, copies 4%, the pool 5%, and the rest is in dozens of functions.
To halve it, a thread's small ranks would have to run as one.
