# Ranks could save different boundaries in one checkpoint

**Seen.** A resumed job on several blocks now and then stopped with "two blocks were not asked for the same work".

**Found by** the test that resumes every division from every other's checkpoints. It failed within six runs in each of four loops.

**Cause.** A worker proposes the boundary after the last that its ranks have reached, which assumes that boundaries only grow. But the repeats before one reversed step can
end one stretch and begin an earlier one. A block that had gone on to state 3 proposed 4, so one that was behind saved state 10, which the first had passed.
Plain ranks had the same fault. There the lead drops a checkpoint whose workers name different boundaries, but a worker names only its last rank's, so a mixed one could have been kept. None was seen.

**Fix.** A rank notes the greatest boundary that it has reached.

**Test.** `no_proposal_is_earlier_than_the_one_before`.
