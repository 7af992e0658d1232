# An input that only several ranks read hid a mistake

**Seen.** A model reordered its cells under `if comm.size > 1`, and forgot to reorder the observations. Its gradient was 110% off, and was called
"compared with a run on 2 ranks". 282d52d refused it.

**Found by** a tester of the fix for masters and servers.

**Cause.** One rank did not read the ordering, so it was taken for a part of the model. Two ranks shared the mistake.

**Fix.** One rank is the reference if the first of two ranks reads what it left unread, has the same terms and arithmetic, and gives work away
(`standing/fewest.rs`). Whenever one rank is passed over as a part, the result says that it was not compared with one rank.

**Test.** `test_an_input_that_only_divides_the_work_leaves_one_rank_the_reference`.

**Cost.** Such a model is traced once more, on two ranks.

**What failed.** At first any change in the first rank's arguments counted as giving work away, so an ensemble whose lone member is not
perturbed failed against that member. A tester showed it. Both of two ranks must now do less at some line, and read all that the job does.
The next showed two components on the same lines, with an input each. Both ranks must now read what one rank left unread.
