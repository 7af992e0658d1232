# One user's calibrations kept another's from starting

**Seen.** A calibration stayed queued until all the earlier ones had ended, beside idle cores.

**Found by.** An independent test of jobs and calibrations.

**Cause.** Searches got their quarter of each machine's memory in the order of submission, and never
gave it up to another.

**Fix.** The user with the fewest goes first, and searches make way for one who has fewer or none. A
user who is left with none rests as a job does.

**Test.** `calibrations_take_turns`.

**Cost.** A search that makes way [has its state stored](search-started-over.md).
