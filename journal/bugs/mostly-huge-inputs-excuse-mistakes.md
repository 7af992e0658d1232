# An input that is mostly huge excused any mistake

**How it showed.** With a relaxation time of 1e12 in all but a sponge, a swapped halo passed as undecided, with a gradient that was 92% off. The command printed
no warning, and nor did a calibration.

**Found by** a tester of gradients.

**Cause.** The allowance for rounding was a quartile of the input times the gradient's norm.

**Fix.** It is the norm of their product, cell by cell. The command and a calibration warn of an undecided result.

**Test.** `test_huge_cells_excuse_no_mistake`, and `test_the_command_warns_of_an_undecided_result`.

**Cost.** A compared job reads its differentiated inputs once more.

**What failed.** The greatest cell, and then the quartile, each let through the next tester's input.
