# A model ran with another folder's modules

**Seen.** In one Python, `autumn/model.py:f` ran with the `params.py` of `spring/model.py:f`, and got
a gradient of 2 for 30. An edited neighbour was not read again either.

**Found by.** A tester of the clients.

**Cause.** The model's file was run afresh, but its folder stayed on `sys.path`, and its neighbours
in `sys.modules`.

**Fix.** `model_files.py` forgets the last model's neighbours when the folder changes, and a model's
own when one of their files has changed.

**What failed.** Forgetting them at every run would drop a value that the user has set in one.

**Test.** `test_a_model_gets_its_own_neighbours_as_they_are_now`.

**Cost.** The neighbours' files are read once for each trace.
