# A cut between racks deleted a job's checkpoints

**Seen.** Every machine was up. After two minutes the job called each checkpoint lost, and the
holders deleted their sound copies.

**Who found it.** An independent test of large clusters.

**Cause.** A machine that was cut off started the same clock as holders that are down. Once that had
run out, any failure to fetch counted as a loss.

**Fix.** A checkpoint is lost only if every node that is up has answered, either that it has no
sound copy or that its own disk fails. Silence never counts.

**Test.** The scene `cut from holders`.

**Cost.** If no machine that can run the job reaches the holders, it waits for as long as the cut
lasts.
