# A state lost its order, caches, classes and helpers

**Seen.** Each of these gave a wrong misfit with no message.

- A dict kept its first order of keys, so `values()` differed from Python's.
- A helper or a bound method that pointed back at the state read the first state in every step, and
  a counter in a method of the state's class stood still.
- A `cached_property` of an object that was changed in place was worked out anew in each step.
- A `Counter` became a plain dict, whose `update` replaces where it should add.
- An `IntEnum` became a traced number, so `is` was always false.
- Two classes from one factory passed for one.
- A change that `until` made to the state was dropped.

**Found by.** Testers of the core.

**Cause.** A state was taken apart into its leaves, and put together again as the simplest nest that
could hold them.

**Fix.** Containers are copied with their classes. The state's classes and other attributes count
among what a body can reach. An enum that a body hands on stays plain. Caches that were filled before the loop
are kept, and one that a turn would leave stale is refused. A body that reorders a dict is traced in
both orders, and the first turn gets a branch of its own if they differ.

A plain number that one branch gives where the other gives an array is still spread over that
shape, as in `np.where`. Ordinary models rest on that, and the manual now says so.

**What failed.** Refusing a body that reorders its dict would have refused any model that also goes
through `items()`. A tester of the first version showed that it refused an enum that changes, and
`sum(d.values())` after a `when` with two orders. Both run again.

An order that only the job knows [has its own entry](order-that-the-job-decides.md).

**Test.** `python/tests/test_state_forms.py`.

**Cost.** A body that reorders a dict is traced three times or more.
