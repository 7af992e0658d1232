# What survives a loss

## The problem

On the main job, a destroyed machine should add 5 s in the median and 8 at worst. It stalled the job for 5 to 7 s, and each later reversed step then took 8.9 to 11.2 ms where it had taken 6.0.

## Checkpoints and progress

A checkpoint is taken at the head of the queue, so it is complete only once all that is queued has run. The queue now has no more batches than ended in the last 3 s, and progress counts work that has ended.
