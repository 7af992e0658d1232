# A model got the module that an earlier one had found

**Seen.** Two cases shared `src/params.py`, and one had a `params.py` of its own. It got the shared one if the other had
run first. A neighbour kept one model's library for the next, if a third folder's model ran between them.

**Found by.** A tester of the clients, whose fuzzer ran four models in one Python and held each against itself alone.

**Cause.** Python does not look for a module that it has. What a module held was noted only after its folder had been put aside.
On a model's second run, its own module that shadowed a neighbour was taken for the caller's. A neighbour's folder was not added
again if the neighbour was imported by a module that had not been run yet.

**Fix.** What each module holds is noted after every run. A module that a model uses, and that Python has never looked for on
its behalf, must be the one that its path leads to. Otherwise the model is refused until that module is reloaded.
Of the fuzzer's first 150 layouts, 12 were silently wrong. Now none of its first 700 is, and 53 of those are refused.

**What failed.** On paper: running such a module afresh, which drops values that the user has set in it.
A tester showed that the first version refused a model that adds a folder after its imports, so a model's first lines go by the path that
it began with. It also read every library on `PYTHONPATH` for each trace, so those that an installer has listed there are not the user's.

**What is left.** A neighbour is not run again for a second model, so its additions to the path are replayed, unless they are there already.
Some neighbours add a folder only if it is absent, and others put it first regardless. Their first runs are the same, so a replay is wrong for
one kind if the second model has put that folder on the path, behind another that has a module of the same name.

**Test.** Those from `test_a_neighbour_holds_another_models_version_after_a_third_has_run` on, in `test_added_paths.py`.

**Cost.** The user's modules are read twice more for each trace of a model's file.

## What a second tester found

**Seen.** An edit to a user's `wave.py` ran the old code, and two cases with one each shared it. A library on `PYTHONPATH` passed for a model's own
neighbour. A model got an earlier one's module through an import in a function. A model was refused on its second run, and for an edit to
what it imports only as a script. The first two were in part made by the fixes above, as were the refusals.

**Fix.** Python's own modules are told by their place, and not by their name. Libraries make way for namesakes. An import in a function is not one of a
model's first, and one under `__main__` does not count. A model's own folders are left out of the path that it began with.

**Test.** `test_a_module_may_have_the_name_of_one_of_pythons` and those after it, in `python/tests/test_added_paths.py`. The fixes' cost was not timed.

**Left.** Three refusals, for which no fix was tried, since each fix risks running old code. Any module of a package may be reached as an attribute. A
function that is patched in place says nothing of the rest of its file. Two files with the same text may read different data beside them.

**A slip in that fix.** Compiling a helper's tree failed on a formula of a thousand terms, as a third tester showed. Its text is compiled then.
`test_a_helper_may_have_a_very_long_formula` shows it.
