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

## Helpers that add to the path

**Seen.** A helper is not run again for a second model, so what it had added was replayed, unless it was there already. That was wrong for a helper that puts a folder first
regardless, and for one that had found its folder there the first time. A helper that lay in an added folder had nothing replayed at all, as a new fuzzer showed.

**Fix.** The helper's top-level lines that change `sys.path` are run again by themselves, in order with its imports, on a copy of its names. That needs them to change nothing else, and to account for all that it
has added. Otherwise the old replay is used. Of 300 layouts with the helper beside the models, 43 were silently wrong, and now none is. Of 130 with shared helpers too, 46 were, and then one was: a refused model passed on its second try, which did not run those lines. It does now.
Longer runs showed that a model could leave the caller's own folders in another order, by moving one or by adding it again. That order is now restored.
A folder that it had added again was also taken out twice after its second turn. Of 400 layouts, 124 were wrong before these fixes, and none is now. 90 were refused, and 31 are.

**What failed.** Telling from a helper's text whether it looks at the path, and then forcing its recorded folders, left 14 of the 43 wrong and broke another.

**Test.** `test_a_neighbour_puts_first_a_folder_that_is_on_the_path_already`, and the four after it.

**Cost.** The expressions in those lines are evaluated a few more times for each model. That was not timed.

**What is left.** A helper that changes the path through a function or another name gets the old replay, since running more of it could undo what the user has set.
