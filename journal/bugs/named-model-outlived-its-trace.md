# A named model that something kept alive read an old table

**Seen.** A table was replaced, and the next run gave the old misfit. The model had a dataclass for its state, or an annotation, or had once failed in an interactive Python.

**Found by** an independent test of the clients.

**Cause.** [The earlier fix](named-model-kept-an-old-file.md) relied on the collector to close the dropped modules' files. Caches and tracebacks keep those modules.

**Fix.** When a trace ends with new NetCDF handles open, those that its modules or its failed frames lead to are closed.

**Wrong guess.** Closing every new handle would break a library that keeps one. Closing xarray's under `in_library` hung, since it takes that lock itself.

**Test.** `test_so_it_does_though_a_cache_or_an_error_keeps_it`.

**Cost.** Not measured. Files of `h5py`'s own are still left to the collector.
