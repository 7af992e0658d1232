# A model ran with another folder's modules

**Seen.** In one Python, `autumn/model.py:f` ran with the `params.py` of `spring/model.py:f`, and got
a gradient of 2 for 30. An edited neighbour was not read again either.

**Found by.** A tester of the clients.

**Cause.** The model's file was run afresh, but its folder stayed on `sys.path`, and its neighbours
in `sys.modules`.

**Fix.** `model_files.py` puts a folder's modules aside while another folder's model runs, and forgets
them when one of their files has changed. Models from files are traced one at a time.

**What failed.** The first version forgot them at each change of folder. A tester showed that this
dropped a value that the user had set, and that threads, packages with no `__init__.py` and shared
modules still mixed them up.

**Test.** `test_a_model_gets_its_own_neighbours_as_they_are_now`.

**Cost.** The neighbours' files are read once for each trace.
