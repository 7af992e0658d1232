# A plain adjoint, until a value needs care

**The problem.** Whatever follows one division counts as possibly infinite, and in a time loop that is everything. Each such operation got marks, steering and orders.
WENO's 2,800 operations became 39,000, and its reverse pass took 50 to 100 forward runs.

| Option | Outcome |
|---|---|
| Prove divisors safe by ranges | Not built. One true division, such as `hu / h`, spoils the whole state again. It would still spare WENO its alarms. |
| Leave more out of a kernel's quick form | Not built. The exact form must still be compiled and planned for, and a root that may be zero leaves a kernel no quick form. |
| Branch to the careful step | Not built. The memory account would hold both, and a block cannot branch on a field. |
| **Run a plain adjoint with alarms, and start again with care** | Chosen. |

An alarm is a cotangent times an enlarged argument, which is three operations. Their sum is checked before a cotangent leaves its block or rank.
The plain form is taken only if it saves a quarter of the work and 100 instructions. The choice and the alarm rest on the program and its inputs alone, so the bits do too.

**What it gains.** These are seconds of the reverse pass of `bench/suite`'s small cases on two ranks, from single runs on a loaded machine.
"Before" is the release under `profile`, which adds some time of its own.

| Model | Before | After | After, in first passes |
|---|---|---|---|
| WENO, three stages | 0.84 | 0.091 | 9.4 |
| Shallow water, four stages | 2.7 | 0.165 | 4.2 |

So WENO still misses the aim of 5.

**What it costs.** A job that needs care loses its first pass and part of its reverse, at every gradient. Remembering that for the next job
was rejected, since a gradient's rounding would depend on what ran before. On a block, the check makes each reverse step wait for all threads.

## What kept it from being the default

It was switched off after 1e5ec179, until these were mended.

| Fault | Remedy |
|---|---|
| The second start could be refused for memory. | Both adjoints are cut into kernels and planned, and the job keeps room for the larger. Only the one that runs is compiled. So the plain one saves time, but no memory. |
| 101 random programs stopped at an alarm, and checked nothing. | Half of all programs now try the plain one, however little it saves, and go on with care after an alarm. With no alarm it must fail and count kinks as the careful one does. |
| The choice weighed the run that the job is compared with, and that run could set off an alarm. The budget chooses that run, so it could have changed bits. | Only the heaviest of the job's own ranks is weighed, and the other run's alarms are ignored. If only that run needs care, the two differ and the job fails. |
| Alarms were summed before they were tested, so an overflow could depend on the order. | Each cell is tested by itself. |
| No fault test had a second start. | `tests/test_second_starts.py` kills workers before one, and the leading node in both sweeps after it. |

The third and fourth were found by reading, and no run has shown them.
