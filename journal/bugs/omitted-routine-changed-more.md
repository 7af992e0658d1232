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

## Operators and bound assignments

**How it showed.** An omitted routine held `n = b + 1`, whose defined `+` set a module's variable to 2. The
job used the old value, 1. So it did after an assignment that was bound to a type. Without `omit`,
`print *, b + 1` lost the same side effect, since only a name counted as a call.

**Fix.** The text does not give the operands' types, so each operator and assignment of an omitted routine
is taken for all the procedures that it may stand for, those of any type included. Elsewhere, an operator
counts as a call if the source defines it and an operand may be no number.

**Test.** `defined_operators_have_their_side_effects_or_spoil_them_if_omitted`.

**Cost.** If a defined `+` has a side effect, an omitted routine that only adds numbers unsets that too. If
it calls a bound procedure, such a routine is refused.
