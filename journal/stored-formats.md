# Stored formats: reading old data by name

## The problem

In 0.1.0 one byte versioned calls, results, job ids and the Raft log. With it raised, results were
unreadable, every log was put aside as damaged, and a revoked token worked again. The types behind it
change often, so the cure had to make a change cheap, and a forgotten one loud.

## Options

Only the third was built, so the others have no measurements.

1. **Frozen copies of the old types, with conversions.** The cluster's format has 68 structs and enums,
   some of them openraft's. Each change would copy all the types above the one that changed.
2. **A self-describing encoding from now on, and a frozen reader for version 21.** It needs the same
   copies once. Programs have half a million values and are encoded for every job, so they would have
   needed another way. And with defaults, a renamed field loses its value with no error.
3. **Keep postcard, and record each version's layout as data**, as Avro does. One reader presents old
   bytes to today's types by name. The newest version is read as before, so nothing got slower or larger.

The record is made by tracing the types' own `Deserialize`, so it cannot drift from them. The same test
writes samples of every older version, with every variant, and has today's types read them. A field that
the types no longer know is an error unless it is listed as retired.

`serde-reflection` traces types too. From what we knew of it, it keys them by their short names, of
which we have clashes, and needs each nested enum to be named by hand. It was not tried.

## What a schema does not cover

- **The log is applied again by the new code.** A job's id was hashed from the build's numerics version
  as the command was applied. Raising that version would have given a replayed submission another id, and
  dropped every result since the last snapshot. The job now carries its version. With that undone, 8 of
  8 seeds of the `upgrade` scene lose a job.
- **Checkpoints.** Their versions were raised by hand, and a rank's fingerprint does not cover `sin`.
  They now carry a hash of the engine's sources. The cost is that even a new comment restarts unfinished
  jobs on an upgrade, which is allowed. The lead looks at the manifests first, or each of 32 checkpoints would
  have cost an epoch to discard.
- **Going back.** 0.1.0 takes a newer log for damage, and cannot be changed. It does refuse a folder
  whose `enrolment` names another cluster, so an upgrade rewrites that file with a name that only later
  releases know for their own.

## Fixtures

The released build wrote them: three controllers that were killed with a snapshot, an archive, two
revocations, and jobs in every state; an embedded store; two programs; and a logbook. Each node has a
host address of its own on loopback, so that the simulation can load the same disks.

## What a program's versions added

From version 11 a program has classes, and is deflated. From version 12 it may hold a run on fewer
ranks to compare with, and from version 14 others to fall back on. Version 15 has a tolerance in
place of a third run, and `ir/src/reference/released.rs` converts older ones. From version 17 it may
hold a whole-grid program.
