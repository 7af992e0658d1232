# A removal in a copy of a shared folder deleted the real results

**Seen.** A `--dir` folder was copied, and its node went on at its first address. `ebbtide remove ID --dir COPY` then deleted the real result.
Fetching a removed result from the copy deleted it there too. 282d52d does the same.

**Who found it.** A tester of operators' acts.

**Cause.** [The fix for copies](copy-removes-the-originals.md) left out shared folders, whose controller moves all the time. A node looked for its leader at the address
in its log too, which is that of the folder's first controller. The original answered there before the copy had elected itself.

**Fix.** A node in a shared folder asks only the controller that the folder names. Whoever takes the folder writes its own address there first.

**Test.** `test_a_copy_of_a_shared_folder_leaves_the_real_cluster_alone` in `tests/test_identity.py`.

**Cost.** None is known.

## A second node followed the copied address

**Seen.** The same tester started two nodes in a copy, and paused the first before it had written its address. The second joined the original, and saved 12 of its 16 results into the copy.
A command could follow that address too.

**Fix.** Nodes and commands follow a folder's address only if it is that of the last numbered file, and that file has the inode that it names, which a copy's has not (`may_misdirect`).
The first form gave up waiting after 10 s, which a longer pause would have passed. It also left out a folder that is named by `--cluster`, as a tester of the fix showed.

**Test.** `test_nobody_follows_the_address_in_a_copy_while_its_controller_starts`, which failed before.

**Cost.** A shared file system must give a file the same inode on every machine. A command with `--dir` waits a minute before it says that an earlier version's node holds the folder.

**What is left.** A snapshot that keeps inode numbers would pass for its original, which was not tried.

## A release's copy had no numbered file

**Seen.** With `--cluster`, a copy that 282d52d left passed for a folder that only holds a cluster's file. So did a copy of the folder of `up`.

**Fix.** The rule was turned round (`check_addresses`). A folder with a node's data is followed only if it shows that the addresses are its own: by a valid
numbered file, or under `up` by the lock of a running controller. It used to be followed unless it showed that they were not.

**Test.** `test_a_releases_copy_is_not_taken_for_its_original` and `test_a_copy_of_ups_folder_is_not_taken_for_its_original`.

**Cost.** Whoever keeps the nodes' file inside a node's folder must name the file. The refusal comes after the client's 10 s of patience, since a node may be starting there.
