# A model's file gets fresh imports

## The problem

Python has one table of modules and one path, and a notebook runs many models in it. Release 0.2.0 (01e2a2c) kept each model's
modules alive between runs, so that values set in them would last. It then had to imitate what a new Python would have done: it put
modules aside by folder, replayed a helper's lines on `sys.path`, and read imports from source text. That took 797 lines and a finder
that stayed on `sys.meta_path`. It still gave a namesake from another folder if a helper wrote `from sys import path`, and
refused six kinds of right model. [Each fix had brought new cases](bugs/module-of-an-earlier-model.md).

## Options

| Option | Outcome |
|---|---|
| Imitate more | A helper may change the path by any code, and running that code again may undo what the user has set. |
| Trace in a new process | Not built. The inputs would have to travel, and values that the caller has set would be dropped in silence. |
| Import afresh, and ignore the caller's modules | `import params; params.drag = 5` followed the manual, and would silently get the file's number. |
| Import afresh, and refuse if the caller has any of the same files | Sound, but it refuses the usual notebook, which imports a helper to make inputs or plots. The advice would be to pass the function, with which Python runs an edited helper's old code in silence. |
| The same, but compare the two modules' contents | Not built. A cache that the notebook has filled would refuse it, and the comparison would have to see everything. |
| The same, but trace with both and compare the programs | Chosen. If the bytes are equal, it is no matter which was meant. |

So an edit to a helper that only the model imports now takes effect with no reload. If the notebook has imported it too, the model
is refused until it is reloaded, and only if the edit changes the program. All layouts of the old tests give the right module.

## What it costs

The user's modules run again for each trace, so one that loads a large file pays each time. A second trace is made only if the caller has one of the same files.
These are medians of 15 traces of a small model with one helper, in ms, from two runs on 32 cores with a load of 95.

| Helper | Ranks | 0.2.0 | Now |
|---|---|---|---|
| Only the model's | 1 | 33, 53 | 9, 10 |
| Only the model's | 64 | 111, 108 | 78, 82 |
| The caller's too | 1 | 50, 62 | 10, 24 |
| The caller's too | 64 | 135, 129 | 156, 103 |

Threads now take turns to trace functions too, since a function that imports as it runs must not see another thread's table.

## Wrong guesses, and what is left

The first version took any namesake from another file to be another case's. But a caller may put a module under another name
by hand, or name the model as `package.module:f` after a change of the path. Those are compared too.

Libraries are not imported again, since many cannot be. They are told by their place: the environment, a `site-packages` on the caller's path, or an installer's record.

The old finder also made `importlib.reload` pass over cached bytecode. Without it, a reload is Python's own, and misses an edit that keeps a
file's size and second. A model that is given by name is then refused, and a function used to run its old code in silence.
Now a function is refused while any of the user's modules has cached bytecode that Python would trust, but that its source does not compile to.
Comparing the function's own code with its file was not built: it would miss an edited constant, and refuse a function that the user has not reloaded on purpose.
