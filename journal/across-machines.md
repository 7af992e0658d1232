# Across machines

A step of the main job took 11 ms on 8 machines. The trials below are plain runs of 1024 x 512 x 16
cells for 2,000 steps, with 256 ranks on sixteen 8-core EPYC virtual machines, which gives each the
tiles that it has of the main job on 32. Every trial gave the same checksum. Each set of machines had
its own network, from 110 to 245 MB/s a machine, so only rows of one table compare.

## What the network costs

With no engine at all (`bench/network.py`, and a variant that split its writes), an exchange with four
neighbours cost 0.6 to 1.3 ms, 3 to 8 ns for each byte, and about 20 us for each further packet. At two
exchanges and 300 kB a step, that came to 2.1 ms, and the engine took 2.7 to 4.0. So there was little to
gain from the transport's own code: TLS was under 1% of the processor. It had to send less, and less often.

## Fewer bytes

Halos are smooth in time. On strips recorded from a 512 x 256 run, once in two steps, these were the bytes
for an element. The adjoint is rougher, since each observation kicks it.

| Prediction | Velocities | Their adjoints |
|---|---|---|
| The last payload | 5.8 to 6.1 | 6.3 to 7.4 |
| Fourth differences of the bit patterns | 3.8 to 5.0 | 6.1 to 7.5 |
| A polynomial through the last six | 3.3 to 4.0 | 5.8 to 6.9 |
| The same, plus its miss in the layer above (chosen) | 2.1 to 2.7 | 4.7 to 5.5 |

A depth of eight saved 2 to 7% more, and choosing the recipe for every payload under 1%. Packing takes
about 5 ns an element and unpacking 3, on a busy Xeon. Predicting in floating point is exact at both ends
because histories hold no number that could overflow or turn subnormal.

**At first it gained nothing.** A machine sent 255 MB instead of 717, and the run took 6.1 to 7.6 s
against 6.8. With two exchanges a step, the 57 packets of a step cost more than its bytes. It was kept
for the wide halo, where a plain exchange is over 600 kB and would take 5 ms by the network's own figures.
That comparison was not run.

## Fewer packets

| A frame waits for company | Seconds, two runs | Packets a step |
|---|---|---|
| Never | 6.0, 6.4 | 33 to 37 |
| 100 us or 48 kB, and only while another thread works (chosen) | 6.1, 5.5 | 23 to 24 |
| 400 us or 200 kB | 6.8, 6.8 | 28 to 29 |
| As chosen, and idle threads spin for 1.5 ms instead of 0.2 | 5.6, 5.6 | 24 |
| As chosen, with Reno instead of BBR | 5.8, 5.8 | 24 |

Spinning threads were suspected of starving the network, and did not. Some runs had a few retransmission
timeouts, of 200 ms each, so sockets ask for 20 ms. That made no difference in these runs, and 6% to the
bare exchange when 0.02% of packets were dropped.

## A barrier that nobody wrote

With one exchange in two steps, the run still took 6.4 s. The loop's body now held two steps, so the first
one's sum of the volume came between two receives from any source, where a sum must block. The second
receive has a context of its own, which the first cannot match, so the sum may lag after all: 3.2 to 3.4 s.

## What did not help

- **Closing rounds** for the gauges. Observing every 1,000 steps took 5.8 to 8.1 s, and every 20, 6.2 to 6.4.
  Guessing the turn of the next closure (77e7bed) took 3.3 to 4.0 s against 3.2 to 3.4, and was removed.
- **Smaller machines.** Thirty-two of 4 cores took 3.4 and 3.7 s, and 7.0 and 8.0 s in reverse; sixteen of 8
  took 3.2 to 3.4, and 8.0.
- **Annealing the placement.** The busiest of 32 machines has 1.4 times the mean border. In a study on the
  tiles' outlines alone, swaps cut that by 8 to 12%, or some 4% of the wait. It was [built later](early-repeats.md#shorter-borders).

## Choosing the machines

The planner knows a job's costs best, but runs only once the job has its machines, and giving some back would
take a second epoch. A small job would also have queued for cores that it did not want. So the client makes a
rough forecast from the traced program, and placement stays a pure function of the job and the offers. Its
constants come from the bare network's figures above. It knew nothing of compression, or of a slow machine. It now [counts their stalls](how-many-machines.md).

## What was left

At f47d86c the main job took 138 to 146 s. At 77e7bed, on other machines, it took 133 s (37 and 88 in the
sweeps), so the faster kernels in between did not show: the network set the pace. In reverse, a rank's
adjoint, its cotangents' transfer and its recomputation followed one another, and a plain run that began
straight after a gradient took 13 to 20 s longer. [Early repeats](early-repeats.md) takes up both.
