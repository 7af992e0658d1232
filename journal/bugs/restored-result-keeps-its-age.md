# A lost result was deleted soon after it was restored

**Seen.** It went when its old age ran out.

**Found by.** An independent test of backups.

**Cause.** The ledger's own claims took the place of the backup's, with their ages.

**Fix.** Before a restore writes a part of a listed result, it logs `Mend`, which starts those ages
afresh. Sound results keep theirs.

**Test.** `test_the_age_of_a_lost_result_counts_from_its_restore`.

**Cost.** A request to the leader for each part that is sent. It was not timed.
