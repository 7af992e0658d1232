# Two crashes by chance blamed a sound machine

**Seen.** The job went on with two machines of three, when both of the test's kills fell on one. No
release had this.

**Found by.** The test `test_losing_a_worker`, in a full run.

**Cause.** The fix for machines whose workers always die left a machine at its second crash.

**Fix.** It is left at the third.

**Test.** That test, which is unchanged.

**Cost.** One more attempt on a machine that is really sick.
