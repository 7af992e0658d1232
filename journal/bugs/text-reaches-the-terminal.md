# One user's text acted on another's terminal

**How it showed.** A check's message with escape codes and a line break cleared the operator's screen and forged a row of `status`. An edited
program named an output `../../outside`, and that name went into the `.npz` of whoever fetched the result.

**Cause.** Text was printed as it came. The rules for names lived in the tracer, which an edited program never meets.

**Fix.** `printable` spells out control characters wherever the library makes an error's or a summary's text, and in all that the command
prints. Cells of tables are also put on one line. The rule for names moved to the verifier, and a worker applies it to every program.

**Test.** `tests/test_strangers_files.py`.

**Cost.** A tab in a check's message now shows as `\u0009`.

**A wrong guess.** JSON seemed safe, but it leaves U+009B alone, which some terminals obey. The escapes are therefore JSON's own.

**Found by.** The review of 282d52d that listed the known bugs.
