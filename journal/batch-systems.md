# The embedded cluster under a batch system

Three ordinary uses failed. `tests/test_batch_systems.py` has each.

## Tasks of an array shared one core

A second task on a machine joined the first one's node, which had only the first one's core, and waited its turn there.

| Option | Result |
|---|---|
| Lend the second task's cores to the node | Not built. A control group forbids it, and the node ends with the first task. |
| Take the first numbered folder that is free | Not built. Which folder had a submitted job would depend on timing. |
| Name the folder for the control group | Not built. Each login has its own, so `status` in a second terminal would find nothing. |
| **Name it for the cores, unless they are those of process 1** | The second task was outside its sweeps for 1 s of the first one's 8. |

The cost is a folder, with its own kernels, for each set of cores that a machine deals out. Tasks that are given the same cores, or the same `--dir`, still share a node.

## One folder from two machines

The second machine called the first one's loopback address on its own loopback. A node's numbered file now names its host and its network namespace, and a client that
cannot reach it is refused after 3 s, with the host's name. A name alone would not do, since containers may share a loopback, and a laptop changes its name.
To wait would spend the second allocation on nothing, and to listen on the network would open a port that nobody asked for.

## Limits on address space

The planner ignored `ulimit -v` and `-d`. It now counts the lesser, less 256 MiB for the process itself.

I thought that this was all, but a trace of half a million cells on 32 cores still failed under 2 GB, before any plan. The C library and our pool each map 64 MiB for every thread,
which costs no memory and all of the limit. Under a limit there are now two heaps, and the pool maps what it needs. I did not measure what that costs in speed.

NumPy's OpenBLAS maps 1.3 GB on 32 cores. Its threads are left alone, since their number can change a model's constants, and a limit on memory must change no bit.

## What a node offers

A node offers the cores and memory that Slurm, systemd or a container allows it: the tightest limit
of its own control group and those above it, in version 1 or 2. It reads them when it starts.
`memory.high` counts as a limit. So do `ulimit -v` and `-d`, less 256 MiB. NumPy maps about 40 MB
for each core, so set `OPENBLAS_NUM_THREADS=1` if Python itself lacks room under those.

## Against real Slurm

A reading of `srun` said that it answers SIGTERM by killing its tasks, so that preemption would get no last checkpoint. Debian's Slurm 22.05.8 ran on one machine, with
`proctrack/linuxproc`, first with a stand-in task that takes 2 to 4 s to end, and then with the example and a job whose checkpoints were an hour apart.

| What ends the allocation | The stand-in had its time | The job took its last checkpoint |
|---|---|---|
| Preemption | 5 of 5 | Yes |
| Preemption with a grace time | 1 of 1 | Yes |
| `scancel` | 4 of 4 | Yes, though the manual had said otherwise |
| `scancel --signal TERM` | 1 of 1 | Not tried |
| `scancel --full --signal TERM` | 0 of 1 | No |

So the reading was half right. `srun` says "forcing job termination" in all but the second and the fourth case, but its SIGKILL arrived only while the job was not yet being ended.
Starting it with SIGTERM ignored or blocked changed nothing. Killing `srun` once the nodes are up might, but the script would then have to poll Slurm's controller, and that
was not tried. The mock now does as the real one did. No later version of Slurm, and no allocation of several machines, has been tried.
