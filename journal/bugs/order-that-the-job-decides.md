# A dict had the order of a branch that did not run

**Seen.** If the branches of a `when` gave a dict's keys in different orders, `values()` and `items()`
had the first branch's. So had a dict that a `while_loop` reorders, when it took no turn. With
`exchange_every`, a step that went through a dict and reordered it was refused, though no number
depended on the order.

**Found by.** A tester of the fixes to Python's state.

**Cause.** A trace gives a dict one order. Two traces of a step were compared line by line, so the
same work in another order counted as different.

**Fix.** `gist` in the model's crate is a fingerprint of a trace. It ignores the order of independent
work, of exchanges and sums over ranks, and of the terms of a sum, a product or an extreme, stacked or not, and
after any work that treats a stack's layers alike, as `std` does. It keeps
the order of other messages, and of writes to one output. A model with an open order is traced again
for each such place, and once for all together, and is refused unless the gists agree. A step that
reorders its dict is compared by gists too.

**What failed.** Refusing `values()` refused sums, and missed `items()` and copies. On paper: taking
every second branch at once, which misses a `zip` of two such dicts and a `when` inside a first
branch; and tracing the rest of the model in both branches, since a time loop cannot be in one.

**Limits.** With three or more open places, not every combination is traced. A sum in another order
may round otherwise than in plain Python.

**Test.** `test_key_orders.py`. The random models of `test_state_aliases.py` have such branches again.

**Cost.** One more trace for each open place. Other models pay nothing.

**Tried, and undone.** `when` gave a subclass of `dict`, whose `values()` chose each place's array by the condition. The first value was then right, and
`test_a_dict_has_the_order_of_the_branch_that_ran` passed. But a key is a plain string, so `items()`, iteration and copies stayed refused. Two right models were newly refused:
`zip(d, d.values())`, and a step that returns such a dict. And one that asks `type(d) is dict` got 8 for 16. So the refusal stays.
