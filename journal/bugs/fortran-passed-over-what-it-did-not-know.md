# Fortran's formats, specifiers, arguments and macros were passed over

**Found by** an independent comparison of 0.5.0 with gfortran, and by reading the code for more of
the kind.

**How it showed.**

- `es24.16e3` read every second number as 0, since `e3` was taken for a field. A `/` or a BACKSPACE
  did not count the end of the file as a record.
- `open(action='read')` succeeded on a missing file, as did any OPEN within a loop. A deleted file
  was still there, and opening a unit again lost its place.
- `real(kind=8, a=x)` was 8.
- A renamed `MPI_IN_PLACE` summed zeros.
- `defines={"DRAG": True}` left `#if DRAG` off, and any macro sent plain files through `cpp`, which
  took a comment's backslash for a continuation.
- With `real=8`, `kind(1.0)` was 4, a default real was refused for a `real(8)` argument, and the
  build of `check` sent half of each `MPI_REAL` message.

**Cause.** Each took the parts that it knew, and dropped the rest.

**Fix.** A field must reach a separator. OPEN has a list of the specifiers and words that leave a
file readable. An intrinsic's arguments go by their keywords. MPI's constants are known by their
storage. A macro is a number, a string or a truth, and only a file that has directives or uses one
is preprocessed.

Under promotion, variables keep their declared kinds but stand for each other, and `kind` gives 8.
Making every kind 8 would have been shorter, but a generic name with a procedure for each precision
would then have taken the first.

**Tests.** `random_reads_give_the_values_of_gfortran`, `files_are_opened_and_left_as_gfortran_does`,
`promoted_reals_have_one_kind_but_generic_names_tell_them_apart`,
`peers_tags_and_gathers_may_differ_by_step` and
`test_macros_that_are_truths_switch_and_plain_files_meet_no_preprocessor`.
