# A node that was cut off took a shared folder again and again

**Seen.** With local locks, an idle node lost its network but not the file system. The controller
was deposed every few seconds, and the job was interrupted each time.

**Who found it.** An independent test of operators' tools.

**Cause.** A node took the controller for gone if it could not connect to it.

**Fix.** The controller keeps touching its tenure's file. A node that cannot reach its machine
watches that file for 3 s, and takes over only if its date stays the same. A refused call still
counts as death at once.

**Test.** `test_a_node_that_is_cut_off_leaves_a_shared_folder_to_its_controller`.

**Cost.** Taking over from a machine that is switched off takes 3 s longer.
