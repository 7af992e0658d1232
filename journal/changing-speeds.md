# Speeds that change

## The problem

On 32 real machines the mean one idled for a quarter of the reverse pass, and the busiest for a tenth. I took that for a fault of the shares, since a box's borders weigh more in the first pass,
which sets them. A scratch build logged every block's time in every round, with the cuts held fixed. It is in the commit "Try resting the cores that a host robs, and log every block's efforts", with its scripts.

## What the rounds showed

The first two jobs ran on Zen 5 hosts, and the others on hosts with AVX2, during the trial of resting cores below.

| Steps | First pass: wait, busiest and mean machine, s | Reverse: the same | Spread of the machines' paces, first pass and reverse | Part of a lead that lasted |
|---|---|---|---|---|
| 7,200 | 13, 6.8, 5.2 | 23, 17, 14 | 10%, 8% | 0.30 |
| 20,000 | 33, 21, 16 | 78, 49, 41 | 12%, 9% | 0.32 |
| 20,000 | 61, 40, 29 | 115, 98, 71 | 14%, 11% | 0.52 |
| 20,000 | 66, 38, 28 | 102, 92, 72 | 14%, 10% | 0.54 |

**Speeds change, and the shares are not at fault.** In any half second the busiest machine works 1.3 to 1.45 times as long as the mean one, and it is another one every few seconds. A reversed step takes 1.0 to 1.2 times
that machine's work. So the first pass's speeds, which the balancer followed in full, foretell only a third to a half of those in reverse.

I replayed those records under other rules, with free moves and cells that divide finely. These are the busiest machine's time over the mean one's, with 0.7 of the weight on the reverse pass.

| Shares follow the first pass's speeds to the power of | 0 | 0.3 | 0.5 | 0.7 | 1 |
|---|---|---|---|---|---|
| With a short memory | 1.385 | 1.318 | 1.295 | 1.290 | 1.311 |
| With the whole pass remembered | 1.385 | 1.330 | 1.312 | 1.310 | 1.332 |

I first dropped 0.4 of each lead and each lag. A whole job on slower and less even hosts then had a busiest machine at 1.5 times the mean all through the reverse pass, for three reasons.

- **Lags were not believed.** Three machines were 1.4 times as slow as the rest in both passes. A lag that passes wastes a part of one machine, but one that lasts holds all up. Replayed, dropping 0.6 of each lead and
  none of a lag gives 1.290, against 1.298 for dropping 0.4 of both.
- **A spared machine's pace was forgotten.** Those three were robbed now and then, and came back each time with a usual share.
- **Up to nine machines were spared,** for thefts of 10 to 25%. That shortens the first pass, but the reverse pass, which is more than twice as long, then retraced cuts that left them idle.

So where cuts will be retraced, leads count for 0.4, lags in full, and thefts for 0.3. A spared machine keeps its pace, unless it crawled. A lead is not cut if most machines are alike, and never by more than a fifth.

Free moves in reverse would bring that pass from 1.35 to about 1.19. But moves there are not free. In one job with sliding cuts a reversed step took about 3.3 ms on the log, and 5.2 ms in the 15 s for which
it had left the log to spare machines that lost 15 to 30%. That job took 12 + 32 s, and the next one, with fixed cuts, 13 + 24. So a stall in reverse now counts for 0.2 of one in the first pass, where it counted for half.
The log is then left for three machines that lose 60%, and not for three that lose 30%. Such a move stood still for up to 1.5 s, so it must now have promised half a second.

## Resting robbed cores

Twenty-four machines spun on 8, 6 and 4 cores in turn, and noted each gap. **A host robs single cores.** One loses nothing, or else 50 to 70% for some hundreds of milliseconds, in gaps of 3 ms and at times 12.
On the two worst machines each core lost 9% while eight spun, 2 to 6% while six did, and 2 to 3% while four did.

A lane that stalls holds up those behind it, so I let the threads of up to three robbed cores take no jobs. In the recorded gaps that cut the time with a stalled lane from 64% to 25%, for 5.9 working cores in place of 7.0.
Two whole jobs then changed the rule every second, by the clock, so that all variants met the same weather. These are steps a second, with their standard errors. In reverse, repeats count as steps too.

| A robbed core | First pass | Reverse |
|---|---|---|
| Works on, as in the product | 347 ± 23 | 385 ± 12 |
| Takes no jobs for 35 ms, and is kept awake | 347 ± 24 | 381 ± 11 |
| Spins for 35 ms, so that no other thread is woken there | 354 ± 21 | 386 ± 9 |
| Halts for 35 ms | 273 ± 17 | 357 ± 12 |
| Halts for about 10 ms | 293 ± 22 | 333 ± 14 |

**Resting gains nothing, and halting loses 7 to 21%.** That confirms [keeping cores awake](robbed-machines.md#halted-cores). Those hosts were mild: their three worst machines lost 7 to 12% in the mean. I did not find out
whether the lost cores cancel the gain, or whether the tunnel's threads still stall on them.

## What is next

A cut that slides by less than a halo in reverse needs only a part of its ring from the network, since the two logs beside it hold the rest. That could make small moves cheap enough to follow the speeds.
