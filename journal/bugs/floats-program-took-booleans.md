# A program that was traced with floats added booleans as numbers

**Seen.** `a + b` of two true inputs was 2, where the model gives 1. Integers for `lin.at` or an objective's `data` passed where a job's inputs are refused. So did integers for an input that was read with `np.asarray`.

**Found by** an independent test of saved programs, and the last by reading the code.

**Cause.** Only a model's own looks at a type were noted, and only whole sets of inputs were held against those notes.

**Fix.** A program notes each input of floats that it computes with, and refuses booleans there. New values go through the same check, along with those of any earlier `at`. `np.asarray` with no `dtype` is a look at the type. A true quotient now proves floats, so `np.full_like(h / 2, 0.25)` takes integers. `//` and `round` say where their quotients have their type from.

**Not chosen.** Refusing only where booleans make a difference. They do in `+`, `@`, `diff`, `einsum`, `pad` and every `*_like`, after any move, message or loop, and `ones_like(a) + (g > 0)` leaves no trace of `a` in the program.

**What failed.** The first fix noted every read, and so refused the coastal program a mask of booleans. A read that is only compared, converted or chosen by is now no computation.

**Test.** `test_a_program_for_floats_refuses_booleans`, `test_new_values_are_held_to_the_types_of_the_trace`, `test_an_input_that_is_read_as_plain_numpy_keeps_its_type`.

**Cost.** Harmless booleans, such as weights that were traced as floats and multiply a residual, need `.astype(float)`. Programs of earlier releases lack the note.
