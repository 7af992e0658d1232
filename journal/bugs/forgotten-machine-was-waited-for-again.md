# A forgotten machine was waited for again

**Seen.** A machine had been forgotten, and the cluster was idle. The only controller then lost its disk. The machine was listed
again, and users waited 5 minutes for it.

**Found by.** An independent test of operators' tools.

**Cause.** Forgetting a member reached the store's transcript only with the next change.

**Fix.** It is transcribed at once.

**Cost.** One more piece of the transcript.

**Test.** The scene `idle lapse`.
