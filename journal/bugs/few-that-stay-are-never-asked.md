# The few nodes that stayed were never asked

**Seen.** 147 of 150 nodes got SIGTERM, with no fault. None warned, and results or the votes were
gone.

**Who found it.** An independent test of large clusters.

**Cause.** A node asked a sample of 32, and left if all of those were stopping.

**Fix.** It asks 32 in each round, until it has the word of all. Each question and answer carries
every word that its sender has heard, so a large cluster that stops as a whole needs only a few
rounds.

**Test.** The scenes `crowd leaves` and `crowd stops`.

**Cost.** A cluster of over 32 nodes that stops as a whole takes 2 s longer.
