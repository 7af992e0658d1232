# An omitted Fortran routine could change more than was unset

**Found by** an independent comparison with gfortran, before `eb.Fortran` was released.

**How it showed.** With `check` in `omit`, `call check(nf90_get_var(file, id, depth))` left `depth` as it
was, and the job gave an answer where it should have been refused.

**Cause.** What a routine may change is judged from its text, and that overlooked six ways: calls among
its arguments, a procedure that is passed as an argument, the saved variables of what it calls, the
pointers within a derived type that is INTENT(IN) or is copied, the defaults that INTENT(OUT) sets, and a
defined assignment.

**Fix.** All six are followed.

**Test.** `an_omitted_routine_spoils_what_it_could_change_indirectly`.

**Cost.** A derived type with pointers is now unset by a routine that may write through them, even if it is
INTENT(IN).

**What is left.** The side effects of a defined operator, or of an assignment that is bound to a type,
are still not followed.
