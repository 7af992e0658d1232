# A model ran with another folder's modules

**Seen.** In one Python, `autumn/model.py:f` ran with the `params.py` of `spring/model.py:f`, and got
a gradient of 2 for 30. An edited neighbour was not read again either.

**Found by.** A tester of the clients.

**Cause.** The model's file was run afresh, but its folder stayed on `sys.path`, and its neighbours
in `sys.modules`.

**Fix.** `model_files.py` puts a folder's modules aside while another folder's model runs, and refuses a
model whose neighbour has been edited and not reloaded. Models from files are traced one at a time.

**What failed.** The first version forgot them at each change of folder. A tester showed that this
dropped a value that the user had set, and that threads, packages with no `__init__.py` and shared
modules still mixed them up. The second imported edited ones afresh, and another tester lost settings
to that too. Nothing tells a user's setting from the file's, so the user must reload.

**Test.** `test_a_model_gets_its_own_neighbours`.

**Cost.** The neighbours' files are read once for each trace.
