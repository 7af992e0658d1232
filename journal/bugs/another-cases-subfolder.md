# A model ran with another case's `lib`

**Seen.** Two cases each put their own `lib` on `sys.path`, and the second ran with the first's
constants. An edit there was missed, and so was one to a module that `import_module` had loaded.

**Found by.** A tester of the clients.

**Cause.** Only modules directly beside the model, and only those in `import` statements, counted.

**Fix.** The folders that a model adds, and the modules from them, make way when another model's file
is run. If that finds the same file, it gets the same module. Code that imports by name may import any
neighbour, so all are checked for edits.

**What failed.** The first version put a model's subfolders first on the path, and ran its file again.
A tester of the fix showed that an appended `vendor` then hid the right module, and that `../lib` was
still mixed up. The second took a folder that a neighbour had added off the path for good, and missed an
edit to the model's own `sys.path`. The third added a neighbour's folder again too early, and not at its import.
A neighbour that holds another model's version is now refused.

**Test.** `test_added_paths.py`, and `test_a_model_gets_the_modules_of_its_own_subfolder`.

**Cost.** A folder that one model has added is off `sys.path` after another has run.
