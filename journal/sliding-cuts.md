# Sliding cuts

## The problem

On 32 real machines the speeds differ by up to four times, and change. The lead answered by starting a new epoch with another division, two to four times in the main job. Each such move lost all
snapshots and the log, and a reversed step then took 8.9 and 11.2 ms where a job with no move took 6.0 ([the figures](where-the-time-goes.md)). So on blocks mere slowness starts no epoch.
