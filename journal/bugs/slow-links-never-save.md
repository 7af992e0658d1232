# A large result is not saved over a steady slow link

It was in 0.3.0 and 0.4.0.

**Found by** an independent check of the promises, with real nodes on narrowed links, on a busy machine.

**How it showed.** The job stays at `Saving`, with a note that a node does not answer, and after about five minutes it
computes its end again elsewhere. No loss or wrong answer is on record.

| Link | Nodes | Result | What happened |
|---|---|---|---|
| 1,000 Mbit/s | 4 | 600 MiB | It was saved in 23 s. |
| 100 Mbit/s | 4 | 600 MiB | It was not saved after 450 s, in 3 of 3 runs, and one node had sent 3.6 to 4.4 GiB. Version 0.3.0 got through at 447 s in its one run. |
| 100 Mbit/s | 4 | 150 MiB | It was saved in 218 s, and one node had sent 2.4 GiB. |
| 10 Mbit/s, on every machine | 5 | 20 MiB | It was not saved after 721 s. |
| 10 Mbit/s, on the job's machine | 5 | 20 MiB | It was saved at 383 s, once the job had moved to another machine. |

**Cause.** This comes from reading the code, and from a model of the link. `gather_across` in the store asks one more
node for each second without an answer, and leaves those stand-ins and the third copies in flight when it returns, with no
bound. They share the link until a needed copy takes longer than `SHELF_PATIENCE`. The save then fails, and `Store::save`
starts again at the first chunk.

**Fix.** A write is [judged by its progress](../slow-links.md). Before that, these changes were tried on the test's model of a link, with five nodes, and then undone. The times
are those of one call of `save`, on the model's clock.

| Change | 200 MiB at 100 Mbit/s | 60 MiB at 20 Mbit/s | 20 MiB at 10 Mbit/s | 20 MiB at 5 Mbit/s |
|---|---|---|---|---|
| None | 66 s | 100 s | Fails | Fails |
| At most eight copies are left in flight, and others are dropped | 61 s | 98 s | Fails | Fails |
| The wait for each further stand-in doubles, as for reads | 66 s | 100 s | Fails | Fails |
| No stand-in is asked while all nodes answer a hail | 41 s | 58 s | 54 s | Fails |

The last helps, but it cures only some speeds, and a node that answers hails with a hung disk would hold a write up for the
whole of its patience. The model has no TCP, and was not run with 600 MiB.

**Cost.** Four empty frames a second, for each request that is slow to arrive.

**Wrong guesses.** A bound on the copies that are left in flight seemed enough. But at 10 Mbit/s the first eight chunks,
with their stand-ins, already take longer than the patience.

**Test.** `a_result_is_saved_over_a_steady_slow_link` runs the real store over a model of a shared link, on a paused clock.
