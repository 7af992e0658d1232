# A large result was called saved with chunks on no disk

**Seen.** Three of four machines were reinstalled one at a time, each once `machines` showed nothing
left to copy, while a result was being stored. It was called saved with 10 of its 302 files on no
disk.

**Who found it.** An independent test of the store.

**Cause.** Each chunk was counted only as it was written. Until the ledger had the result, its group
was neither repaired nor in the backlog.

**Fix.** `Store::shortfall` has the holders read every chunk, and then list them again if that took
more than one round. Saving ends with it, and writes again what is short. Groups that are still
being written are repaired to two copies, and count in the backlog.

**Test.** The scene `lost while saving`,
`what_is_still_being_written_is_repaired_and_in_the_backlog` and
`a_copy_does_not_count_if_its_holder_is_wiped_while_the_others_are_read`.

**Cost.** Two holders read each chunk of a result once more before it is reported, with no traffic
but the request. The time was not measured.
