# `--dir` harmed files that were not Ebbtide's

**How it showed.** `ebbtide status --dir project` deleted `project/store/2024-10`, whose name parses as a group of chunks. Typed for
`--cluster`, it replaced the controllers in a nodes' file by its own address.

**Cause.** Any folder was taken for a node's.

**Fix.** `Folder::for_node` refuses a folder that has something under a name that a node uses, unless a log, a sealed `enrolment` or a
sealed `store/format` shows that a node has been there. `enrolment` is now written before the keys, so nodes that start together pass.

**Test.** `tests/test_folders.py`.

**Cost.** None measured. Refusing every folder that is not empty was the simpler rule, but `--dir .` is ordinary.

**Found by.** The review of 282d52d that listed the known bugs.
