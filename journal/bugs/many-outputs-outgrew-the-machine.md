# Many outputs outgrew the machine

**How it showed.** With 100 gauges as separate outputs, a worker took 2.4 GiB to gather a result of 244 MiB, on a node with 1 GiB. Ten times the gauges took 20 to 40 times as long.

**Found by** an independent test of memory.

**Cause.** A page of a rank's rows mixed all its outputs. The index in memory had an entry for each output on each page, and so one for each row. Every page was then decoded again for each output. The numbers of the rows that had been written were in memory too, one by one.

**Fix.** Each output fills pages of its own, whose buffers are charged to the budget. Their index is [on disk](kept-halos-grew-with-the-steps.md). Rows are numbered by the model's steps with no gaps, and those that were written are a compressed bitmap. It takes next to nothing for an output that every step writes, and otherwise at most two bytes a row.

Sorting the pages by output at the end would have needed no buffers, but twice the disk.

**Tests.** `test_ten_times_the_outputs_and_their_rows_keep_within_the_budget`, whose worker takes 33 MiB for four million rows. The release took 429 MiB for six million. `any_rows_of_one_of_many_outputs_are_found_after_a_resume` checks the index.

**Cost.** A rank is charged 3 KiB for each record in a loop beyond its sixteenth.
