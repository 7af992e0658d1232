# Where ranks wait on a cluster

## The problem

On 32 machines of 8 cores the main job's threads waited for over half of their time. A reversed period
took 7.8 ms against 3.5 of work, though each core has two ranks and repeated steps fill the gaps. The guess was that
all machines moved in lock step with the network. **That was true of the first pass, and wrong for the reverse pass.**

## How we knew

A trial build logged each turn of a rank, kernel, write, read, delivery and reason for blocking, for 50 or 60 turns of each
pass on all machines. Clocks were aligned by each link's quickest crossings. Walking back from the last turn, to whatever
woke each rank, gives the critical path. Time blocked on a round or on the window is not followed further.

The main grid for 2,400 steps, period 2, one run each. Milliseconds a period:

| On the critical path | First pass | Reverse | First pass, crowded hosts | Reverse, crowded hosts |
|---|---|---|---|---|
| Kernels | 0.70 | 4.33 | 0.82 | 5.60 |
| Other work | 0.50 | 1.63 | 0.57 | 2.12 |
| Ready, and waiting for a thread | 0.37 | 1.08 | 0.55 | 0.90 |
| Crossing the network | 1.59 | 1.43 | 1.86 | 1.38 |
| The gauges' round closing | 1.06 | | 4.06 | |
| The window | 0.04 | | 0.29 | 0.03 |
| The whole period | 4.25 | 8.47 | 8.17 | 10.04 |
| Threads busy: on the mean machine, and the busiest | 41%, 57% | 60%, 88% | 25%, 39% | 56%, 87% |

- **The reverse pass goes at the pace of the slowest machine's cores.** One machine had 77 to 90% of the path's work. Its threads were 88%
  busy, and its network's threads and tunnel took most of the rest. The others' waiting is mostly waiting for it. The
  same adjoint kernel took 0.85 ms at the first decile and 2.1 at the ninth.
- **Which machine is slowest changes.** In three runs, one was busy for 90, 78 and 57% of the time, and another for 60, 88 and 87%.
- **The first pass waits for one crossing a period, and for the gauges.** A crossing took 0.5 ms at best and 1.05 on average, whatever
  its size, and packing, writing and unpacking added 0.4.
- On one machine, compression took 6 to 7% of the cores, and the tunnel 5%.

## Gathers

The gauges are received from any source, so a round closed every 20 steps: the slowest rank had to end the step, and the news had to go up the tree and down.

| Option | Outcome |
|---|---|
| Name the sources in `Gauges` | Not built. The main job is defined with a receive from any source, and users' own gathers would gain nothing. |
| Run all ranks' control flow while planning | Not built. It needs a second interpreter. |
| **Count the possible senders, and go on when all have sent** | Chosen. Otherwise the round closes as before, so nothing need be known of the conditions under which they send. |

The receiver then goes on a round early, which could reorder a later choice. So the planner allows it only where no other rank can wait for
what the receiver does next, and a message to itself is stamped with the round that it would have had. It costs no memory.

## Edges first

In 62e8497, a kernel also runs on a band three halos wide along each side that faces another machine. Those strips are sent, and then the whole tile is computed.
It gave the same checksum. With period 4, on crowded hosts, it cut the kernels on the critical path from 1.8 to 1.1 ms of 10, and raised the first pass's work by a third.

It was taken out. The order of a rank's sends depended on its placement, which a record cannot follow across a recovery. It was not built for
the reverse pass, where the slowest machine has no time to spare.

## On 32 machines

The main grid for 2,400 steps, one run each, in this order within seven minutes. The hosts were crowded: half an hour before, ecb15ab took 6.9 and 9.8 s.
Like runs differ by about 0.7 s. All had the same misfit, and those of one period the same checksum.

| Build | Steps for an exchange | First pass, s | Reverse, s |
|---|---|---|---|
| Kernels in strips, bundles, gathers and wider compression; ranks' threads at idle priority | 2 | 10.3 | 15.0 |
| The same | 4 | 7.3 | 12.3 |
| The same | 3 | 8.8 | 14.0 |
| ecb15ab | 2 | 10.7 | 15.6 |
| **As in the first row, at normal priority** | 4 | 7.5 | 11.4 |
| With edges first | 4 | 6.9 | 11.2 |
| With rounds in place of gathers | 4 | 7.6 | 10.7 |

**Only the longer period shows above the noise.** With gathers, rank 0's wait for the gauges was 4 to 8% of the first pass's critical path, where it had been 25 to 50% with
rounds at period 2. But the run was no shorter. With period 4 the window took another 9 to 12%, so a wider one may pay.

Idle priority for ranks' threads, no spinning, Reno in place of BBR, and one early repeat or none each had one run at period 2. None was clearly better than its neighbours.

## Through a relay

Four nodes of two threads ran 16 of the main job's tiles for 4,000 steps with period 4, on a loaded machine. The slow relay added 0.5 ms and jitter, at 42 MB/s a link.

| Relay | First pass, s | Reverse, s |
|---|---|---|
| No delay | 5.0, 6.0, 4.7 | 15.1, 13.6, 13.4 |
| Slow | 8.5, 8.2, 8.1 | 13.4, 12.4, 13.0 |

That is 1.1 times as long in all, but 1.65 in the first pass. Load slows the cores and so flatters the ratio: this does not show that 1.25 is met.

## Not built

- **Shadows** add work on the machine that already sets the pace in reverse. [A later search](hiding-the-crossing.md) tried edges first again.
- **Dealing ranks by measured speed** was [built later](unequal-machines.md).
