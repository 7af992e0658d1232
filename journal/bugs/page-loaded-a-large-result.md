# Opening a job's page made a node hold its result twice

**Seen.** To draw a gradient of 8 MiB beside an output of 800 MiB, a node held both twice, outside
any budget.

**Who found it.** An independent test of memory.

**Cause.** The gateway read and decoded the whole result.

**Fix.** It skims the result for its arrays' places, and reads a layer row by row, with one part of
32 MiB at hand. Passing it through a scratch file would have fallen back on memory when the disk is
tight.

**Test.** `test_a_node_draws_it_without_holding_it`.

**Cost.** A result of several parts is checked by its chunks' checksums, and not by the hash of the
whole. Speed was not measured.
