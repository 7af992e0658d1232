# Links and kept payloads outgrew the budget

**Seen.** A solver that traded 256 KiB in each of 300 turns took 189 MiB on a budget of 32. A root that sent 4
MiB to each of 23 ranks took 179 MiB.

**Found by.** The review of 282d52d that listed the known bugs.

**Cause.** An inner loop that waits for a sum was charged for two turns, but kept payloads hold every turn
until the step ends. Links' queues held a copy of each message, with no bound and no charge.

**Fix.** Keeping payloads is charged for whole steps, so the plan keeps none where they do not fit. Repeated
steps count among those whose messages are charged. A sender waits while its worker has over 8 MiB unsent, and
the copy of its longest message is charged. Charging senders for a whole window would have cost every model
snapshots.

**Test.** `a_plan_that_keeps_payloads_has_room_for_every_turn_of_a_solver` in `runtime`,
`a_sender_waits_for_a_worker_that_reads_nothing_until_the_link_has_failed` in `comm`, and
`tests/test_resident_memory.py`.

**Cost.** A solver with a generous `most` needs more memory before it keeps payloads. A worker that sends over
8 MiB at once overlaps less of that with arithmetic. Neither was timed.

**Wrong guesses.** With the bound alone the root still took 126 MiB. Each link shrank its buffer after a
message, which left a hole just too small for the next link's. Large buffers are now freed whole.
