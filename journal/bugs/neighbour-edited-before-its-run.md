# A model ran with what its neighbour used to hold

**Seen.** `import params`, an edit to `params.py`, and a first run of the model beside it gave the old
answer. A sweep that rewrote `params.py` between commands got the previous value's gradient.

**Found by.** A tester of the files, and a tester of the clients.

**Cause.** A file was noted only after a model's run. Python trusts cached bytecode if a file's size
and whole second are unchanged.

**Fix.** `edits.py` notes the user's files as they are imported. What a model's file imports, and what
is reloaded, is compiled from its source. Any other neighbour is held against its cached bytecode.

**What failed.** On paper: comparing a file's time with that of its import, which refuses a file that
was only touched, and any file on a server whose clock is ahead.

**Limits.** If a module is imported and edited before Ebbtide is imported, and Python writes no
bytecode, nothing records what it held.

**Test.** The two tests of edits and bytecode in `test_one_python.py`.

**Cost.** Ebbtide puts a finder on `sys.meta_path`, which reads each of the user's modules once more.
