# A Fortran program that stopped still gave a gradient, and a check kept silent

**Found by** an independent comparison of 0.5.0 with gfortran.

**How it showed.** With `peel=1`, an ERROR STOP in the time loop ended the trace quietly. The hook
`after` never ran, so the misfit lacked its terms. Separately, `check` said nothing of the Fortran
that it had not compared with gfortran.

**Cause.** Any STOP counted as a normal end once the time loop had been reached. Only a whole
program with a source left a note for the check.

**Fix.** A STOP within the time loop is refused, as is one with an error or a status other than 0.
The check names called routines, saved programs, derived types and the hook `end` as not compared.

**Tests.** `a_program_that_stops_early_or_with_an_error_gives_no_answer` and
`test_a_check_says_what_it_has_not_compared`.
