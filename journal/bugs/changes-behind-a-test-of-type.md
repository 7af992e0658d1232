# A change behind a test of `type` was missed

**Seen.** `if type(result) is dict: result["t"] = 2 * result["t"]`, on the result of a loop or a `when`, did not reach the dict's other name, and was not refused. The misfit was 3 for 6. Version 0.3.0 does the same.

**Found by** an attempt to trace [models that ask for a type](solvers-results-could-not-be-changed.md) faster.

**Cause.** The careful trace hands out subclasses. The test then failed with no error, so that trace never made the change, and passed.

**Fix.** If the first trace has seen a change, the careful one must see one too, and give the same program. If it does not, and a third, plain trace repeats the first, the model is refused.
In the tests that have loops, branches or solvers, all 224 careful traces of models with no `type` and no random numbers gave the first one's bytes.

**Wrong guess.** A model that asks for `type` was thought to fail in the careful trace, and so to be watched.

**Test.** `test_a_change_behind_a_test_of_type_is_not_missed`, `test_a_model_that_changes_a_solution_may_draw_numbers`.

**Cost.** A model that changes a copy in place and goes by its `type` needs `isinstance`, even if no other name is read. One that draws random numbers is traced once more.

**What is left.** Behind such a test, a change that is taken back before anything looks leaves no sign in either trace. Only watching every instruction of every model would show it.
The model then has the program of one that copies the result itself, which `test_a_change_that_is_taken_back_behind_a_test_of_type_is_made_to_a_copy` shows. So the manual states it as a limit.

**Wrong guess.** A model that draws other numbers in each trace was thought to be beyond comparing. Its programs are, but two plain traces that see a change, and a careful one that sees none, still show the test of `type`.
That is now refused, with no further trace (`test_nor_is_one_in_a_model_that_draws_numbers`). It passes only if the model also makes a change that the careful trace does see.

**An independent review of the readers** found that the fix refused a model that changes a dataclass by the names in its `__slots__`, since the careful trace's subclass showed an empty one.
That is mended by showing the class's own, and the test is `test_a_solution_may_be_changed_by_its_slots`.

It also found a refusal that stays. If a model draws one of two values, the first and third traces can agree by chance while the careful one differs, which is just what a test of `type` looks like.
That refused 5 of 40 seeds. `test_and_may_toss_a_coin` is expected to fail.
