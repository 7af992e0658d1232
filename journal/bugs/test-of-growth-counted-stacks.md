# A test of a node's growth counted the stacks of its threads

**Seen.** `test_ten_times_the_jobs_take_no_more_of_a_node` failed a full run under load. The node grew by
7.6 MiB over 450 jobs, where 7 are allowed. Three more runs gave 5.2, 5.9 and 8.5.

**Who found it.** The project's CI.

**Cause.** The test was wrong. A node has from 17 to 55 threads in it, as the load decides, and each has about
0.25 MiB of stack. That noise was as large as the leak that the test looks for. After 500 jobs, a node that listed
them all held 24.2 MiB, and four that listed 20 held from 22.1 to 24.9.

**Fix.** The test leaves the stacks out, keeps its 7 MiB, and counts the threads by themselves. The product is unchanged.

**Test.** Six runs grew by 4.2 to 5.5 MiB. With every job listed, in place of a leak, three grew by 8.9 to 9.5, which fails.

**Cost.** A leak of less than about one thread in eight jobs would now pass.
