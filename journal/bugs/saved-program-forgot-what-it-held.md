# A saved program took inputs that its model refused

**Seen.** A model with `eb.axes_rise()` held an array in the order of a dataset whose latitude falls, and was refused. Its program, traced on plain arrays, ran on that dataset, and gave a misfit of 68 for 22.

**Cause.** The check looked at the model's Python objects, which a program does not have. A reading of the other checks found two more that only a model got: of a `DataArray` that is taken by position, and of a section that is not square.

**Fix.** The check of held arrays now goes by a summary, which the program keeps, and one function makes it for both. A `DataArray` leaves a note of how it lies. A section with its layers last needs a program that was traced with one.

**Not chosen.** Refusing every flipped input to a program that holds anything would be shorter, but refuses a model with `G = 9.81` on an ordinary file.

**Test.** `test_a_saved_program_judges_what_it_holds_as_its_model_does`, and the four after it.

**Cost.** The summary is a part of the job's id, so it has only shapes, directions and what could be a spacing or a row. It names a file that the script holds unsorted. A loaded program is judged as a function is, since nothing says who made its numbers. Programs of earlier releases have no summary.
