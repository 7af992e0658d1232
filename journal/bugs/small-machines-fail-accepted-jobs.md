# An accepted job failed while only small machines were up

**Seen.** There were four ways.

- Blocks with a tight budget lost their one large machine for 10 s, and were told that the budget was too
  small.
- After such a loss, a small machine kept the first seat, and could not gather the result.
- `status --dir` on a login node failed the folder's jobs and calibrations.
- The first node of a new allocation failed the queued jobs that needed two.

**Who found it.** Independent tests of long jobs and of an operator's tools.

**Cause.** The lead guessed from the kind of refusal whether more memory would help, and from the list of
members whether more could come. A shared folder's list forgets machines.

**Fix.** A job remembers how much memory the cluster had when it was accepted, and its lead
[plans it for the whole cluster](../one-rule-for-memory.md) before any refusal. A job that has been short
twice gets the largest machines, the largest first. If those are too small, it rests until others come.

**Test.** `tests/test_small_machines.py`, and the seeded scene `unequal memories`.

**Cost.** A job whose large machines never return waits until it is cancelled. Each try counts as a
recovery, and it takes three to come to rest. The ledger has a new field.
