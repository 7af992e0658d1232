# The gradient of records that come round grew with the steps

**How it showed.** The gradient of `inputs["tide"][n % 12]` took 620 MiB on a budget of 64, and a longer run died. **Found by** the review of 282d52d that listed the known bugs.

**Cause.** Each change of record wrote a new row to disk, and all were read back at the end. Checkpoints held them all too.

**Fix.** Each record has one sum, in a table of pages on disk, which is read back and added to. A page goes to another slot while a checkpoint may still read its old one.
The workers of 1,200 and 7,200 steps now take 43 and 75 MiB.

**Test.** `records_that_come_round_take_no_more_room_and_spoil_no_checkpoint` in `crates/runtime/src/rank/ledger.rs`.

**Cost.** Coming back to a record reads its page. The order of the additions changed, and so may the last bits. The table's index, of about 100 bytes for a page, is not in the plan.
