# `save` replaced a file that the model had read

**Seen.** A model opened an earlier result for its starting state. The command refused to write over that file, but `save` replaced it.

**Cause.** The command knows its output before the trace, and has the kernel watch it. `save` learns the name afterwards, and asked only where the inputs came from.

**Fix.** A job's files now include those that are opened while its model is imported and traced, those of the objects that the model holds, and those of arrays that go with the inputs, such as a prior. A `TracedModel` hands its files on to later jobs.

| Way to see an opening | Verdict |
|---|---|
| An audit hook in Python | It is called for every `id()`, and cannot be removed. Five traces of the coastal model on 16 ranks took a median of 0.23 s with it, and 0.19 s without, on a busy machine. |
| The same hook in Rust, which passes on only the openings | Kept. netCDF4 opens files in C, so the function that turns its paths into text is wrapped too. |
| Tracing again under inotify, in `save` | Not built. It sees every library, but repeats the model's side effects, and a closure may name another file by then. |
| Sparing whatever the process has read | Not built. It refuses a second run after a look at the first. |

**What is left.** A file that only another program or compiled library opens. Bare arrays and saved programs had [a later fix](save-replaced-the-restart-that-was-read.md).

**Test.** `python/tests/test_files_of_models.py`.

**Cost.** A user's model is walked once more, without reading its large arrays, and netCDF4 is imported. A named model whose ranks each open an `.npz`, NetCDF or Zarr file of their own is no longer traced in forks.
