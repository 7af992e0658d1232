# The time outside the sweeps

At 512 ranks a gradient spent 4.5 to 5.7 s outside its sweeps, and a calibration pays that 30 to 100
times. All figures here are from 16 cores shared with other work, at load averages of 50 to 230, on the
main job's grid for 4 steps. Only builds that took turns can be compared.

## Where it went

`ebbtide profile` on a saved program, with the kernels already compiled, gave 4.0 s: 1.9 to read,
differentiate and plan the program, 0.6 to start the worker, 0.5 to load and send the job, and 0.9
after the sweeps. `perf` showed 4.7 CPU seconds in the preparation, a quarter of them in `malloc`. Nearly
all the rest was page faults on fresh copies of the 59 MB of inputs and 25 MB of gradients.

I expected polling sleeps, and a slow start of the embedded cluster. There were none to speak of: the
cluster starts in 0.03 to 0.1 s.

## What was tried

| Change | Seconds | Kept |
|---|---|---|
| Prepared jobs on the node's disk (c9cad47) | Preparing: 1.6 to 0.1 | yes |
| mimalloc (b333731) | All: 1.54 to 1.04, and at a higher load 2.57 to 1.45 | no |
| mimalloc with no huge pages | All: 2.57 to 1.82 | no |
| glibc's huge pages and larger heaps, by its tunables | All: 1.54 to 1.40 | no |
| Inputs hashed in place, arrays encoded as bytes, archives read in parallel (eb724db) | All: 2.23 to 1.78 | yes |
| Heaps that start with 1 MiB of room | Starting the worker: 0.44 to 0.39 | no |
| Each type written once, and heaps with room for the decoded ranks (8df8505) | Starting the worker: 0.59 to 0.26 | yes |
| Six `rustc` processes in place of one, by hand | Compiling: 3.6 and 3.4 to 3.0 and 2.4 | no |

**Prepared jobs** were already kept in the node's memory, but an embedded node ends with its command.
Its free memory also differs at every start, so that cannot be part of the key. Rounding it down would
cost every job memory. So the entry notes the memory that it was planned for, and stands while there is
about as much, and still room for its ranks and their backlogs. The key has the executable's identity,
since a new build may plan differently with no change of version.

**mimalloc** was the fastest, but a small worker grew from 10 to 25 MiB, which is 7 GiB more for a job
of 512 processes and is in no budget. Without huge pages a worker took 11 MiB, but that option turns them off
for the whole process, the pool of arrays included. Half a second was not worth either.

**The heaps.** Decoding 512 ranks made 47,000 calls of `mprotect`, as each thread's heap grew by a
page. I guessed that `M_TOP_PAD` sets that step. It sets only a new heap's first size, so it has to cover
all that the thread will decode.

**Several compilers** gain little, because two kernels are over half of the text.

## What is left

With halos exchanged once in several steps, a new model took 13.3 s at a load average of 120: 3.1 to
trace, 4.6 to prepare, 3.6 to compile and 2.0 for the rest. Tracing runs on one thread. Preparing is 17
CPU seconds, of which scheduling the two largest kernels takes 1.1 s on two threads. Ranks that are alike
are still differentiated one by one, and `rustc` could start about 0.7 s sooner, as soon as the kernels are fused.

The end of a job that holds 55 GiB was not measured. With 6 GiB planned, the command ended within 0.2 s of
saving its file.
