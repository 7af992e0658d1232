# Other forms of a target still emptied an opened file

**Found by** an independent reading of the latest fixes to the readers, before they were released.

**How it showed.** Unread arrays lost their file if they were saved over it through a `StorePath` or
an `FsspecStore`, or with paths in a dict's keys.

**Cause.** The guard knew only lists, tuples, arrays and one kind of store.

**Fix.** It takes any collection of paths, and follows stores that wrap one another.

**Test.** `test_so_may_a_new_dataset_of_them`.

**Cost.** None.
