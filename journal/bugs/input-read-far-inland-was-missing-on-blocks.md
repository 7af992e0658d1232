# An input that was read only far inland was missing on blocks

**Found by** an independent test of gradients.

**How it showed.** The owner of each well's cell read that well's series. One well lay so far inland
that none of four ranks had it. The job failed with "there is no input".

**Cause.** Blocks run the trace of one rank, which did read it, but the job kept the list of what its
own ranks had read.

**Fix.** A job on blocks lists what either has read.

**Test.** `test_an_input_may_be_read_only_for_a_cell_that_no_rank_has`.
