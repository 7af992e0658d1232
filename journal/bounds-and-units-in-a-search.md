# Bounds on smoothed values, and each variable's own units

All trials here drove the real search with NumPy models, on a busy machine.

## Bounds

A smoothed value depends on many variables, so its bound is a linear constraint on them.

| Option | Result |
|---|---|
| Bounds on the field before smoothing | What we had. It ends at a wrong least. |
| Only clip the values | Not built. It is another problem, whose least lies on kinks and which has plateaus. |
| Search in the values themselves | Not built. The prior's condition number is about 1e10 for a length of 3. |
| An augmented Lagrangian | Not built. Every update of its multipliers would cost gradients of the model. |
| **Solve each step's quadratic model within the bounds** | It costs smoothings, and no gradients. |

The step is found through its dual. These are the products needed to miss the bounds by under 1e-3,
from no forces, on six fields of 900 to 4,900 cells. A dash is more than 6,000.

| Method | | | | | | |
|---|---|---|---|---|---|---|
| Projected conjugate gradients | 979 | 1,911 | - | 391 | 1,535 | 2,580 |
| Projected L-BFGS | - | 761 | - | 227 | - | 3,849 |
| Semismooth Newton | 554 | 1,675 | - | 1,149 | 1,117 | 4,280 |
| **FISTA with restarts** | 369 | 670 | 4,579 | 220 | 702 | 798 |

A large field cannot afford that, so the forces carry over from step to step, and the line search
follows their Lagrangian, for which even rough forces give a step downhill.

Of 140 random bounded fits of up to 400 cells, all ended within 0.01 sigma of a dense solver's answer.
Two ran out of their 200 iterations, and one that lay nearly all on its bound was not called
converged. After 30 iterations, four large fits had costs of 4,896, 12,902, 10,962 and 5,355, where
the old bounds and prior gave 4,972, 13,686, 10,962 and 5,400.

## Units

An input's size tells nothing of a coefficient that starts at zero, so the units must be measured.
One probe with random signs shows whether they are alike, and Ruiz's equilibration finds them if not.
Up to 32 variables then get a probe each, and more get twelve of Lanczos's.

These are 3,000 fits of 2 to 16 unknowns in units from 1e-12 to 1e12, a fifth of them nonlinear, with
and without bounds and priors, from cold and warm starts. Right means within 0.005 of each unit.

| | Right and converged | Wrong and converged | Not converged | Gradients |
|---|---|---|---|---|
| Before | 2,506 | 266 | 228 | 86,675 |
| Now | 2,969 | 0 | 31 | 113,449 |

Of 900 more, with up to 100 unknowns, 82 were wrong and converged, and now two are. They are off by
0.005 and 0.013, with units within a factor of a few hundred, so the tolerance is their cause. Another
47, with 30 or 100 unknowns, run out of 200 iterations, since random probes give only rough units.

The least of a fit with no prior and no bounds may need absurd values in cells that are hardly felt.
The search used to stall short of them, and say so. It now goes there if the readings ask for it, since
nothing tells such a cell from a coefficient in a small unit.
