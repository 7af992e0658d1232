# A job stood still beside a link that dropped large packets

**Found by** an independent check of the promises, with real nodes.

**How it showed.** One machine's link dropped the packets above 1,400 bytes, as a wrong MTU does. A job with a seat
there stayed at `starting`, with no note, beside idle machines. That lasted as long as it was watched, up to 110 s,
in 4 of 4 runs. By the code it would have ended after 15 minutes.

**Cause.** Heartbeats and reports are small, and passed. A task is large and may take long, so nothing gave up on
one that never arrived.

**Fix.** The system ends a bulk connection whose request has been taken by nobody for 8 s, as it does with the
other connections between nodes. The lead then blames the link, as for any cut.

**Wrong guess.** I expected that the replies' direction would need keep-alives too. With only that direction
narrowed a small job was saved, and with both the finder's job was under way after 21 s. Fetches have their own limits.

**Test.** `test_a_job_leaves_a_machine_that_cannot_be_given_its_task`.

**Cost.** A large request to a node that is paused, or to a link that loses all its packets, for 8 s now fails
where it would have waited. The tests need `nft`.

**Review.** All of 24 saves, backups, restores and drains succeeded beside pauses, cuts and lossy links. It also found
[a save that stalls](a-save-stalled-beside-a-lossy-link.md), with this fix and without it.
