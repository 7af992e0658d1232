# Proving edges, and arrays along one axis

## The problem

A regional model in the manner of ROMS was not proved, and so also ran on one rank, at eight times the cost. Its tiles at an edge set a row from their stretch of some boundary data. Three things stood in the way.

- The proof knew fields, and arrays that every rank has whole. A stretch of a line, or a row of a field, was neither.
- On one rank a cut to the tile takes everything, and is not even traced. So no formula that names the cut can be the same on one rank and on many.
- A tile away from the edge does not set it, so its formulas differ from one rank's, and rightly.

## The options

| Option | Against it |
|---|---|
| A layout and a rule for each spelling, as `Stripes` was | It knew constants and reads alone. `data[n][tile]` lost the proof where `data[n, tile]` kept it, and so did two ranks where eight kept it. It is deleted. |
| Hash each operation in the whole grid's indices | A rank must guess which slices are cuts. `x[0:8]` is one on the first tile and none on the others, and a tile of one row has shapes that mean two things. |
| Follow every value against one rank's trace, and drop the formulas | Gauges, meshes and subtotals are no boxes, and loops would have to be paired. |
| **Keep the formulas, and follow only what has none against one rank's trace** | Two mechanisms, which meet where a piece becomes a field. |

## How it works

A *piece* says which cells of one of the serial run's arrays a rank's array holds: for each axis, an offset and the range in which the two are equal. `proof/stretches.rs` carries that through an operation, given the
rank's instruction and a serial one. `pieces.rs` tries every serial instruction of that kind on the same first argument, and keeps all that fit. Each is true by itself, so a coincidence can cost a proof but cannot make a
false one. A piece that covers the tile of a serial field takes that field's formula, and the older rules go on from there.

**Updates that miss a tile.** `serial.rs` follows the serial run again without them, once for each set that some tile misses. Formulas then hold on that tile only, and two of them may become one. That is dangerous for
whatever comes from other ranks: the exchanges of a field before and after its edge is set look alike from an inner tile. So each call's result carries the call's number. At the end a rank's effects get their full formulas back.

**Terms.** A piece may be added to the misfit. Each cell has a random weight, and the ranks' weights must add up to the whole's, so an overlap cannot make up for a gap.

**Blame.** A value whose formula the serial run does not have now loses its form at once. `unproved_at` therefore names the line that differs, where it used to name the misfit's.

**The lift** (`lift/boxes.rs`) writes an edge as a field that is right only in the box where it is set, and the update as a `select`. What the edge takes from the interior is a shift. Its boundary data is a `spread`,
whose transpose is a `sample`. Sampling the edge and computing on a dense line would do less arithmetic, but every edge would end a sweep and wait for all blocks, 170 times in each of that model's steps.

## The tests

`model/tests/model/blocks/edges.rs` draws models from every rule, on grids with and without land, and on 2 to 40 ranks. All of 200 were proved on every count that was not too thin for them, and lifted with the same
answer. Each place at which a model could go wrong is then made to, in turn: a wrong stretch, an edge on too many or too few tiles, calls swapped on inner tiles. What is still proved must have one rank's answer.

## Wrong guesses

- *One rank has the whole grid.* With a mask it has a box round the water, and all indices count from that box. The random models found that at their second seed.
- *What has a tile's shape may be summed as a field.* Boundary data of 6 layers had the shape of a tile of 6 rows, and its next reshape became a subtotal.
- *A loop's first state with a tile's shape is a field.* That was why observations lost their proof on some rank counts. Such a state is now tried again as a whole array.

## What is left

- A piece cannot be a loop's state, a branch's result, a record or a check. A radiation condition that keeps only its own row from step to step is compared.
- Halos that a model exchanges itself are not proved. A message would have to carry its pieces to the rank that receives it, and pieces of several neighbours be joined.
- `allreduce` of a rank's own row sums rounds by the division, and stays unproved on plain ranks. Blocks make it exact, and `proof/lines.rs` knows it for them. Sums over a split communicator are not known.
- A zonal mean that is broadcast to the tile and added as a term is not proved where tiles lie side by side. Giving its even axis the tile's stretch did not suffice.
