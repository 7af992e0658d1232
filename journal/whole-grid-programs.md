# Whole-grid programs

## The problem

A block runs a model on one set of arrays for the whole grid. Users write their models for a rank, with tiles, halos and
messages, and nothing makes the ranks of a model alike. So something must turn the ranks' programs into one program on the
whole grid, and must refuse where that would change the answer.

## The options

Only the third was built, so the others have no timings.

1. **Ask users for a whole-grid model.** Existing models would gain nothing, and each would have two versions to keep alike.
2. **Run the trace of one rank as it is.** It has no messages between tiles, but its arrays are of two shapes, a tile and a
   padded tile, and its exchanges are pads. Its sums and checks cover a box round the water, so a block could skip no land.
3. **Write that trace again, by the proof's forms.** The proof already knows which values are fields, how much of each halo
   is fresh, and which values are the same in every cell. It traces one rank anyway, so the lift costs no further trace,
   unless the model has no misfit.
4. **Join the ranks' own programs.** Their tiles, strips and grouped steps all differ, and the result would depend on the rank count.

## Why it is right

Take each field on an endless plane: a read is the input with its fill outside the grid, an exchange keeps the near cells and
zeroes the rest, and a shift loses nothing. By induction over the proof's rules, a rank's field equals that one on its tile and
on the fresh part of its halo. Every result comes from near cells, and the proof lets no cell depend on more than a halo between
two exchanges. So all values and cotangents that matter lie within one halo of the near cells.

The tests check that directly. They put NaN in every field beyond those cells, after every instruction, let all that leaves the
fields read zeros there, and require the same outputs and gradients.

A job of one rank is lifted by the same rules. A forgotten exchange does no harm there, but the argument above needs it, so it is an obstacle.

## What the proof had to add

It covered terms, and said which outputs it did not cover. A block runs none of the ranks' own instructions, so all else that
they do must be accounted for too.

- **Checks** are compared as sets of formulas, without their messages. The coastal model's messages name the tile, and only its
  rank 0 checks the tide. A check of a whole array may be made by any ranks, but that of a field needs every tile.
- **Calls** had only to agree among the ranks, with or without a formula. They must now have one, and be those of one rank.
- **Messages** must lie within an exchange or a collection of gauges, or be a sum.
- **Records** of a field with inland cells must be those of `grid.record`. The proof accepts any tile, though which inland
  cells the tiles hold depends on their number.

To name a line, each value remembers where it, or what it is made from, first lost its form. The first value with no form would
not do: after a forgotten exchange the whole state has none, from the top of the step.

## What it costs

The main job, on 512 ranks, was traced three times each way in turn, on a heavily loaded machine.

| | Plain | With the lift |
|---|---|---|
| Processor time | 6.6, 6.6, 7.2 s | 7.4, 8.2, 6.3 s |
| The saved program | 3.57 MB | 3.83 MB |

The ranks' forms are followed twice, once for the lift and once for the job's note, and the ranks' own programs are still saved.

## Wrong guesses

- *An array that is flat along y and x is one number.* The first lift kept only a flat constant's first number, and so turned the
  coastal model's profiles into their top values: a misfit of 17 for 86. No test had a constant profile, and the coastal model
  had been lifted but not yet run. One test now has profiles in constants, in the state and in a solve.
- *A rank with no gauges does what the others do.* Reshaping its `[2, 0]` samples to `[0]` looked like work along layers, so a
  sum of samples got another formula there, and a right model was not proved. A reshape must now keep the number of layers.

## What is left

- A misfit of a field is rounded once for each term, where plain ranks add its cells to the misfit exactly.
- Kinks are not counted where a `where` discards them, and that is followed through a trim but not through a shift. The lift turns
  `grid.at` into a shift, so a block may count kinks on land that plain ranks do not.
- A loop's state that starts as plain zeros and then holds samples has no form. `Readings.no_sums` vouches for its own.

## The lift, as of 0.3.0

| Operation | Meaning | Transpose |
|---|---|---|
| `total` | Takes its argument as equal runs, one for each element of the result, and sums each exactly. | A broadcast |
| `sample` | Picks the row-major `cells` from each layer of a field. A second argument may list them instead, as it may for `spread`. | `spread` |
| `spread` | Adds elements to those cells of a field of zeros, in order. | `sample` |

| On one rank | On the frame |
|---|---|
| A tile, padded or not | A field |
| A shift, a trim or a pad | A `window` from field to field, or nothing |
| An exchange | A `select` of the near cells, with zero elsewhere |
| A read | A `read` of the whole grid, a `window` to the frame, and a `select` for its fill |
| A sum over cells, a subtotal, or a misfit of a field | A `total` of the cells that count |
| A check of a field | A check that the `total` of its failures is 0. They count in the near cells, and in their halos if it was padded. |
| `grid.max` or `grid.min`, perhaps times or over positive constants, compared by `<`, `<=`, `>` or `>=` | A `total` of the cells beyond that limit, so `eb.check(grid.max(abs(u)) * dt / dx < 1, ...)` is no obstacle |
| A record | A `window` to the grid, and then the `select` that makes land NaN |
| Gauges, or `Grid::sample` | A `sample`. Collecting them is nothing. |

A field is right only within one halo of the near cells, and a block holds garbage beyond that. So
all that leaves the fields is zero there, or is discarded. Fields and exact sums have the bits of
plain ranks. A misfit of a field, a subtotal and the gradient are added up in another order, and
agree to rounding.
