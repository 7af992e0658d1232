# Blocks bore a slow machine for minutes, and then moved six times

**Seen.** A machine at a fifth of the usual speed held a job on blocks for up to two minutes, where 10 s
had been promised. The job then left it, came back a minute later, and left again.

**Who found it.** The review that listed the known bugs. The promise had been
[changed to fit](../trials-within-a-run.md), for no measured gain.

**Cause.** There were three.

- Blocks bore a straggler for as long as a move would cost.
- The lead did not watch the machines while it took a checkpoint, and a slow machine makes that long.
- A plain job gives a straggler no ranks and keeps its seat. Blocks always gave it a small block, so they
  had to give up the seat, and the leader soon offered it again.

**Fix.** Blocks leave after 10 s, like any job. The watch goes on during checkpoints, and one that is
under way serves as the last. A window now lasts until each machine has ended a step, since a part of a
long step says nothing. A machine that is rated three times as slow as most gets no block, if the others
have the memory.

**What went wrong.** I thought that the first cause was the whole delay. Without it, twelve seeds still
took from 22 to 130 s.

**Test.** The scene `a straggling block`, with 24 seeds. It replaces two scenes that asked for no move
within 30 s of slowness, which was the weakened promise. It asks for none within 5 s, for exactly one if
the slowness lasts, and for that at the first checkpoint after 15 s.

**A fourth cause.** That limit was for a while eased to 23 s, which an independent review noticed. Two of 24
seeds took 27 s to their verdict, since a window waited for a far machine that had run ahead, and so ended no
step. A window now also ends once most machines have ended a step, and show a straggler.

**Cost.** A slowness of 10 s to 2 minutes again costs blocks a move. The machine stays without a block
until the job next starts. Nothing was timed on real machines.

**Speeds that a move forgot.** With the new windows, seed 0 of `gale` took another course, and passed its
3,000 s with 22 of 800 steps left. After a move to more machines it had spent 270 s on measuring their speeds
again. Such a move now rates the machines first. That changes every seed's course too, so that the seed now
passes proves little, and the scene's slowest draws may not fit its limit at all.
