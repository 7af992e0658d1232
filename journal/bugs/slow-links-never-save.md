# A large result is not saved over a steady slow link

This is open, and is in 0.3.0 too.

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

**Fix.** There is none.

**Cost.** With no fix, none has been paid.

**Wrong guesses.** None is on record.

**Test.** `a_result_is_saved_over_a_steady_slow_link` runs the real store over a model of a shared link, on a paused clock.
