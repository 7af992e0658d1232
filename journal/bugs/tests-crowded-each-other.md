# Tests crowded each other

**Seen.** A full run of CI took 3,065 s, and three fault tests failed in it. Two passed their limit of
240 s for a wait. In one, `test_heavy_load_is_no_failure_and_hides_none`, a sound node did not answer in time,
and that cost a recovery. Seven others had failed in the run before.

**Found by** the full run of CI.

**Cause.** The run put hundreds of threads on 32 cores, in two ways.

- Every process of pytest had 32 threads of OpenBLAS, which spin while they wait for each other. Five
  that inverted a small matrix for a test's reference kept 154 threads runnable. That test's file took 1,861 s, summed over its cases. With two threads its 21 cases took 11 s on four processes.
- Tests that only compute ran beside those that follow a job through thousands of steps. Such a job waits for
  a free core at each message. The test of heavy load is meant to meet eight busy loops on its core, and met the rest too.

At a load average near 250, three of four runs of that test passed the limit, each while its kernels were still
being compiled or its job was advancing. Two of those runs also shared their core with a second copy of the test. Five other tests of clusters
failed at that load. The needless recovery did not repeat in the test of heavy load, so its cause is inferred. It did show in `test_512_processes_give_the_bits_of_one`.

**Fix.** The Makefile gives OpenBLAS and OpenMP two threads. It builds everything first, and then runs the tests in four rounds: the four longest fault tests, the other long jobs with faults on six
processes, the other tests of the command, and then the rest. No test's limit, workload or seed changed, and neither did the product.

**Wrong guesses.** An earlier look blamed the host, which did take up to half of the processors in one run. Nice values were
considered in place of rounds, and dropped, since the tests that would starve have limits too. It was also wrong that the fault tests could all share one round. Sixteen at once made a load of 120, while the host took 31%,
and two failed. Heavy load passed its limit while its job advanced, and a job got to its second start before the recovery that its test looks for.

**Cost.** The rounds do not overlap, so CI passes its aim of 30 minutes. A first form, which built Rust's tests beside the first round, passed in 2,749 s. Other builds ran beside that,
and the host took up to 36% of the processors. Its longest waits were 176 and 157 s, of the 240 allowed, so the builds and those tests were then moved apart. The present form has not been timed whole. A failure in one round also skips the later ones.

**Test.** `.ci/run`.
