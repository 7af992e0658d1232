# The adjoint

## What a reverse step starts from

A taped step, run just before each adjoint step, would repeat every message once more and store every
intermediate array. A prototype of fused kernels had shown that stores bound the adjoint. So a reverse step gets
the states on either side, and only what it cannot compute. For the coastal model that is 48 tickets
on a tile with six neighbours, and rank 0's gauge values. The three solves' outputs are read from the
padded arrays of the next state.

Two ways to find the forward values that the rules need were weighed on paper.

| Option | Outcome |
|---|---|
| Each rule asks for a value, which is then computed on demand | Needs a second mechanism for branches and loops, whose outputs are asked for one at a time. Computing inside each branch makes the code quadratic in a chain of branches. |
| Write the whole block again, transpose, prune, then move what is left to its first use | Chosen. Rules name forward values freely, and pruning decides what is kept. |

## Operations in the coastal model's reverse step

Counted as arithmetic instructions on 3-D arrays, for one tile of the main job. The forward step has 80.

| Change | Count |
|---|---|
| First version: constant factors and signs carried symbolically, terms added before they are reduced | 174 |
| The transposed solve ignores empty columns itself; one product for equal bands; a sign kept through a patch | 161 |

The first version guarded each transposed solve against NaN columns by summing `abs` of its right
side and selecting: three operations a cell and a pass, for each of three solves. A solve whose
products treat zero as final costs nothing until a NaN appears.

The first version also let two cotangents of shifted salt cross from one kernel to the next as whole
arrays, because both halves of the step share those shifts. A shift now hands its terms on to its
field at every message.

In the flood example six fields were reduced to the cotangents of `dt` and its multiples, and the
search for the deepest cell was repeated. Passing terms through constant factors before reducing, and
keeping single numbers, took its `reduce` instructions from 15 to 6.

## The adjoint of a non-blocking sum

The first design mirrored it exactly: finishing became starting, and the new request travelled back
as the old one's cotangent. It passed every test in which ranks wait in the same step. But sums match
by step and order, and only the forward *starts* are in the same order on all ranks. A test in which
ranks wait in different steps failed with mismatched collectives.

In the second design the totals' cotangent travelled back with the request, and the adjoint sum
started where the request's first use was transposed, in the block that started the forward one. A
test with two sums of one context got -1.17 for 1.5, so it also had to wait for the later sums of its
context. But a share that is added late can deadlock: its rank may first wait for the answer to a
message, from a member that needs the share before it can answer. That happens whenever the message
lies between a poll and the wait, or inside the branch or the turn that waits. No fixed place is right
for a request that is polled in a loop, or dropped.

So the run decides. An adjoint sum is named by the forward start. A member adds its share where its
real finish is transposed, or first of all if the record says that the step left the sum open. Sums
that are simply started and finished in one block keep the mirror image, since that needs neither the
record nor their requests, and so lets them lag and stay out of repeated steps. Requests no longer
have cotangents, which removed an analysis and a refusal.

## Agreement between ranks

Matching each send with its receive would be more precise than agreeing by channel, but peers may
depend on data. Agreement by channel has two costs, and each got a remedy.

- A spin-up that shares tags with the run after it would be reversed, since one of its messages might
  be received later. Counting the most sends and the fewest receives of a step proves that none is.
- Conjugate gradients that use plain sends share a tag with the matrix product whose derivative is
  wanted, which made all their iterations active. `linear_solve` now hides its solver in a custom
  function.

## Ties

Giving a tie in `maximum` to either argument is cheaper than halving it. But an upwind
flux written as `maximum(u, 0) + minimum(u, 0)` would then have slope 0 or 2 at rest, where models
start. Halves give 1.

## Time to differentiate

The 512 ranks of the main job, 638 instructions each, took 0.14 s on 32 cores, and 0.5 to 0.6 s on 8
threads of a heavily loaded machine. Under that load, four ranks of 2,500, 25,000 and 250,000
instructions took 0.05, 0.47 and 6.8 s (medians of three).

## What a reverse step does, as of 0.3.0

A step's adjoint is worked out from the state before it, the state after it, and a few *kept*
values. It sends no forward message.

| Needed in reverse | Comes from |
|---|---|
| A field of the next state, or its interior before the halo was filled | The next state |
| Which message was sent or received; payloads, totals and choices that a rule reads | Kept |
| The result of an inner loop or custom function that communicates and is not reversed | Kept |
| One number taken from an array on the way to the next state, such as a greatest speed | Kept |
| Samples that a branch gathers from a computed field, if at most an eighth of it | Kept |
| Anything that does not change with time | Computed once, before the loop |
| Everything else | Computed again, just before its use |

Kept values are stored with each snapshot. A model whose state holds its halos keeps no payloads,
and repeats no solve.

| Forward | Reverse |
|---|---|
| Send | Receive the payload's cotangent, and add it |
| Wait for a receive | Send the cotangent to the rank that the message came from |
| Start a sum | Finish the sum of the totals' cotangents |
| Wait for a sum, or end the step that started it without waiting | Add this rank's cotangent to that sum |

Ranks agree on which messages have adjoints by communicator and tag. If one message with a tag has
an adjoint, all do, and a wildcard or traced tag joins all the tags of its communicator. Giving
constant fields a tag of their own saves their adjoint messages.

## Which kinks are counted

the answer: `sqrt`, `cbrt` or a power between 0 and 1 at 0, and `arctan2` at the origin or of two
infinities. The result's `kinks` counts them in every cell and step, or once if they do not change
with time. It also counts a root or a logarithm of an infinity that a division made, and a zero such
as `1 / log(x)` at 0 whose infinite slope a square would hide.

These points are left out:

- those that `where` discards, or that are trimmed off with a halo, further on in the same cell or
  column, or in the time loop that reads them;
- those where `where` or `maximum` put in a constant, as in `sqrt(maximum(h, 0))` for `h < 0`.

Multiplying by a mask does not hide a kink. Nothing is counted, at no cost, when the argument is
plainly positive, as in `sqrt(u**2 + 1e-4)` or `cbrt(where(h > 0.001, h, 1))`.
