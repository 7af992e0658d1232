# Terms with no serial run: own, shared, or refused

## The problem

The misfit must count a prior once and each rank's cells once. With a trace on one rank, [the ledger](shared-terms.md) reads the counts off that
trace, and the comparison checks them. Ensembles, partition files and coupled models have no such trace. For them, 01e2a2c guessed: a factor of 0.5 was a
weight, but one of 1/6 on six ranks was a share; a team of another size taught what its like did; a rank with arithmetic of its own was a server.

Each guess erred both ways. Six rows of the known issues gave a wrong answer, and seven refused a right model. The most ordinary was
a running cost with `10 * p**2` in it and a partition file, whose misfit was 11% high, since 10 might have been a count of cells.

No rule can infer the count. `comm.size` is a plain integer, so `prior`, `prior / comm.size` and `len(own) * log(sigma)` trace alike, and only the first counts once.

## Options

| Option | Result |
|---|---|
| More guesses | Each fix had added rows. `members.rs`, `joined.rs`, `copies.rs`, `mail.rs` and `formulas.rs` had 1,202 lines at 01e2a2c. |
| What has one recipe on all ranks counts once | A prototype broke 50 tests, not counting ensembles and roles. |
| Every term needs a word | Sound, but `(t - observed[mine])**2` in any ensemble would need one. Not built. |
| Accept what is proved or declared, and refuse the rest | Chosen. It errs only by refusing, and the refusal names both words. |

## The rules

1. **One rank is the serial run** unless it raises or leaves something out. A server that reads everything fails its comparison, and the message
   says to assert its rank count. One sign of a part was replaced: one rank may skip an input that every rank reads whole, such as an ordering of the cells.
2. **With none, the misfit is the plain sum.** `ownership.rs` follows each value from the reads and constants that no other rank's terms use.
   `declared.rs` accepts own terms, a doubt on one rank alone, and a collective's untouched total, which it leaves to the first rank.
3. **Ranks that write a whole output** on one occasion must have one recipe for it.

`shared=team` is a collective call that emits the term on the team's first rank only. So it needs no edit, and the proof and the comparison still cover it.

## Wrong guesses on the way

- **"Any value that only this rank makes from shared ones is its own."** Then `0.5 * prior` on a rank with no cells was its own, and so was a prior padded
  to the length of an uneven share. Now only a cut or a function that is not linear makes such a value.
- **"Anything times own data is own."** `concatenate([own, prior]) * weights` passed if the weights were a plain array cut for the rank. A stack
  that holds a shared piece now stays in doubt until it meets traced data of the rank's own.
- **"What one rank alone adds needs no look."** That lost the old refusal of `reduce(own + prior)`. A total that is a summand now stands for what was summed.
- **"Then what was summed must be proved own."** That refused a plain `scatterv`, square and `gatherv`. The model has asked for that sum, so messages are trusted there.
- **"An untouched total always counts once."** `team.sum(x / team.size)` on all ranks was a share at 01e2a2c, and would silently have halved with
  `compare=False`. It is refused if the plain factor is one over the number of ranks. That also refuses `comm.sum(0.5 * r**2)` on two, which one word settles.
- **"A serial run settles a team's total."** It does through the comparison, but not with that turned off. A team's total with a weight that one rank lacks needs a word there too.

## What it gains and costs

The tests of roles, teams and ensembles at 01e2a2c have 324 cases. Run unchanged, with their expected failures turned off, 84 pass, 163 are now refused,
and 76 are refused in other words. None gets another number. The last is a mistake within a team of one size, which no run can show, since the serial
run that would define it cannot be made. The manual has it as a limit. With its word, each of 22 forms of a team's total has the right gradient in each of 8 layouts.

The source is about 1,100 lines shorter. Tracing a plate on 256 ranks took a median of 0.17 s of processor time against 0.24 s before, and 0.13 s against 0.22 s with no serial run (five runs each, on a loaded machine).

- `own=True` also takes a term out of the comparison. So a wrong halo under `t**2`, in a model that needs two ranks, is no longer found by a run on two. Under `(t - observed[mine])**2` it still is.
- "Own" means that no other rank makes the same value. Reads that overlap are different values, so they count as written.
- A total that is divided by the rank count in an input, or within another number, before it is summed, counts once. That is the number which the model has passed.
- Ranks that record under different conditions are not refused, since that is how a drifter's owner writes its position. If they meet in a step, the lowest wins.

## The cases, as of 0.3.0

With a serial run:

| Every rank adds | How it counts |
|---|---|
| Its own cells, a function of each and of shared values, or a weighted sum of those | Each cell counts once. |
| `prior` or a function of a collective's result, by itself or as in `(own.sum() + prior) / sigma` | The shared value counts once. |
| `k * len(my_cells)`, `prior / comm.size` | On every rank, since the weights add up to that of one rank. |
| The total of one of several teams, weighted by a number such as `team.size` | It needs a word. |

With none:

| The term | Needs |
|---|---|
| Each summand rests on data that no other rank holds, as in `(t - observed[mine]) ** 2` | Nothing |
| One rank alone adds it, or one in each team adds that team's total | Nothing |
| The untouched result of a collective on such summands, which all its ranks add once | Nothing, and it counts once. If the summands are divided by the number of those ranks, it needs a word. |
| A prior, or a function of a total | `shared=team` |
| A share such as `prior / comm.size`, or what your own messages went into, such as `t ** 2` after halos by hand | `own=True` |
| Own terms and a prior in one sum, stack or state | A call for each |
