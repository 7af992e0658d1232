# `save` replaced the restart that its job had started from

**Found by.** A review of the known issues, and then an independent test.

**Seen.** A run was given the bare `.values` of an earlier result, or was a saved program whose model had opened it. Its result then replaced that only copy.

**Cause.** A file was known as read only by an object that came from it, and a saved program kept no files.

**Fix.** `files/restarts.py` hashes the earlier result's arrays and their records, and refuses if one is among the job's inputs or a fit's start. An `.npz` is hashed in each way that a map can lie, and a series by its last number too, since an independent test lost both to a first version. It passes over what the earlier job was itself given, what the new result holds too, and the same model's gradients, which matched by chance in an existing test. A program also notes the ids of the results that its model has read. Only the tracing thread's files count for that: a first version opened those of all threads, and so synced one that another was writing. Paths were turned down for that, since they would make a job's id depend on its folder, and would not follow a moved file. Replacing only the same job's result was turned down too, since it refuses every second try with other values.

**What is left.** An array that the script has computed with, and a file that only a compiled library opens. The command without Python heeds the note but hashes nothing, since its inputs are then in another file.

**Tests.** `test_a_restart_is_known_by_its_values` and the two after it.

**Cost.** Saving over a result whose inputs differ reads that result once or twice.
