# JAX and PyTorch took a `DataArray` by position

**Seen.** Forcing from a file whose latitude falls was upside down.

**Found by** an independent test of inputs and results.

**Cause.** Every value was made a tensor before the linearization saw it.

**Fix.** Only tensors pass through the library. All else goes straight to `Linearization.at`, and so keeps double precision too.

**Test.** `test_every_call_reads_every_array_alike`.

**Cost.** One more copy of the held inputs for each such call, which was not timed.
