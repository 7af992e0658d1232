# The main job's reverse pass took over five forward runs

**Seen.** On a Zen 3 with AVX2 it took 5.3 in one run. For 800 steps it took 4.7, 5.4 and 5.0,
against 3.5, 3.6 and 3.4 at 282d52d. The forward sweep hardly changed.

**Found by.** The measurement of what the fixes cost.

**Cause.** A profile put all of it in the adjoint kernel, which took 8.2 ms a call where it had taken 5.3. The
[marks for infinities](infinity-on-the-way.md) did three things to it, though the model never has an infinity.

- One step of their steering asks whether a cotangent is NaN. A kernel that compares a guarded product has no quick form, so the guarded one always ran.
- The steering more than doubled the operations on flat fields.
- Roots of infinities were counted over the whole frame, so the forward steps of a group were computed again in cells that nothing else needs.

The slack of arrays, the mask of inland cells and the new `volume` were suspected too, but the forward kernels and the work outside kernels had not grown.

| Option | Outcome |
|---|---|
| Prove that no infinity can arise | Not possible here: `2 / (depth + eta)` is infinite if a cell dries. |
| Branch between two adjoints | A branch ends a kernel. Not tried. |
| A new operation for a mark | It changes stored formats, and kernels would rest on the adjoint's promise. Not tried. |
| **Write all steering as `select(g != g && c, r, t)`** | Chosen. The kernel compiler proves for itself that its quick form may take `t`. |

**Fix.** A kernel's two forms may now have different graphs, and the quick one has no steering. A root's kinks are counted from its marks, so only where there
is a cotangent. No mark was given up.

| Reverse, in plain forward runs, for 800 steps on a Zen 3 | 282d52d, in turn with it | That build |
|---|---|---|
| Before the fix | 3.3, 3.6, 3.5 | 4.1, 4.6, 4.9 |
| With the quick form alone | 3.7, 3.6, 3.4 | 4.6, 4.6, 4.3 |
| With marks and counts only where there is a cotangent | 3.6, 3.4, 3.7 | 3.6, 3.7, 3.9 |

The whole main job then took 4.4 in one run. Its wait of 929 s was no shorter than the 927 s before the fix, on another machine of the same kind. So only ratios, and runs
in turn, can be compared.

**What failed.** A comparison on a machine with a load of over 60 showed no difference, and was wrong. The quick form alone gained nothing. It still counted over the
whole frame, and a cheaper mark for a solve's diagonal now covered the whole frame too. So the three causes were not timed apart.

**Tests.** `marks_for_infinities_do_not_keep_an_adjoint_from_its_quick_form` and `a_quick_form_leaves_out_only_what_a_nan_would_show` in `crates/kernels/tests/same_bits`.
No test times the job, or counts the cells that its kernels cover.

**Cost.** Two graphs are laid out and compiled, which takes 12.8 s where 282d52d took 7.6. The adjoint kernels still take 1.07 to 1.15 times as long as there. A tile that does
meet a NaN runs the slow form, as before. A root of an infinity that has no cotangent is no longer counted as a kink.
