# What a block does beyond a lone box

## The problem

On 32 real machines the main job took 45 + 95 s, where a lone box of the same size would take about 16 + 58. Even the busiest machine idled for 23% of the first pass, and a plain forward run was no quicker.
I expected margins to be the largest part. They were the smallest.

## The critical path

The probe of [robbed machines](robbed-machines.md#the-critical-path) traced 3 s of each case on 31 machines with AVX2. The last two columns are of another sitting, after the changes below and with
copies of snapshots on partners. Weather changes a job by a tenth or more, so compare the parts and not the totals. These are seconds.

| On the path | First pass | Plain forward | Reverse | First pass, after | Reverse, after |
|---|---|---|---|---|---|
| Writing snapshots, and waiting for a thread to do so | **1.95** | | | none | |
| On the wire | 0.14 | 1.21 | 0.65 | 1.31 | 0.47 |
| Lanes that run | 0.22 | 0.81 | 0.75 | 0.64 | 0.43 |
| A running job's thread had no core | 0.40 | 0.49 | 0.58 | 0.50 | 0.33 |
| Ready lanes that wait for a thread | 0.14 | 0.38 | 0.97 | 0.45 | **1.73** |
| The mean machine's threads were busy for | 2.23 | 2.01 | 2.21 | 1.86 | 2.26 |
| The busiest machine's | 2.60 | 2.26 | 2.72 | 2.19 | 2.85 |
| The whole pass, in ms a step | 2.43 | 2.11 | 5.47 | 2.35 | 4.97 |

**The first pass waited for one machine's writes.** They follow one another, and came after all lanes. So they fell behind until the window of batches was full, and then ran one at a time while seven threads stood
idle. They now go by their age, and [their pages are cheap](fresh-pages.md). On one machine's profile, clearing pages fell from 11.5% of the cores to 0.2%.

**That hid the wait which a plain forward run has too, so the first pass has gained little.** A batch takes as long as a row needs to pass through its four sweeps, and then one crossing. That was 19 + 12 ms in the plain run, and
20 + 17 ms afterwards, for 23 ms of work. The median crossing takes under 4 ms, but the path picks the latest of about thirty patches. A machine has no job to run for 24% of the time, and all its threads are taken for 30%.

**The wire's tail is the hosts' doing.** The 90th percentile of a crossing was 9.0 ms if its sender had sent under 60 KB of halos in the last 4 ms, and 10.7 ms after over 500 KB. In the first sitting those were 5.9 and 10.1. I had expected
[fewer bytes](wire.md#runs-along-the-border) to shorten it, and have not shown that. A batch's halos fell from 1.65 MB to 1.28, but by my count copies of snapshots then added about 0.9.

**The reverse pass waits for its busiest machine,** whose repeats queue behind its adjoint. That is [a matter of speeds](changing-speeds.md).

**Each retraced cut stopped the repeats** of one traced machine until the adjoint's own move had run, and the adjoint then waited about 200 ms for them. The old buffers of that move were marked as the repeats' own, which is the likely
cause. They no longer are. That was not traced again.

## Shorter ways through a batch

A model of lanes and patches ran the real boxes on the recorded cores of `bench/machines`, with links that freeze. It is in the commit "Keep the scratch tools that model lanes and try packers". Its machines are balanced
and its weather is mild. Each figure is one run, in ms a step, and like runs may well differ by a few percent.

| | First pass | Reverse |
|---|---|---|
| **Two strips, as before** | **1.20** | **3.06** |
| More strips in a box with few rows | 1.20 | 2.97 |
| Half as many again | 1.24 | 3.04 |
| A grain of 4 rows while a thread is idle | 1.10 | 2.97 |
| That, with the newest batch first | 1.35 | 3.18 |
| A grain of 2 rows, and patches of 8 | 1.18 | 3.13 |
| A grain of 4, and batches of 20 and 10 steps | 1.19 | 3.07 |
| Links with no tail and no limit | 1.05 | 2.94 |
| The second row, with shares that do not follow the work | 1.31 | 3.80 |

All rows below the second have its strips. In the plain run's trace the path lay on boxes of about 110 x 270 cells, whose two wide lanes took longest for a row. So I gave such boxes three or four strips, in the commit
"Write by age in the first pass too, and cut short blocks into more strips", and the second sitting had them. They took about 3% more of the processor in the adjoint, and a row passed through a batch no sooner. **They are out again.**
The small grain is not in the product either, since a fixed one gained nothing on real machines.

A late patch stops its strip's first sweep, and within a few rows all other lanes. So the model also let the interior run ahead, in tiles that shrink with each sweep and wait for no patch, inside a narrow rim.
These are first passes. The harsh links freeze as those of the replay do, and their like runs differ by a tenth.

| | Mild links | Harsh links |
|---|---|---|
| **Two strips** | **1.19** | **1.80, 1.84** |
| More strips in a box with few rows | 1.20 | 2.03, 1.92 |
| That, and the small grain | 1.17 | 1.72 |
| A rim | 1.15 | 1.80 |
| A rim that goes before the interior | 1.14 | 1.73 |
| Two strips, and batches of 8 steps | | 2.70 |
| Of 24 | | 1.69 |
| Of 32 | | 1.66 |

**A rim gains about 4%,** since it hides only a freeze that is shorter than a batch, and among 31 machines the longer ones set the pace. It was not built. Longer batches gain 8% on harsh links, but their margins would be repeated in reverse.

## Margins

These were only counted, for a box of 181 x 181. Each value is already trimmed to its own reach on each side, and to whole vectors along x.

| Change | Saves | Costs |
|---|---|---|
| Log a ring of 4 cells every 4 steps, for a mean margin of 10 in place of 16 | 11% of repeats, or 3% of the reverse pass's work | Four times the log's jobs, with strips that half fill a bundle |
| A ring of 8 every 8 steps | 2% of it | Twice the jobs |
| The first pass fetches the adjoint's 8 cells, and does not compute them | 15% of its kernels | Half as many bytes again, and their packing, in the pass that waits for the wire |
| The adjoint fetches them | That, and more of the repeats | Several times the reverse pass's traffic |

None was built. Borders, the log and snapshots took 28% of the first pass's processor time, so the work went there.

## What is next

1. Give the first pass batches of 24 steps, and let its repeats read narrower rings. Neither pays by itself. A plain forward run could have them now, since it leaves 8 cells of its halo unused.
2. The small grain was since [compared on real machines](tuning-between-machines.md#on-real-machines), and gains nothing.
3. Copies of snapshots are about two fifths of the first pass's traffic.
