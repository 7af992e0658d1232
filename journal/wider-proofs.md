# Proving more models

**The problem.** Most models that are no plain stencil were compared, so each gradient ran again on one core.

The first rules stay as they were, since the lift to a block rests on them. If they do not suffice, the proof is tried again with these. All nine models of `bench/suite` are then proved.

| File in `model/src/trace/proof` | Rule |
|---|---|
| `cuts.rs` | A read or a constant is the rank's share if its indices or numbers are. Slices count if the ranks share an axis out exactly. |
| `within.rs` | Work that leaves the divided axes alone keeps a form, wherever they lie. |
| `meshes.rs` | The calls of `Mesh`. An exchange changes no formula. |
| `extremes.rs` | `allreduce` of an extreme that each rank finds in one stage. |
| `customs.rs` | A library's exact rule is trusted. Any other must have a form itself, on cotangents that one rank holds whole. |

**What failed.**

- The new rules at first proved `allreduce(own.sum())` of shared-out slices. Its rounding depends on the division, and tests of perfect fits showed that the comparison had been catching that. They now leave it unproved.
- An extreme kept what it knew from a loop's first round, after the state had lost its form. A rolled tile was so proved, with a misfit of 4.784 for 4.642.
- A rule for sums that `owns_element` masks proved none of three trials, for a cause that was not found, and was removed.

**Left open.** No block runs what only these rules prove. [Pieces](pieces.md) came later.
