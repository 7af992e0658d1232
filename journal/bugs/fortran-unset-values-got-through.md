# An unset, omitted or masked Fortran value reached a result

**Found by** an independent comparison of 0.5.0 with gfortran.

**How it showed.**

- An unset tendency that was stored through a list of cells was taken for 1. The opposite was
  refused: one that the first step sets behind a flag.
- An omitted routine left old values if it read a namelist whose members it could not see, wrote
  COMMON through EQUIVALENCE, or moved a pointer.
- `if (h(i) > deepest) deepest = h(i)` gave NaN if land was NaN, as did MAXVAL.

**Causes.** The bound on what is unset tells a loop's first step from the rest, and a scatter let
the rest overwrite the first. That bound was also used as the exact answer in later steps. What an
omitted routine may change went by the names in that routine, and covered only values. The IF had
become a plain maximum.

**Fix.** Each phase is scattered by itself. If only the job can tell where a loop's state is unset,
the loop carries that too, and it is pruned unless a check needs it. A namelist's members are found
where it is declared. A pointer or an allocatable that may get other storage is forgotten, as are
the files that the routine may open or write. Sharing COMMON by EQUIVALENCE is refused. The extremes
pass over NaN.

**Tests.** `what_is_unset_is_followed_exactly_from_step_to_step`,
`an_omitted_routine_may_move_pointers_and_allocatables`,
`an_omitted_routine_spoils_what_it_could_change_indirectly` and `case_land`.

**Cost.** Some unset values now fail the job, where they were refused while tracing. An omitted
routine that assigns an array to a whole allocatable may allocate it anew, so a hook must set it
before the program uses it again. A traced MAXVAL takes two reductions.
