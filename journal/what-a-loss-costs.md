# What a loss and a checkpoint cost

## The problem

[Anchors](anchors.md) were built on a host too busy to time them. A silent loss should add 4 s in the median and 7 s at worst, or 15 s to a job of half an hour.
A loss every 10 s should make a job at most 1.5 times as long, and the worst of 100 gradients with two losses 1.3 times the median. Checkpoints should cost 3%.

Nodes were processes of one thread, with a spare, behind relays with a round trip of 1.2 ms. Stores were in memory. A victim was stopped, and came back empty.
The relays cap each connection and not a whole node, so full links were not tried. The host has 32 cores. Every run that ended had its unbroken checksum.

## Checkpoints

At 1eccd904, on four blocks for 2,400 steps. The processor's seconds are the nodes' + the workers'.

| Grid, and load | Checkpoints | Wait, s | With none | Processor, s | With none |
|---|---|---|---|---|---|
| 160 x 160 x 16, 7 to 10 | 8 to 11 | 11.6, 11.1, 10.5, 12.0 | 11.9, 12.3, 11.4, 12.0 | 2.8 + 39.9 | 2.5 + 41.5 |
| 360 x 360 x 16, 16 to 22 | 47 | 42.4 | 46.0, with compiling | 16.9 + 149 | 8.6 + 158 |

Neither the waits nor the workers' times show a cost. A profile of the second job does: 1.6 s in the threads that pack, and 3.3 s more in the nodes, whose own counters say 8.3.
So checkpoints take **3 to 6% of the processor's time**, and the 13 to 19% are gone. The nodes' largest items are the kernel's locks and pages, and hashing is 0.3 s.

## Losses

| Job | Load | Unbroken, s | Loss at | Added, s | Of that, detecting | Repeats |
|---|---|---|---|---|---|---|
| 1eccd904, four blocks, 160 x 160 x 16, 8,000 steps, 12,431 repeats | 24 to 42 | 43, 50, 51, 36, in turn with these | 0.15 | 11.7 | 4.6 | 12,446 |
| | | | 0.3 | 9.8 | 1.5 | 12,231 |
| | | | 0.6 | -1.3 | 1.3 | 11,698 |
| Both changes below, two blocks, 128 x 128 x 16, 9,000 steps, 12,850 repeats | 215 to 414 | 75 to 100, each beside its twin | 0.1 | 3.0 | 1.7 | 10,643 |
| | | | 0.15 | 6.8 | 4.7 | 10,484 |
| | | | 0.3 | 12.1, 6.6 | 1.5, 1.7 | 10,965, 11,406 |
| | | | 0.45 | 5.2 | 1.6 | 11,532 |
| | | | 0.6 | 8.0 | 4.5 | 10,939 |
| | | | 0.8 | 8.1 | 1.7 | 14,553 |

**The second job's median is 6.8 s and its worst 12.1, so both aims are missed.** Anchors do their work: a loss mostly leaves fewer repeats than were planned.
But the kept halos are lost too, so those repeats wait for the network.

**A loss every 10 s** made the second job 2.1, 2.7 and 1.9 times as long, with 14, 23 and 12 losses and 16,652, 19,074 and 14,104 repeats, at loads of 150 to 270. That misses too.
The first job took 128 s and 14,604 repeats, while the load rose from 24 to 100 and its unbroken wait from 36 to 62 s.

Of the second job's 56 losses, 38 were noticed in 1.6 s and stalled it for 2.8, in the median. The other 18 took 4.9 and 6.8 s, as the controllers' leader does, which is one machine in three here.
The next epoch showed progress after 0.6 s, which includes the delay of its reports.

**The long job** had two blocks of 128 x 128 x 16 cells and 240,000 steps, at 1eccd904 and loads of 10 to 110. It took 22 minutes, and not the 30 that I meant it to.
It took 1,348 s and 436,341 repeats unbroken. Beside that, with losses at 0.12, 0.3 and 0.6, it took 1,338 s and 378,441. They stalled it for 4.1, 5.9 and 4.5 s.

That meets the aim, but flatters it: `--disk` left each block 1 GB for halos, so the unbroken job repeated most steps over the network too. A job that kept all its halos (48 x 640 x 16, 170,000 steps)
outgrew the scratch space, and was stopped at 0.46, at a load of 400. It was 10 s behind its twin just before its loss at 0.25, and from 1 s ahead to 40 s behind after it. So **such a job is not shown to meet the aim**.

**Of 100 gradients** on two blocks, at 1eccd904, the median took 15.25 s with 4,048 repeats. The two with a loss took 18.8 and 18.2 s, or **1.23 and 1.19 times** that, with 5,634 and 4,605 repeats, at loads of 13 and 22.
Neither victim led the controllers, which would add about 0.2. The worst of all took 2.28 times the median, with no loss: eleven took over 20 s while the load was 70 to 110.

## What was tried

| Change | By itself |
|---|---|
| **Kept:** a resumed block gets a new file for its halos, and the node frees the old one meanwhile | The block used to empty the file before its first step. That takes 0.14 to 0.22 s a gigabyte, on ext4 and in memory. The first long job, with 1 GB, started in 0.8 to 1.1 s, and short ones like it in 0.3 to 0.5. No job with a large file was timed after the change. The new file may get only half the room, if the old one had taken all that it could. |
| The boundary is proposed up to 16 steps ahead, so that no rank waits for the agreement (eb0a3cc1) | A simulated checkpoint cost about 4.6 steps in place of 5.9. The job that can afford few anchors still repeated 3,748 to 4,194 steps over six seeds, for a limit of 3,750. A real block has up to 16 steps queued, which hides that wait anyway. So it was taken out. |

## What was not

- **A checkpoint that drains nothing.** The drain is the wait for the sums of earlier steps. Without it, the ledger would have to be split at the boundary while later steps add to it, where a slip is a wrong gradient.
  The simulation's expected failure needs that. Real runs show no wait to gain.
- **Noticing a loss sooner with no spare.** A pause of 2.9 s must cost no recovery, so at most 1 s of the 4 could go.
- **Noticing the leader's loss sooner.** An election takes 3 to 4 s: a lease of 2 s, and then the time-out. Of the 1.2 s that follow, the other controllers' opinions need 0.8.
- **Slower repair.** After a loss with 20 anchors of 20 MB, the nodes worked for about 1.5 s in two bursts. Spreading that out would leave anchors with one copy for longer.

## A doubt about the simulation

With the halos' checksum switched off, the lowest bit of every number in one block's kept halos was flipped. The simulation's gradient still had the expected bits, on two seeds, and the reason was not found.
Its model may damp such errors, which would make its comparison of bits on blocks weaker than it looks.
[It did](bugs/kept-halos-were-never-checked.md).
