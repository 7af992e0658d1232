# A drain counted on a damaged copy

**Seen.** `drain` said that a machine could be switched off, and the only sound copy of a result
went with it. SIGTERM had the same fault.

**Who found it.** An independent test of the store.

**Cause.** A copy counted if its holder listed it, and damage shows only when a chunk is read.

**Fix.** A node that is drained or stopping counts a copy only once its holder has read it, and
sends its own in place of a damaged one. A stopping node first sends what the others plainly lack,
since its time is short.

**Test.** The scene `rotten heir`.

**Cost.** The other holders read all that a node has whenever it is drained or stopped. A node with
more than they can read in 25 s takes that long to stop, and logs `handover_cut_short`. The time was
not measured.
