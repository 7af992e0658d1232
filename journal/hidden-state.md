# State behind the trace

## The problem

A body is traced once. The first guard knew a list of mutable kinds and passed all others, so a
`datetime` that a step advanced, a `map` iterator and a traced array that a branch rebound each gave
a wrong misfit with no message. It also checked only the first rank to go through a body's lines.

## Options

| Option | Why not, or why |
|---|---|
| Add the missing kinds to the list | The next kind would pass as these did. |
| Call the body many more times | A date that turns its month after 4,000 steps passes any fixed count. |
| Pickle the closure before and after | It fails on local functions, and cannot name what changed or tell a cache from state. |
| Ask each unknown object as `pickle` would, and refuse one that cannot answer | Chosen. It covers objects written in C, with no list of them. |

A body may still fill a cache. If the second call changes nothing and traces alike, every later call
would too. That argument needs a first turn, so a `while_loop`'s body counts as a branch.

Every rank is now checked. A large array that ranks share is read by the first rank only, and once
more at the end; if it differs, the model is traced again with every rank reading it.

Wrong guesses: reading the globals of every installed package made a model that could reach JAX take
minutes to trace, so a package of over 40 modules is left unread unless it is the model's. Also, pandas and xarray fill caches as they are read, and put them in their pickles, so
looking up a value in a branch was refused. They got readers of their own. The quick comparison
never succeeded on the coastal model at first, because slices and the fields of named tuples make new
objects when asked; that took a 512-rank trace from about 1.5 s to 2.8 s.

Checking every rank costs about 0.3 s of processor time on 512 ranks of the coastal model. Keeping
each call's line number, and giving operators no Python frame, won only a part of that back. On a
loaded machine, twelve traces took 1.58 to 2.08 s, against 1.24 to 1.76 s before. Checking only the
first rank would be as quick as before, but misses a change that only a later rank makes.

## Requests

`test` and `waitany` changed a native request in place, so the second call of a body met a request
that the first had used. Native requests are now values, and each call gets its own copies. A branch
that completes a request from outside it gives that request as a further result of the `when`.

## What a program looked at

Units, axes, types and names are questions put to the inputs. Each is kept with its answer among the
program's notes, so the format stays at 7. A hash of all the metadata would have been simpler, but
would refuse a file for an attribute that the model never read.

## NumPy's values

Every ufunc in the table meets every pair of 33 special floats, and of small integers and booleans.
Every other case meets arrays sprinkled with zeros, ties, NaN, infinities, and large and tiny numbers.
Beyond the eight known faults this found `interp` beside infinite values and at whole numbers,
`convolve` spreading a NaN through its padding, `einsum` taking a partial sum of booleans as a boolean,
`nan_to_num` replacing its own replacements, and `2 ** -n` rounding to an integer.
