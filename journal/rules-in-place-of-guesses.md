# What the rules removed, and what they cost

Version 0.2.0 listed 72 known issues, of which 21 could give a wrong answer or lose a file. Most came from guesses at what a user meant. They were replaced by one principle: accept what is
proved or declared, refuse the rest, and name the word to add. Each area has a file of its own. This one adds them up.

The aim was a source that is 3,000 lines shorter. **It is about 1,200 shorter**: 4,636 lines were added and 5,822 deleted, from 01e2a2c to 13010bd8, which also has the first fixes of stopping nodes.

| Area | Added | Deleted | Why no more went |
|---|---|---|---|
| [Terms](own-or-shared.md) | 881 | 2,007 | The ledger stays for models that one rank can run, and the proof of whose data a term rests on is new. |
| [The comparison](a-stated-tolerance.md) | 739 | 1,018 | Verdicts became types, and old programs with a third run must still be read. |
| Imports, caches and gauges | 306 | 983 | The imitation of aliasing is frozen, not removed. |
| [Files](files-by-rule.md) | 664 | 583 | `eb.open` and the rule on axes are as long as the guesses were. |
| [Solvers](singular-matrices.md) | 864 | 390 | `fixed_point`, idle loops and basins are new work. |
| Lives and grants | 777 | 526 | One controller on an old disk must be mended with no operator, so mergers stay. |

The estimate had counted what each rule deletes, from a prototype that had none of the new words. It left out the code of the words themselves, their refusals, and the reading of what releases stored.

A reader who had written none of it then made 314 attempts with ordinary models and files: 207 were right, 105 were refused, and 2 gave a wrong number. One was a saved mean of flags, which is now refused. The other was
a table titled `Water level under surface`, which the manual's limit on lists of words covers. A third of the attempts thus needed a word, though they were chosen to meet the rules.
