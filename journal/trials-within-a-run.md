# Trials within one run

## The question for real machines

Whole runs on borrowed machines differ by a tenth or more, so [no remedy for the blocks' waiting](where-blocks-wait.md) stood out. All of them depend on real links, and on how
a virtual core wakes. Which pay, if they take turns within one run on nine machines? And what does the whole main job spend on 32, outside its sweeps and in moves?

## The main job on 32 machines

They had 8 Zen 5 cores each, on busy hosts. Each row is one run, in this order. The two on blocks had one checksum.

| | First pass, s | Reverse | Whole wait | Repeats | Threads waited |
|---|---|---|---|---|---|
| Blocks at 1eccd904 | 59 | 164 | 229 | 31,647, of which 11,723 offline | 65% |
| The same with moves turned off, and the trials below | 58 | 142 | 203 | 32,861, nearly all offline | 63% |
| Release 01e2a2c, which moved once | 56 | 101 | 178 | 20,608 | |

**So blocks were slower than the release, which had taken 95 s on other machines.** Nine machines had shown nothing of that. Only 2 to 6 s went outside the sweeps.

- **At every moment some machine had half the usual speed,** and which one changed about every 20 s. A sweep's tiles took 5.6 to 5.9 ms on the average machine, and 11.6 to 11.9 on the slowest. The sweep took 23 ms,
  where it took 11 on nine machines. Plain ranks have repeats to do while they wait, and blocks do not.
- **A small block wastes its gain.** A usual machine worked for 67 s, where an eighth of one block's time on 32 such cores is 36. Sixteen tiles of 45 x 45 cells have margins of 5 to 8.
- **A move left a straggler just after the turn,** for 10 s of slowness. The kept halos went with it, so 20,000 repeats used the network, and took 42 s.
- I blamed the 100 anchors of the first pass, and was wrong. Laid over one another, 30 checkpoints in reverse cost 50 ms each. That makes 5 s for the anchors.

## The trials

Each variant ran for 96 forward or 84 reversed steps, and then the next. The figures are mean microseconds for a step, on the whole job. On nine machines there were two such runs.

| | Forward, on 9 | On 32 | Reversed, on 9 | On 32 |
|---|---|---|---|---|
| As built: sweeps of 8 and 4 steps, 16 tiles | 2,192, 1,860 | 2,906 | 3,462, 3,210 | 5,701 |
| Threads of low priority | 1,904, 1,612 | 2,926 | 3,299, 2,951 | 5,910 |
| Spinning for 8 ms before sleeping (on 32, with the rim) | 1,988, 1,282 | 2,945 | 3,363, 2,962 | 5,726 |
| **Seven reversed steps** | | | 3,082, 2,841 | 5,310 |
| The rim of 3a5d3acf, around 16 tiles | 2,247, 1,268 | 2,902 | 2,895, 2,636 | 6,013 |
| The rim around 8 | | 2,531 | | 5,633 |
| The rim, with three and with **six** reversed steps | | | | 6,249 and 4,990 |
| 8 tiles | 2,022, 1,348 | | 3,355, 3,143 | |
| 24 tiles | 1,701, 1,451 | | 3,424, 2,859 | |
| Nothing packed | 2,523, 1,785 | | 3,313, 2,933 | |

The first row includes each pass's start. Forward, variants that differ only in reverse scatter by 8% on 32, and more on nine. The rim gained a tenth in reverse on nine and nothing on 32, so it stays out.
Halos of twice the depth took a whole run from 23 s to 28: they leave fewer snapshots, and sweeps of 12 reversed steps do a third more work.

## What was changed

- Across machines, a reversed sweep has six steps, and the memory account counts their states.
- Sums were wanted 64 and 32 steps later whatever a sweep's length, which left long sweeps half their slack or less. The lag is now 16 sweeps of any length.
- Blocks bear a straggler for as long as a move would cost, and the less the slower it is.

## What that gave

**No gain has been shown.** One pair ran on 32 other machines, with older processors. Blocks at 0033edf7 took 362 s, and left a straggler at 298 s. The release took 231 s, and moved twice.
My script ended the first client at 280 s, so that job's answer was not fetched, and it overlapped the release's first 82 s. It was 85% done before that, which would make about 325 s alone.
So blocks were 1.4 times as slow or worse, where they had been 1.3. Whether the changes or the machines made that difference is not known.

- The next thing to try is repeats that run while the adjoint's halos cross. Until then, plain ranks are likely to be the quicker on such hosts.
- I expected one move for a machine that stays slow. Two seeds of four made four and six, since the job tries it again a minute later. That scene stays as an expected failure.
