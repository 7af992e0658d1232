# A seeded order of a block's jobs

## The problem

A block's jobs are ordered only by the waits that `order.rs` works out. Threads take the oldest ready job first, which is nearly the
program's own order, so a missing wait shows only if a thread is held up at the wrong moment. [One such
race](bugs/flat-results-raced-their-buffers.md) passed a whole run of the gate. When it was put back, two of six copies of its test failed.

## The design

With `Tuning::shuffle`, a block cuts its work as it would for all its threads, but starts none. The caller runs the jobs whenever it
would wait, so the queue is as deep as it can be. The seed chooses one of three rules:

| Rule | What it brings out |
|---|---|
| The newest ready job goes first | Every job runs as early as its waits allow. |
| Each job has one random priority | Some jobs are put off while any other can run, as on a thread that has lost its core. |
| Each choice is drawn anew | Lanes overtake one another many times. |

A lane then takes one turn, three, or all that its waits allow. It is ready as soon as it can take one, where it would otherwise wait for a
worthwhile number, since a wait that is one row short shows only at that distance.

Several blocks each need a stack, so the test gives each a thread, and lets only one run at a time. The seed also chooses whose turn it is and
which messages have arrived. Blocks that all wait fail the test at once, and need no time limit.

A model checker such as `loom` would try every order, but of a few operations. A batch has hundreds of jobs. It was not tried.

## What it catches

Each mistake was planted alone, on a machine with two to three times as many running threads as cores. That is the best case for the
test with real threads, which ran once for each.

| Mistake | Seeded order | Real threads |
|---|---|---|
| Flat results are made in their buffers | Fails at seed 8, in six runs of six | Fails |
| A wait is one row short, for each of the three hazards | All fail | All fail |
| A writer waits for no reader, or for no writer | Both fail | Both fail |
| A reader's reach is left out, for either hazard | Both fail | Both fail |
| Another division's jobs are not waited for | Fails | Fails |
| A patch does not wait for the one that it is predicted from | Fails | Fails |
| A patch that is sent, or a move, is not noted as a reader | Both fail | Both fail |
| The log is written before its patches have come | Fails | Not run: another test has the log |
| A write to the log does not wait for the last | **Passes** | Not run |

The last wait only keeps two threads out of one file, and no order on one thread can show that. Nor can it show a missing fence. So the test with
real threads stays. The waits of shelves and parcels are not reached by this test, since the runtime supplies their files.
