# A model ran with what its neighbour used to hold

**Seen.** `import params`, an edit to `params.py`, and a first run of the model beside it gave the old
answer. A sweep that rewrote `params.py` between commands got the previous value's gradient.

**Found by.** A tester of the files, and a tester of the clients.

**Cause.** A file was noted only after a model's run. Python trusts cached bytecode if a file's size
and whole second are unchanged.

**Fix.** `edits.py` notes the user's files as they are imported. What a model's file imports, and what
is reloaded, is compiled from its source. Any other neighbour is held against its cached bytecode.
That holds for all the user's modules that a model imports, from any folder, and for a model that is named `package.module:f`.
A module that was imported before Ebbtide, with no bytecode, is refused if its file has changed since this Python started,
unless it only names plain values and still holds them.

**What failed.** On paper: comparing a file's time with that of its import, which refuses a file that
was only touched, and any file on a server whose clock is ahead. The time now counts only where there is nothing else.
Checking every module for a model that calls `import_module` refused it for an edit to any script, so only those near it
and those that it mentions count.

**Limits.** With no bytecode, "import, edit" leaves the same file and the same module as "edit, import, set a value". The first
must be refused, so the second is too. So is "edit, import" if the module computes anything, since only running it again could
show what it should hold. A module that took a value from one that is reloaded keeps it until it is reloaded too.

**Test.** The tests of edits and bytecode in `test_one_python.py`, and `test_an_edit_to_a_helper_is_noticed_wherever_it_is`.

**Cost.** Ebbtide puts a finder on `sys.meta_path`, which reads each of the user's modules once more.
