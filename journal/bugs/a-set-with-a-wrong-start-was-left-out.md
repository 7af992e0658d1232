# A set with a wrong `start` was left out in silence

**Found by.** A review of the known issues, and then an independent test.

**Seen.** Casts and floats were added with starts a year apart, and the misfit had only the casts.

**Cause.** Empty windows are allowed beside others, and nothing kept a set's start.

**Fix.** Each set keeps its start as an input, since an `.npz` has no attributes. The starts of the sets that a model reads are compared when a job is made. Comparing them as a set is added was turned down, since a cycle replaces its sets one at a time. A saved program that is run on an `.npz` without Python does not compare them.

**Test.** `test_a_run_has_one_start`.
