# A fetched result replaced its inputs

**Seen.** `ebbtide result ID --out case.npz` and `eb.Job(id).result().save` overwrote the job's own
inputs. A Zarr store with the inputs in a group was deleted whole.

**Found by.** A tester of the clients and connectors.

**Cause.** The guard used only the names of inputs that the caller had given, the command's own
writer skipped it, and it looked only at a file's root.

**Fix.** A result's own list of inputs is used. The command checks an archive in the way. No result
has groups, so a file with groups is never replaced.

**What failed.** Opening a store to look at it set off the command's guard against replacing a
model's own files, so that no store could be written twice. Such a look is now exempt.

**Test.** `python/tests/test_saving.py` and `tests/test_outputs.py`.

**Cost.** A file with groups must be deleted by hand.
