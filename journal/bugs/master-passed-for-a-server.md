# A master that read the whole input passed for a server

**Seen.** Rank 0 read all of an input, dealt it out and did its own share, and the last worker dropped
a cell. The wrong gradient was labelled as compared with a run on 2 ranks. No release had this.

**Found by.** The checker of the last fixes.

**Cause.** One rank was no reference if its arrays had not grown beside the job's. A master's do not if it reads the whole input, takes items of
one size, or masks a whole array. A server's do if it cuts its arrays to the workers' shares, and it was then refused.

**Fix.** One rank is set beside the next count, and not beside the job (`trace/roles.rs`). It is only a part if some rank there still does each of
its operations, at the same line, as often, and on the same arguments but for what messages bring. The added rank must have other arithmetic.
A master gives work away to its first worker, in whatever form, so it fails that test. Components are now told by the same rule, and may share lines.

**Test.** `test_roles.py`. Of its 48 cases, 34 failed before, four of them for a slip in the test.

**Cost.** A model whose ranks have different lines of arithmetic is traced again on each count until a role appears. A component that first appears on more than 16 ranks,
and reads no input of its own, now fails the comparison unless the model asserts its least count.

**What failed.** Comparing the largest array, and then the largest of each line. A checker evaded each within minutes.

**No fix is possible** for two cases. A first rank that does the whole model beside workers that add more is, as a program, a server: it is
labelled as not compared with one rank. A component whose arithmetic is only a part of the other's is, as a program, a rank that has left a
line out: it fails the comparison.

**The tester of this fix** found a master that broadcasts its partition. What one rank gives to a collective, and a count of the ranks, are
now followed through it (`terms/formulas.rs`).

**A partition in a worker's message** still hid a master, as the same tester noted. Messages and sums of plain arrays are now followed, and the masks and padded lists that
come of them are worked out (`terms/mail.rs`). One that the lone rank does not use deals out work. The test is `test_a_master_may_have_its_partition_from_a_worker`, whose seven cases
failed before. Following every plain message was rejected, since a coupler sends time steps and masks of land. The cost is that a component whose partner masks
some of its cells, by a plain array, now fails the comparison unless it asserts its least count. It is the same program as such a master.
For the same reason **no fix is possible** for a partition that a worker computes from the inputs: that is also how a model of ice masks an ocean, which must not fail.

**A partition that came by `allreduce(MAX)`** was hidden by that call's custom rule. Extremes and products are now worked out from what the ranks give to the call, as sums are, and at the same cost: a tester of the fix found that two components that join different masks by `MIN` or `MAX` now fail the comparison.
The test is `test_a_master_may_have_its_partition_from_a_maximum`.
