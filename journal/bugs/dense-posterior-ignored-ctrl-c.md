# The dense posterior ignored Ctrl-C

**Found by** reading the code, after the same fault in `posterior.std`.

**How it showed.** With all the modes of some hundreds of cells, Ctrl-C did nothing once the products were done.

**Cause.** Jacobi's rotations and the elimination take the cube of the size, and never looked for a signal.

**Fix.** They look every few million operations.

**Test.** `test_a_signal_stops_the_eigenvalues_of_a_dense_posterior`.

**Cost.** Not measured.
