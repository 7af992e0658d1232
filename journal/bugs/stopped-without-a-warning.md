# A node that could hand nothing over stopped without a warning

**Seen.** Three controllers got SIGTERM while their logs were locked. None logged `handover_cut_short`,
so their disks were wiped, and the cluster had no leader. A full or failing disk did the same.

**Who found it.** An independent check of the promises.

**Cause.** Only the handover itself gave that warning, and these nodes never began one.

**Fix.** The process warns whenever it is stopped without having ended a handover, also at its time limit.

**Test.** `test_a_node_that_is_stopped_while_its_log_is_locked_asks_for_its_disk_to_be_kept`. The warning
at the time limit has none.

**Cost.** None is known.
