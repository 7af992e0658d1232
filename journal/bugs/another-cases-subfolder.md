# A model ran with another case's `lib`

**Seen.** Two cases each put their own `lib` on `sys.path`, and the second ran with the first's
constants. An edit there was missed, and so was one to a module that `import_module` had loaded.

**Found by.** A tester of the clients.

**Cause.** Only modules directly beside the model, and only those in `import` statements, counted.

**Fix.** The subfolders that a model's file adds are part of its folder. If one hides a namesake that
is already imported, the file is run again without that. Code that imports by name may import any
neighbour, so all are checked for edits.

**Test.** `test_a_model_gets_the_modules_of_its_own_subfolder`.

**Cost.** Such a file may be run twice the first time.
