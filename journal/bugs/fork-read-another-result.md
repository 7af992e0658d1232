# A forked process read another job's large result

**Seen.** From 512 MiB on, a child that was to plot one case got the numbers of the next.

**Found by** an independent test of inputs and results.

**Cause.** Each read opened `/proc/PARENT/fd/N`, and the parent had given that number to another file.

**Fix.** An array holds a descriptor of its own.

**Test.** `test_a_forked_process_reads_its_own_result`.

**Cost.** One descriptor for each large array that is in use.
