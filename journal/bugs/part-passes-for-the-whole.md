# A part of a model passed for the whole

**How it showed.** A whole field that a partition file cuts, a server that reads the inputs and deals them out, and two components on one grid all failed the
comparison.

**Found by** a tester who ported fresh models.

**Cause.** Fewer ranks were taken for the whole model if they read all that the job reads.

**Fix.** They are a part if they lack one of the job's roles, or if a line deals out an array by a table that does not change with the rank count
(`trace/roles.rs`).

**Test.** The partitions and roles in `test_right_models.py`.

**Cost.** A model with a partition file is not compared, as it was not if it read only its own cells.

**What failed.** At first a lone rank that does its workers' arithmetic lacked the master's role, so a master's mistake would have been compared with two ranks.
A role now includes the terms that it adds.
A tester then got a wrong gradient called compared, from workers with their own copy of the master's lines. A server's arrays may now not grow
when it is alone, and a model that seems to have two components says that it was not compared with one rank.
