# A profile of bounded size

The main job makes over 50 million kernel calls, so a trace of all of them would take gigabytes, and
Perfetto could not open it. The statistics had one total for kernels, which no user could see, and for
which every large kernel read the clock twice.

| Design | Why, or why not |
|---|---|
| A thread that samples the others | Not built. A job of 30 ms would get a few dozen samples, and on a full machine the sampler takes a core from what it measures. |
| Every event, up to a cap | Not built. It would show only the first steps, and never the reverse pass. |
| Exact totals in intervals that double, and evenly spaced bursts of events | Chosen. It needs no estimate of the run's length, and the totals miss nothing. |

A thread has a recorder only in a profiled job, so other jobs now read the clock less than before.

With 16 threads and 512 ranks a trace had 65,557 slices in 7.9 MB. A ring of 512 ranks for 20,000 steps
gave 1.8 MB in one process of 4 threads, and 5.8 MB in 32 processes. Perfetto's trace processor (version 52,
its WebAssembly build) loaded all three, and reported no error or loss. Times are rounded to eighths
of a microsecond, so that neighbouring slices meet exactly.

On case A, at a load average of about 90, five pairs of runs gave sweeps of 0.17 to 0.25 s without a
profile and 0.19 to 0.26 s with one: the cost is below that noise. The first version kept 131,072
slices, which would have filled most of the 8 MiB that a worker has besides its ranks.
