# The gradient of records that come round grew with the steps

**How it showed.** The gradient of `inputs["tide"][n % 12]` took 620 MiB on a budget of 64, and a longer run died. **Found by** the review of 282d52d that listed the known bugs.

**Cause.** Each change of record wrote a new row to disk, and all were read back at the end. Checkpoints held them all too.

**Fix.** Each record has one sum, in a table of pages on disk, which is read back and added to. A page goes to another slot while a checkpoint may still read its old one.
The workers of 1,200 and 7,200 steps now take 43 and 75 MiB.

**Test.** `records_that_come_round_take_no_more_room_and_spoil_no_checkpoint` in `crates/runtime/src/rank/ledger.rs`.

**Cost.** Coming back to a record reads its page. The order of the additions changed, and so may the last bits. Each part of an input that is streamed holds a page, so the least
budget of a small model rose from 72 to 90 KiB with one streamed number, and from 144 to 328 KiB with twenty. The pages are really held, so that charge stays.

**What failed.** The table's index was at first not in the plan, though 20,000 pages take about 2 MB. It is now charged for the pages that the input has,
or the additions that the steps can make if those are fewer. `the_index_of_a_streamed_gradient_is_planned_for_as_far_as_the_steps_reach` has it.
