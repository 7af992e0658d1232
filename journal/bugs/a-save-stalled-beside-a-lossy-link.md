# A save can stall beside a link that loses packets

This is open.

**Found by** an independent review of [the fix for dropped large packets](a-link-dropped-large-packets.md), with real nodes.

**How it showed.** One machine of four lost a fifth of its packets, while a result of 22 MiB was saved. The save
sometimes took over 70 s, with that fix and without it. One on each build still stood 40 s after the link had healed, and
was not watched to its end. No loss or wrong answer is on record.

**Cause.** It is not known. TCP's own pauses on a reply's socket are the suspect.

**Fix.** There is none, and no attempt is on record.

**Cost.** With no fix, none has been paid.

**Wrong guesses.** None is on record.

**Test.** It has none. The packets were dropped at random and only some saves stalled, so it does not repeat on demand.
