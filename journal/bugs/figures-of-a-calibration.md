# A calibration's figures were not those of its result

**Seen.** The page's least misfit was the last one, its gradients left out the final probes, and its
duration counted the pauses between runs. A running search stood at 0%. A guest who had cancelled a
duplicate saw the owner's series as cancelled.

**Who found it.** An independent test of the command, HTTP and the web page.

**Cause.** The page worked each figure out from whatever was at hand, and no search told the cluster
of its last gradients. A series' jobs were first given the viewer's own end.

**Fix.** The leader gives the figures, and a search reports its count when it ends. Thinning keeps
the least misfit. The least misfit of the series' jobs looked right at first, but with several
events each job has only a part of the sum, so HTTP was wrong too. Both now go by the iterates.

**Test.** `test_a_calibrations_figures_are_its_results` and
`test_a_guests_cancelled_duplicate_is_not_the_end_of_a_series`.

**Cost.** A search logs one more command, and the page makes one more request. Speed was not
measured.
