# A removal in a copy of a shared folder deleted the real results

**Seen.** A `--dir` folder was copied, and its node went on at its first address. `ebbtide remove ID --dir COPY` then deleted the real result.
Fetching a removed result from the copy deleted it there too. 282d52d does the same.

**Who found it.** A tester of operators' acts.

**Cause.** [The fix for copies](copy-removes-the-originals.md) left out shared folders, whose controller moves all the time. A node looked for its leader at the address
in its log too, which is that of the folder's first controller. The original answered there before the copy had elected itself.

**Fix.** A node in a shared folder asks only the controller that the folder names. Whoever takes the folder writes its own address there first.

**Test.** `test_a_copy_of_a_shared_folder_leaves_the_real_cluster_alone` in `tests/test_identity.py`.

**Cost.** None is known.

**What is left.** If several nodes start in a copy at once, the others can read the original's address before their controller has replaced it, and join the original until then.
