# Holding a job for a test

## The problem

A fault test must catch its job in a sweep, by looks that each start a process. The only brake was [a limit of 0.75 ms a step](the-gate.md#tests-that-race-their-jobs),
which left the usual job about two seconds after its first checkpoint. The limit also slowed the rest of the job, after the last fault.

## The design

A job with `--delays` reads the file that `EBBTIDE_HOLD` names, whenever its worker looks at its progress. That gives the forward and the reversed steps at which
its ranks wait. So no message or stored format changes, and a hold outlasts epochs, nodes and power cuts.

A held job must still take checkpoints, and cannot do so standing still. The lead asks for a boundary that no rank has passed, and a save is complete only some
steps later, once its sums and queued sweeps have come.

| Option | Verdict |
|---|---|
| Stand still, and finish the save there | It needs a second way to save, which only tests would take. Not built. |
| Go on until the worker's own save is complete | Its neighbours may need more of its steps for theirs, and would wait for ever. Not built. |
| Crawl | A save takes many steps, and the rest after it is ten times as long. The race is only slower. Not built. |
| **Each checkpoint allows 256 steps past its boundary** | All workers know that boundary, so they stop at one step. |

Each new epoch gets those steps too, so that it has run before the next fault meets it. On one host, the rests between a held job's checkpoints double. So an epoch
that waits for four minutes goes about 2,000 steps further, and the usual wait adds 256 or 512. Across hosts the lead sets the pace alone, and a held job still gains 256
steps for each checkpoint.

**A hold is a backstop.** A fault that meets a job at rest finds no messages on their way, which would be a weaker test. So the tests name steps beyond their usual
first checkpoint, and the limit of speed stays in a sweep that has a hold. It ends with the hold.

## What is left

A job with no hold has the limit as before. `test_blocks_at_full_speed_outlive_a_machine` can have none, since delays would change what it tests.
