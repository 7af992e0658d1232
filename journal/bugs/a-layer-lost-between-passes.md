# A layer reached assembly wrongly

**What was wrong.** A stage could mix passes in Rust with passes in assembly. A layer that one in Rust had picked did not reach the assembly rightly, so some models' values were wrong with AVX2. This was in no release.

**The mending.** The commit "Hand assembly the layer that a pass in Rust has picked". The test `so_do_crowded_stages_in_assembly` holds such stages against the interpreter.
