# Storing every second state

## The problem

A repeated step writes its state to memory, and the reversed step reads it back. Each also takes its checksum. A hand-written sweep stored only some states, made the others again inside a sweep of four
reversed steps, and was 1.15 times as fast as with all states stored and two steps in a sweep. Would the product gain as much?

## What was tried

A trial dropped the fields of every odd state of a stretch as soon as the next had been made, and kept its other numbers. The reversed step then ran the forward step before it once more, as further nodes
of its own sweep. That took about 40 lines of `rank/recompute.rs`, and changed no bit. The trial is the commit "Try storing every second state, and repeating the others in the reversed sweep".

These are the reverse pass's seconds for the coastal model with 16 layers, in three turns on an idle virtual machine of 32 cores with AVX2. The first turn was disturbed by its host.

| States stored | Steps in a reversed sweep | 1024 x 1024, 320 steps, 32 threads | Four lone jobs of 181 x 181 at once, 1,000 steps | 362 x 362 on four blocks, 1,000 steps |
|---|---|---|---|---|
| **All, as in the product then** | 2 | 9.16, 7.84, 7.74 | 4.45, 3.64, 3.70 | 4.85, 4.26, 4.24 |
| Every second | 2 | 10.06, 8.60, 7.94 | 4.63, 3.80, 3.54 | 4.72, 4.22, 4.19 |
| Every second | 4 | 8.65, 7.72, 7.65 | 3.97, 3.68, 3.48 | 4.65, 4.28, 4.15 |

## The choice

**It does not gain by itself.** In the quiet turns the best variant gained 1 to 2% on the large grid, from -1 to 6% on the small one, and up to 2% among blocks. Four steps in a sweep had
[gained up to 2%](between-stages.md) by themselves. With two steps in a sweep, the large grid lost 3 to 10%. The half of a forward step that it adds costs about what it saves in traffic and checksums.
Between machines it would also move that work from repeats, which fill idle time, to the adjoint, for which others wait.

The other gain is memory, since a stretch can be twice as long. I first left it out, since [snapshots on disk](snapshots-on-disk.md) repeat each step once without it. But on real machines writing those
was dear, and room for sliding cuts had made the stretches short. **So stretches from disk are halved between machines,** unless a step waits for a sum or `--max-recompute` is under 1.5. The plain
schedule could take a stretch of that length too, but would then repeat half of it once more with nothing saved, which cost 8 to 15% of the reverse pass.

A job of 3,000 steps on four nodes sent 1,462 and 1,458 MB with halved stretches, and 1,365 MB with whole ones and a larger budget. The cause was not found. Perhaps the first state that a batch makes
again needs one more cell than the stored halo has.

`Cursor::is_hollow` says which states keep only their numbers. A lone block stores every state. The count of repeated steps leaves out those inside reversed steps, and `plan` names them.

For a lone block it is worth another trial if the stages become much quicker than memory. AVX-512 was not timed.
