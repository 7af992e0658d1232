# A spacing or a row number from a flipped dataset was taken unchecked

**Seen.** A model called `eb.axes_rise()`, and used `np.diff(ds.lat)[0]`. A northward slope of 1 came out as -1.

**Found by** a review of the known limits.

**Cause.** Only the arrays that a model holds were checked.

**Fix.** If the inputs are in memory, their owner can have made any number from them. So a number from outside the model is refused too, and the message names `sortby`. A built-in model, and one that is imported afresh by its name, have none from their caller.

**Wrong guess.** Refusing every flipped dataset in memory is simpler, but also refuses a model that takes nothing from outside.

**Test.** `test_nor_a_number_that_may_be_from_a_dataset_at_hand`. A number among the inputs, or
beside a file that is given by its path, was left to [a later
fix](spacings-in-arrays-and-inputs.md).

**Cost.** A harmless constant from outside the model needs the dataset sorted as well.
