# The controllers shrank to a drained node

**Seen.** Three controllers got SIGTERM while a drained node still ran. It was then retired, and the
three had no leader when they came back.

**Who found it.** An independent review of the fix that lets the controllers shrink. No release had
it.

**Cause.** Drained nodes counted as staying if no others did.

**Fix.** Votes never move to rest on them. The controllers keep theirs, and log
`handover_cut_short`.

**Test.** The scene `drained stays`.

**Cost.** None is known.
