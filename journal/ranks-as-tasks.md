# Ranks as tasks

## The problem

The main job has 512 ranks on 32 cores. A rank's step takes a few hundred microseconds, and has about
150 small instructions and 32 messages beside its two kernels. Waking a sleeping process took 43
microseconds for a round trip when we measured it, so a thread for each rank was not built.

## The design

A rank is a Rust future, polled by our own scheduler. Its way through the plan reads as plain loops,
and the compiler makes the state machine. Inside a block the only state is an instruction counter. A
single thread can poll the same futures in a seeded order, which is what the simulation does.

A future cannot be serialised, so durable checkpoints are taken between steps, where a rank's state is
a few lists of arrays.

All figures below are from a 32-core Intel virtual machine under heavy load from other work. Trust
only the large differences.

## Which rank runs next

64 ranks of the coastal model on 4 threads, 400 steps, one run each:

| Order | Plain run, s | Gradient, s | Kernels that follow the same rank's | Polls for each kernel |
|---|---|---|---|---|
| Last woken | 2.37 | 12.8 | 9% | 1.4 to 1.7 |
| First woken | 2.43 | 12.9 | 8% | 1.1 |
| Lowest rank | 2.43 | 12.4 | 6 to 8% | 1.7 to 2.2 |
| Even ranks first | 2.45 | 12.4 | 14 to 15% | 1.3 to 1.4 |

The order made no difference that we could measure. A tile trades corners with its neighbours, so it
can rarely run two kernels in a row: by arithmetic, at best a quarter to a third of them. We kept last
woken, which had the most kernels within seven ranks of their last (36% against 10% for first woken,
in the plain run). Real wavefronts need wider halos, or kernels that run on part of a tile. This was
not measured with all cores competing for memory.

An idle thread borrows a waiting rank for one turn, and the rank then goes home. That evens out noisy
cores with no rebalancing. It happened 0.06 to 0.13 times for each kernel.

## Buffers

Freed arrays go to their thread's stack, so that the next kernel writes into memory that is in the
cache. The first pool kept exact sizes. Once tiles were cut to fit the coast, most of the main job's
state arrays had 29,568 to 34,336 elements, so ranks could not use each other's blocks, and the
threads' caches thrashed against the shared depot. The main grid, 512 ranks, 100 plain steps, 8
threads, runs alternating:

| Pool | Seconds |
|---|---|
| Exact sizes | 2.75, 3.71, 4.08 and, in a second series, 4.33, 3.14, 3.58 |
| A trial that rounded those arrays up to one size | 2.48, 2.11, 2.64 |
| Sizes shared across the job, classes for small blocks, a cache for each kind | 2.28, 2.08, 2.55 |

Fixed size classes for large arrays would cost the fullest rank snapshots, and still split one job's
tiles among several classes. The job's own state sizes do neither.

Resident memory crept from 353 to 394 MB over 25 jobs in one process, because each job reused the last
one's blocks from all over the heap. Merging the free blocks between jobs holds it at 354 MB, against
an account of 395 MB.

## What is left

In a gradient of 64 ranks, kernels took 79% of the time and page faults 4%. Most of the rest was halo
copies and message handling, where the profile points at cache misses on small arrays: strips and
tickets.

## The first touch of memory

The main job's first pass took 73 s and a plain run 55, and the difference was in page faults. On these virtual
machines, memory that the host had not yet backed came at 0.5 GB/s with 1 thread or with 32, against 33 GB/s once backed. All ranks
store a snapshot in the same step, so every thread stood in that queue. One more thread now touches the snapshots'
memory from the start, and hands it to the pool. For a quarter of the main grid on 12 threads, under load, two pairs of
first passes took 16.2 and 8.0 s without it, and 12.4 and 4.1 with it. The price: on a machine with several sockets, a
snapshot's pages are no longer near the thread that first wrote them. We had no such machine to try.

On the whole main job the first pass then took 10 s longer than a plain run, where it had taken 18, in one run each. Case B,
whose eight ranks have eight cores, was slower afterwards, on a slower host. Whether this thread is the cause is open.
