# Tests that ran in the background could not interrupt a command

**Seen.** `test_the_embedded_cluster_resumes_only_the_same_job` found its job saved, where it should
have been queued. It passed when it was run again.

**Who found it.** A developer of the ledger.

**Cause.** A shell that starts a job with `&` has it ignore SIGINT, and its children inherit that. The
client therefore ran its job to the end. With SIGINT ignored, both cases of the test fail with that
very message. How the first run was started is not on record.

**Wrong guess.** Load was blamed, but the job had over 30 s left when the signal was sent.

**Fix.** The tests restore the signal's usual action, and this one checks that its client was
interrupted. The product is unchanged, since a command should keep ignoring what it was told to.

**Test.** `test_the_embedded_cluster_resumes_only_the_same_job`, run with SIGINT ignored.

**Cost.** There is none.
