# A fault test raced its first checkpoint

**Seen.** Both cases of `test_a_comparison_on_ranks_of_its_own_outlives_a_node_in_each_sweep` failed on an idle machine, before any fault was made.

**Found by** a run of the whole Python suite.

**Cause.** The test waits for a checkpoint in the forward sweep. That sweep took 1.8 s, and the first checkpoint is due after 2 s and was
stored after 2.3 s in one watched run. The test had only been run under load.

**Fix.** The test was wrong. Its job has three times the steps, and the least budget that those need. Its faults and assertions are the same.

**Cost.** The test takes longer.
