# A saved program skipped its model's checks

**Found by** an independent test of how data is read.

**How it showed.** The coastal program took a falling latitude and a level of -999, and a mesh's program took another `start_index`.

**Cause.** These were looked at while tracing, but not noted.

**Fix.** They and a series's first date are questions that each job asks again. Levels are also
checked in the run. The command with an `.npz` has no Python, and [got these checks
later](npz-skipped-a-models-checks.md).

**Test.** `test_the_coastal_program_makes_its_models_checks` and `test_a_mesh_keeps_its_numbering` in python/tests/test_saved_programs.py.

**Cost.** Earlier releases refuse programs with these questions. Speed was not measured.
