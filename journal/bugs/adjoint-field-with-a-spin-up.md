# A spin-up was taken for another rank

**Found by** an independent test of solvers and products.

**How it showed.** A step that called `record_adjoint` served two loops. The refusal blamed another rank, in a job of one.

**Cause.** Any shape but the first that a name had was taken for another rank's.

**Fix.** All ranks have the same loops, so a shape that differs only in its rows is another call's. It gets the refusal that two loops of one length already got, which now says what to do about a spin-up. Joining the loops' rows was not built, since the field's size must be known at the first call.

**Test.** `test_a_spin_up_is_asked_for_an_adjoint_field_of_its_own`.

**Cost.** None.
