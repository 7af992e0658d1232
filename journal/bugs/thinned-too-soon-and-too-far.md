# A job was thinned too soon, and too far

**How it showed.** One short spell of late messages, which took 6% of a disk, raised a job's repeats from 0.98 a step to 3.79. Another job lost all its 623 states on disk where hundreds had room, and repeated each step 27.9 times.

**Found by** a tester of [the fix for late messages that filled a disk](late-messages-filled-the-disk.md).

**Cause.** Snapshots can keep no more than all the late messages, but that bound counted every message, halos too. The thinned schedule had no disk level, however many snapshots had room.

**Fix.** A message counts only if it was sent before the end of a step at which the backlog passed its room, and received after it. A thinned job keeps as many states on disk as have room, at longer intervals.
It writes them again in the way that a resumed job does. A state that has been loaded also lets go of its late messages, which it used to keep to the end.

**Tests.** `a_short_spell_of_late_messages_costs_no_snapshots`, `nor_does_one_pile_that_waits_through_the_whole_loop` and `a_job_that_is_thinned_keeps_the_disk_level_that_fits` in `runtime`.

**Cost.** None was measured. A job that is rightly thinned still repeats one more sweep.
