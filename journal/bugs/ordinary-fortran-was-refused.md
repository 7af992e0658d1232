# Fortran that the manual lists was refused

**Found by** an independent comparison of 0.5.0 with gfortran.

- **Wetting and drying in place** had "too many tests" on 64 x 64 cells. The limit counted a cache
  that was never emptied. Behind it, each read searched one patch for every cell that had been
  written, so single cells now have an index. A search of over 1,000 turns added a test to its mask
  in each, and these are now joined into one after 128.
- **WHERE** did not guard its right side. Its mask now applies to the checks of single elements and
  to elemental functions, but not within a function that takes whole arrays.
- **`mpi_sendrecv`** sent twice if its peer changed by step, since its statement ran again for each
  case. Both sides are now worked out first, and a statement that has sent cannot run again. Cases
  are the numbers that a lookup can give, and not all between them. Tags may be traced. In a loop,
  `mpi_gatherv` sends to the root, which alone needs the counts.
- **The hook `each`** could not record with `peel` or a leftover turn. There it is now a time loop
  of one step.
- **A FORALL with a plain mask, and `common //`,** were syntax errors to the parser, and are now
  rewritten for it.
- **An assignment to a variable named `rank`, `type` or the like** was a syntax error. Every
  assignment's target is now marked for the parser, as in `case_names_of_statements`.
- **A loop that no turn could leave** was refused even if it never began. It now fails the job only
  if it does.

**Tests.** `a_sweep_from_cell_to_cell_takes_work_in_proportion_to_its_cells`, `case_long_search`,
`case_land`, `case_storage`, `case_loop_not_begun`, `peers_tags_and_gathers_may_differ_by_step` and
`test_turns_outside_the_jobs_loop_join_the_series`.
