# Over a slow link, a job was never submitted and a result never fetched

**Seen.** At 1 MiB/s, four inputs of 8 MiB were each dropped after 24 s and sent again, for 30 minutes. A user with a quota could also lose an
upload that was still on its way after 30 s, to another job.

**Who found it.** A tester found the first. A developer found the second, from a lead.

**Cause.** The client gave a whole transfer 20 s, and a second for each 2 MiB. The ledger counted an upload's age from its reservation.

**Fix.** The client gives that time from the last piece that moved (`client/src/pace.rs`). It cannot see what waits in the system's buffers, so it
doubles the time after each stall of one upload. While a node takes in an upload, it renews all that were reserved with it.

**Test.** `test_a_slow_link_delays_a_job_and_its_result_and_fails_neither` and `test_a_job_whose_upload_is_slow_keeps_its_room_in_a_quota`.

**Cost.** A new command in the log, once in 10 s for each slow upload. A node that hangs during an upload is given up on later the second time.
