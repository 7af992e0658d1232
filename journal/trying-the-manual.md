# Three models written from the manual alone

Three simulations were written from the README and `docs/`, without reading the source. The interface
was then probed with 270 NumPy expressions, 51 likely mistakes and 33 misfit terms.

## What was tried

Each ran at 1, 3 and 16 ranks against its own serial JAX version. The error is the greatest in any
gradient, over that gradient's greatest element. Smaller forms are in `test_whole_models.py`.

| Model | Communication | Error | First attempt |
|---|---|---|---|
| Acoustic inversion | Teams from `split`, each with a grid and a halo of 2 | 3e-15 | Ran |
| Pseudo-spectral reaction and diffusion | `alltoallv` between uneven slabs | 5e-13 | Refused: no FFT. Ran with matrices for transforms, once `at=` was an index |
| Task farm | Any source, any tag, traced peers | 1e-16 | Ran |

The command line, NetCDF, `plan`, `check` and `inspect` did what the manual says.

## Wrong numbers

| Written | Gave | Now |
|---|---|---|
| A prior through `np.polyval` | 22.5 on one rank, 67.5 on three | Counts once |
| A shared term that grew from a uniform array, as `ones((3, 2)) @ k` does | 75 on one rank, 225 on three | Refused, with both repairs |
| `time += 1` in a step, on a Python number | 5 for 15. The manual warned of it | Refused |
| `rng.normal()` in a step | The same draw at every step | Refused |
| `m @ m` on booleans | A count | A boolean |

The tracer took equal arrays that grew from a uniform one for each rank's own. That is right for a
slab and wrong for a box model that all ranks follow, and the two trace alike. A grid's tile shape
settles it; without one, either guess is silently wrong for someone, so neither is made. Letting any
uneven constant of the same shape prove an array shared was rejected: a slab's quadrature
weights would have passed for that.

Counters are found by comparing, before and after the one call, the numbers and generators that the
body names. Tracing each body twice would see deeper, but would double the time and repeat `split`.
Both this and the rule for uniform arrays were later replaced: see [shared-terms.md](shared-terms.md).

## What else tripped

- `source=comm.rank - 1` meant any source on rank 0, and ended in a deadlock. It is refused.
- 108 of the expressions were refused, and 70 still are. These now trace: `einsum`, `tensordot`,
  `convolve`, `linalg.solve`, `median`, `diag`, norms, Fortran order and uneven `gradient`.
- Errors named the package's private functions, or spoke of joining shapes when a tuple was sent.
  A time loop inside another was found only when the job was submitted.
- State could not be a dataclass, and `sendrecv` could not receive another shape or tag.

## What stays

- There are no complex numbers and no FFT. With matrices, 50 steps on 256 x 256 cells took 0.8 s
  forward and 1.1 s in reverse on four busy cores, and 49 MB a rank.

# A second trial: shared terms and fewer exchanges

Three more models were written from the manual: a periodic leapfrog wave with gauges, a layered
tracer with land and streamed forcing, and a shallow-water channel with a spin-up. Each has its own
NumPy version, differentiated by a complex step. 61 short loops, 30 misfit terms and 8 kinds of
Python state were then held against their own runs on one rank.

The rule for shared terms gave the answer of one rank for all 30 terms, and refused none. Hidden
counters and arrays were refused, and harmless caches were not. The faults lay elsewhere.

| Written | Gave | Now |
|---|---|---|
| A step that exchanges first, as in the README, with `exchange_every` | Refused at every halo, with "Widen `halo`". All three models did this | Runs |
| A misfit on a field's halo, inside such a loop | 21% too much on three ranks | Refused, as in any other loop |
| An exchange of an inner loop's state or a custom function's argument, inside such a loop | Put off with no check on the halo that came in (found by reading) | Refused |
| A state that comes from a sum, a branch or a real exchange, inside such a loop | "v48 is not defined here" | Runs, or is refused for its cause |
| A message with one end inside a custom function | A gradient without that message's part | Refused |
| A Rust loop body that changes what it captured | Compiled, and stood still | Does not compile |
| `when` or `for_loop` on a field, inside such a loop | Refused, with advice on other things | Refused, with the repair |

**Exchanging first.** The loop had to make every unexchanged field of the state in full, halo and all,
which no halo is wide enough for. A first walk now takes the exchanges as real, and finds the fields
whose halo nothing reads. Those are exchanged at the end of the group of steps, so the loop is the
same as if the step had exchanged last. Making one step's exchanges real would also allow work after
the last exchange, but would cut the kernel in two, and still refuses an older time level.

**Messages across a rule's edge.** Refusing every tag that is used on both sides would be complete,
but `linear_solve` traces the model's `apply` on both. Refusing a message only if nothing inside could
match it missed two that crossed each way with one tag. So each end now carries a mark, and matching
compares them.

What stays:

- A prior inside a sum that feeds back into the state counts for each rank. Its gradient is right for
  what was written, and `check` says that the answer depends on the rank count.
- Clipping the cotangent of a padded field clips each rank's part of it, and so depends on the tiling.
- A prior that is, for one rank, the very same expression as its own term is refused.

# A third trial: from a wheel to a cluster

A wheel went into a fresh environment. Following the manual, the tutorial ran on two real seas, a real
gauge's record was moved into the Øresund and calibrated against, and three nodes on loopback served
two users, a browser and curl. One calibration of 12 iterations had the same checksum unbroken, after
a kill of the command, and after a kill of the cluster's leader in its fourth iteration.

| On 6 cores, at a load average of 130 or more | Seconds |
|---|---|
| `pip install` of the libraries, and of the wheel | 28, and 1 |
| `ebbtide demo` | 20 |
| The tutorial on the Øresund and on the Salish Sea, side by side | 75 and 167 |
| `ebbtide gauges`, for 724 to 29,030 readings | 1 to 3 |
| `trace`, and a gradient with curl | 1.2 |
| Draining a node under a running job | 10 |

| Tried | Gave | Now |
|---|---|---|
| A calibration with `--machines 3`, once one was down | Every gradient waited 10 s for it: 82 s in all, of which 8 were sweeps | Only the first waits: 25 s, with the same checksum |
| A UHSLC record, which states no unit | Levels of 1,779 to 2,975 m | Refused until `units` is given |
| Two of three first controllers started | After 18 s, "the node has not found the leader", and nothing in the logs | The error gives the rule, and the logs the missing address |
| `ebbtide status` | Ids, each with "saved" | A table with user, time, series and misfit |
| The tutorial's model from the command line | It could be named only by its path among the installed packages | `package.module:function` |
| That model with no gauges added | "no input named `gauge_northing`" | Says how to add them |
| GEBCO's `elevation` as the mask | Advice that would move a gauge from the sea to the land | Says that wet means positive |
| The command on the calibration page | It read a file that nothing had made | The page makes it, and a test runs it |

Millimetres are told by a station's range and not by its values, since a lake may lie at 3,800 m. The
wait for machines stays for the first job, because a node that restarts is back within it.

What stays: a calibration's log has each gradient's progress between its iterations' lines, and `--ranks`
must be given on the command line though Python takes 1.
