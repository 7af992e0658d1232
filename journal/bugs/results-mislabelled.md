# Results were mislabelled

**Seen.** An output was upside down if a staggered map of its shape was among the inputs.
`value_and_gradient` gave a gradient its input's units.

**Cause.** Where maps had different axes, the output took nothing from any. The objective labelled
gradients as it did fields.

**Fix.** The output takes the layout and the axes that the maps share. If their layouts differ,
those that the model read decide, or it is refused. Both kinds of gradient are labelled by one
function.

**Test.** `test_an_output_beside_staggered_maps_has_the_layout_of_the_file`,
`test_the_objective_gives_a_gradient_its_own_units`.

**Cost.** None.

**Found by.** The review of 282d52d that listed the known bugs.
