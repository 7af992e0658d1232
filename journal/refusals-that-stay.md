# Refusals of files and models that stay

Each of these could mean two things, so its message names what settles it, and the manual states the rule.

| Refused | The two meanings | Settled by |
|---|---|---|
| `v[0]` of a section that is stored as `(x, z)`, which is also a known issue | The surface, or the first column | `transpose`, or asserting `dims` |
| A section whose coordinate falls | Its faces and matrices turn with it, or do not. [Flipping was tried twice](bugs/sections-not-laid-out.md). | `sortby` |
| A plain array as long as a flipped axis | `[1, 2, 3]` from a sorted copy is the array that the opposite slope gives from the file. | `sortby`, or named axes |
| Zeros in Zarr 2 with a fill value of 0 | [Gaps or values](zeros-in-zarr-2.md) | `missing_value` |
| Floats with integer flags outside their range | [Original or computed](bugs/flags-in-a-saved-store.md) | `valid_range` |
| An output that any program opens while the model is traced | A viewer, or the model reading through a child process or a server. So the opener's id would not tell. A second trace would miss a library that has cached the file. | Another name, or removing it |
| Reading the original of a state from `stop_gradient` that is changed in place | The test's model gives 3 if that is a copy, and 4 if it is not. | Making the copy in the model |

Two others have one meaning in plain Python, which the job's numbers decide, so they stay among the known issues. A rule for each was built, and undone, as their files tell.

- A dict whose order a branch decides would need the rest of the model in both branches, and [a time loop cannot be in one](bugs/order-that-the-job-decides.md).
- A solution that is changed beside its start could be traced as if the solver took a turn, and checked in the job. But every model with such a loop is then [traced once more](bugs/solvers-results-could-not-be-changed.md), and a refusal at once becomes a failure in whichever step starts at its answer.
