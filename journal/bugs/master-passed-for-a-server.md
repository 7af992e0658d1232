# A master that read the whole input passed for a server

**Seen.** Rank 0 read all of an input, dealt it out and did its own share, and the last worker dropped
a cell. The wrong gradient was labelled as compared with a run on 2 ranks. No release had this.

**Found by.** The checker of the last fixes.

**Cause.** One rank was no reference if its arrays had not grown, and only its largest array was
looked at. That is the whole input on any count.

**Fix.** The arrays of each line are compared.

**Test.** `test_workers_with_their_own_copy_of_the_lines_are_no_other_role`.

**Cost.** None that was measured.

**Still open.** The next checker gave the master items of one size, so that no array grows. Such a
result now says that it was not compared with one rank, as does a true server's, but the mistake is
not found. The checker also showed that a server whose arrays do grow is now refused.
