# A change to a copy, or to its original, was lost

**Seen.** `when(c, lambda: x, lambda: y).u = 5` changed neither `x` nor `y`. Wind that was switched
on after a spin-up, in an object that also held a plain `dt`, never reached the next loop, and its
gradient was 0. A NumPy table that a loop had handed on missed a later `table *= 2`. A branch that
set a field in place failed if the other branch returned the state as it was.

**Found by.** Testers of the core. Random models then found five more routes: through a function
with a rule, through a loop's result, and through copies of copies.

**Cause.** These calls must return other arrays than they were given, so they copy containers. Only
a changed copy whose original a loop's closure could reach was noticed.

**Fix.** The copies are noted. If one, or its original, has changed by the end of the trace, the
model is traced again with copies of a subclass that sees reads and writes. A write hides the
original's value, and a read looks whether the original has changed. Only a real use is refused. That
second trace is only a check. A loop that starts from a copy which surely
stands for one original takes over that one's changes. Each branch starts from the containers as they
were, and one that both return is filled in place.

**What failed.** The first version used the subclass in the real trace. A tester of the fix showed
that `type(s) is S` was then silently false, that a sort by swaps took exponential time to trace, and
that added keys were still lost. On paper: refusing any change to a copy, which refuses a step that
accepts or rejects a trial state; and watching the arrays in place of the containers, which misses
plain numbers and cannot tell whether a value was taken out before the change.

A change that is taken back [has its own entry](change-that-is-taken-back.md).

`stop_gradient` is left as it was. A step that reads the original of a stopped copy may mean the
start or the present state, and two testers wrote the same program with the two meanings. So no
answer is right for both, and it stays refused.

**Test.** `test_state_aliases.py` compares random models with plain Python. Of 1,000, 282d52d got 190
wrong and the commit before this fix 68. After it, none of 8,000 was wrong. Those left out a `when` whose
branches [order their keys differently](order-that-the-job-decides.md). `test_state_forms.py` has
the named cases.

**Cost.** A model that changes such a copy is traced twice. Of 1,000 random ones, which change objects far
more wildly than a real model, 468 are refused,
against 249 and 381. Some that were right by the luck of their conditions are among them.
