# A term that no rank added gave a misfit of zero

**Found by** an independent test of rank counts.

**How it showed.** A model looked for its gauge by a global index in its own piece. On four ranks it
saved a misfit and a gradient of zero, with "nothing to compare".

**Cause.** The model was not traced on one rank if the job had no term, and a trace with no term was
passed over.

**Fix.** It is always traced on one rank, and the terms and outputs of both traces count.

**Test.** `test_a_term_that_only_one_of_the_runs_adds_is_found`.

**Cost.** A model with no misfit is traced once more.
