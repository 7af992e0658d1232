# Spacings in an array, or among the inputs, were mirrored

**Seen.** After `eb.axes_rise()`, a slope of 1 came out as -1 if the model divided by `np.diff(ds.lat)`, `[dy, dx]` or an input `dy` of a dataset whose latitude falls.

**Found by** a review of the readers.

**Cause.** Only lone numbers and integers from outside the model were doubted, and no input was.

**Fix.** With the dataset at hand, every plain array from outside is refused, unless it is all zeros or all ones. So is an input off the map that is one negative number, or integers that could be rows. With a path, numbers are refused if they are the axis's own falling steps, in its unit, radians, metres or kilometres, or their inverses. A traced program's inputs are checked too.

**Wrong guess.** Refusing every negative number in a flipped file would also refuse a southern Coriolis parameter. A row number beside a path shows nothing, so `test_a_row_number_beside_a_path_turns_with_its_axis` is expected to fail.

**Test.** `test_nor_the_steps_of_a_falling_axis_even_beside_a_path`, `test_nor_a_spacing_among_the_inputs`, `test_other_inputs_are_doubted_only_in_a_dataset_at_hand`.

**Cost.** A harmless array or count needs a flipped dataset sorted, and so does a number that equals the falling step by chance.
