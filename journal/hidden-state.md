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

## The rules, as of 0.3.0

A body or a branch that builds a new state and returns it needs nothing from this section. For any
other, Ebbtide gives what plain Python would, or refuses it with your line. A refusal stands even if
`except Exception` catches it. Only a function that names `eb.TraceError` may go on after one.

**Outside the state.** Ebbtide compares all that a function can reach, before and after it calls it.

- A body may not advance a counter, a date, an iterator, a file or a random generator, nor change a
  list, an attribute, a global or a plain array. It may fill a cache or scratch space, if a second
  call then gives the same trace. So `print` in a body can appear twice.
- A branch of `when` may change only a `functools` cache, or a traced field of an object that both
  branches return. The body of a `while_loop` may change only its state. A loop's test and a reverse
  rule may change nothing.
- An object that cannot be looked into, such as a `csv.reader`, must be out of the function's reach.
- The clock, a file opened by name, an unseeded generator, and the globals of C libraries, the
  standard library and frameworks such as NumPy are caught only if they change the second trace.

**In the state.** Loops, `when`, `stop_gradient` and functions with a rule may give a copy where
Python would have one object.

- A body may change its state in place. If it returns the same object, every other name for it
  follows.
- Once a copy or its original is changed in place, the other's old value may not be used. So to
  change a solution and still use its first guess, start the `while_loop` from `dict(now)` or
  `dataclasses.replace(now)`. A loop that changes a copy from `stop_gradient` may not read the
  original.
- What is copied may have no `cached_property`. Write `property`, or keep the value in a field.
- A state keeps its classes and its `None`s. Only a dataclass's fields are carried, so its other
  attributes must stay the same. Numbers become traced, as does an `IntEnum` that changes, so test
  them with `==` and not `is`.
- If branches or a `while_loop` give a dict's keys in different orders, the order may change no more
  than the model's rounding.
