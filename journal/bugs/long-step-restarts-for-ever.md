# A step of over 15 minutes started again for ever

**Seen.** A model that relaxed to a steady state in one inner loop was started again every 15 minutes,
with no fault, and its node blamed itself.

**Who found it.** An independent test of long jobs.

**Cause.** A seat answered the lead's call for a checkpoint only when its ranks came to a boundary, and
every call has 15 minutes.

**Fix.** The seat takes the checkpoint in a task of its own, and holds each call for a minute at most.
The lead asks until all are done. A call with no limit would have been simpler, but an answer that was
lost would then have left the job without checkpoints.

A node that borrows another's compiler had the same fixed limit. It now goes by the lead's, which
doubles with each try.

**Test.** The scene `hour-long step`. The borrowed compiler has none.

**Cost.** One more call to each seat for each minute that a checkpoint is awaited.
