# Tracing Fortran

## The problem

Having to port a model is the largest bar to using Ebbtide. A prototype in Python had shown that an
interpreter can trace unchanged Fortran. It was slow, it let unset values through comparisons as NaN,
it missed overflow, and a masked RETURN in 49 turns made its masks explode. The product must be right
or refuse, with the line.

## What was kept from the prototype

The source is interpreted, not analysed. A loop runs all its turns at once as a *lane*, a log of its
accesses then shows whether the order was kept, and if not it is undone and unrolled. A write leaves a
patch, so scratch arrays never reach the program.

## What was changed, and why

| Question | Options | Choice |
|---|---|---|
| Where do values live? | Emit each operation at once, or keep a graph of our own | A graph. Undoing a loop or a trial step is then free, what only feeds a PRINT vanishes, and equal tests are one node. |
| What is a mask? | A list of tests, or a decision diagram | A diagram. A RETURN, an EXIT and a GOTO in either direction are one mechanism, and a rejoined mask is the earlier one again. |
| What is an unset value? | NaN, or a shadow | A known one is a NaN that holds a message's number. A traced one has a shadow, and a known bound on it, so that most checks never reach the job. Overflow, single precision, clocks, omitted routines and buffers in flight use the same marks, so each is refused only if it matters. |
| What is a loop's state? | Whole variables, or what was written | The box of what was written, split along the dimensions that only had single subscripts. This replaces the prototype's rule that a last extent of up to 5 means several fields. |
| What passes between library calls? | A library that changes, or replay | Replay. A step is traced once, so a library that changed would lose a SAVE silently. |
| How do sizes cross ranks? | Refuse, or tell while tracing | `Comm::tell`. Most programs read their sizes on one rank and broadcast them. |
| When is a receive made? | When it is posted, or at its wait | At its wait, after earlier ones with its envelope. Sends never block, so no request has to live in a branch or a loop's state. |

`tree-sitter-fortran` groups `a**b**c` from the left and `a / -b * c` from the right, and it has
special tokens for shared DO labels. So files are first reduced to plain statements, and operators are
grouped again.

## What went wrong on the way

- **Diagrams do blow up**, but only in work that is optional: pruning a chain of choices, and taking
  flags apart. 2 of the first 150 random nests passed the limit. Those operations now give up after a
  number of steps that is linear in the diagrams' heights, and none of the next 800 did.
- **A bound on what is unset was too coarse** in three ways, each a false refusal: across the patches of
  an assembly, across a time loop's first step (`if (step > 1) ... previous`), and round a search within
  a branch, which GSW showed. Patches are now pruned by the reader's mask, and bounds tell the first step
  from the rest.
- **Overlapping writes of one number** ran CloverLeaf's set-up cell by cell, past the limit of 30 million
  statements at 480 × 480. They, sums into shared elements, and running indices now keep a loop whole.
- **A size by cases** first split on each derived size by itself, and refused combinations that cannot
  occur. It now splits on the variable, or on the masks that chose it.
- gfortran lets a namelist's values run on from `a(2, 1)` along the *last* dimension. Compilers differ,
  so only an array of one dimension may run on.

## Unrolled loops and their slopes

The rule on [the slopes of loops](slopes-of-loops.md) reads a program's loops, and an unrolled one
is not there. The tracer's own rule missed solvers, and refused runs that had no gradient.

| Option | Why not |
|---|---|
| Make every such loop a loop of the program's | Columns leave it in different turns, and a traced counter turns slices into lookups. |
| Trace one turn again as a loop's body | Reads see through masks and slices, so no set of nodes divides one turn from the next. |
| Refuse while tracing | It knows neither `wrt` nor which numbers reach the misfit, so it would ask about scratch variables and forward runs. |

So the work is divided. The tracer finds the tests that rest on a real which an earlier turn stored,
and that end the loop or decide whether a line writes the same elements again.
A test also counts if it can make the term that is added to them zero, or if it is all that moves
them. The variables
concerned then pass once through a loop of one turn, which leaves their numbers as they are and has
a test of the reals that were compared. The rule judges that loop by `wrt`, and a dead one is never
emitted. With the word given, nothing is added. None of the other options was built.

## The comparison with gfortran

A driver that calls the hooks would need the types of all that they touch. Printing the tracer's syntax tree again would share its reader's mistakes. So the user's own text
gets a list-directed READ or WRITE at each hook's line, which needs no types, and a traced run on one rank records the values to give and to expect. Omitted routines run too, and
could replace the outputs of the user's real runs. So Landlock keeps the program within a temporary folder, and without it there is no comparison.

## Results

Each is against gfortran 12. The public codes were only tried, and are not in the tests.

| Code | What was changed | Result |
|---|---|---|
| Random nests, each traced, known and by columns | | 2,200 beyond those of the tests agreed, in two batches as the crate grew. |
| Mangled sources | | 30,000 gave no panic. |
| miniWeather, the thermal | `omit=["output"]`, `period=2` | The misfit agrees to 2e-14, at 100 × 50 on 3 ranks and at 400 × 200 on one. |
| CloverLeaf | Its copying of its input through a file was cut. `omit=["timer"]`, `unset=0`, `period=2` | To 3e-14 at 24 × 24 on 1 and 4 ranks, and 6e-12 at 480 × 480. The gradient agrees with gfortran's differences to 9 digits. |
| GSW's 130 elemental functions | `slopes="turns"`, `most=12` | All run. At one point, the 120 that need no atlas agree to 1e-12, and their slopes with differences. The other 10 were not compared. |
| CVMix's shear, double diffusion and boundary-layer depth | `slopes="turns"` | The values agree to the last digit or so. |

The times are of one thread on a very busy machine, so they are rough. Only miniWeather's were taken
in turn with gfortran's, at top priority.

| Seconds | gfortran `-O3 -march=native` | Traced forward | Reverse pass | Tracing |
|---|---|---|---|---|
| miniWeather, 400 × 200, 301 steps | 7.2, 3.9 | 3.2, 2.3, 2.5 | 6.6 | 0.6 on one rank, and 15 on 64 |
| CloverLeaf, 480 × 480, 40 steps | 1.3 | 3.1, 2.8 | 9.9 | 8 |

So 64 ranks take three times the 5 s that were hoped for, and CloverLeaf is slower than when it is
compiled. Why is not known. No port by hand was timed.

## What is next

- CloverLeaf's forward run needs a profile. Its upwind subscripts and its halos' assemblies are suspects.
- Tracing is serial, and each rank takes its step four or five times to find the state. Ranks could run
  on threads if hooks were called later, and could start from the state that an earlier rank found.
- `ebbtide check` builds only whole programs. A library's routines would need a driver.
- Binary reads, wildcards in receives, `mpi_f08`, procedure pointers, and sums into traced
  places, which are unrolled.
- A long loop that carries something, such as a sub-cycle, is unrolled. It could use `while_loop`.
- Each library call runs DATA again, which takes seconds for GSW's atlas of 8 MB.
- An omitted routine spoils all of a derived type if it may change any component.
