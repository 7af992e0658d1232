# What blocks have replaced, and what they have not

## The problem

Three parts were written to make plain ranks quick, or to choose them for their speed: [grouped steps](grouping-steps.md), [strips](strips.md), and the rules in
`planning/slow.rs`. Once blocks beat plain ranks on real machines, we expected to delete all three, about 2,500 lines. The condition was that no model of
`bench/suite`, proved or not, and no regional model may get slower.

## The method

Each part was turned off by itself, in one build, and the two ways took turns. Figures are seconds of a gradient's two sweeps, as the median and the range of 3 to 11 runs.
They are from eight cores with AVX-512, at a high priority on a virtual machine whose load was 70 to 135. So differences under a fifth mean little. Nothing was timed with AVX2, or on several machines.

Only `tracers`, the large `acoustic` and the regional model run on blocks by default. They were also tried on plain ranks, where they would run if they lost their proofs.

## Strips are gone

Only WENO had kernels in strips, and it gained nothing. Its checksums are the same without them.

| Case, ranks | In strips | Without |
|---|---|---|
| Small, 1 | 0.116 (0.099 to 0.138) | 0.110 (0.088 to 0.119) |
| Large, 1 | 0.87 (0.78 to 1.10) | 0.86 (0.76 to 0.97) |
| Large, 4 | 0.40 (0.37 to 0.43) | 0.39 (0.32 to 0.44) |
| Large, 4, a first look of three runs | 0.47 (0.47 to 0.52) | 0.61 (0.50 to 0.71) |
| Large, 8 | 0.35 (0.29 to 0.39) | 0.36 (0.28 to 0.48) |

That agrees with their own entry, where they were no faster than direct rows. They were kept then because four equal steps of the coastal model compiled in 3.4 s, and not 5.9.
That model now runs on blocks. The code is in the parent of the commit "Delete the kernels in strips".

## Grouped steps stay

| Large case, ranks | Steps in a group | Grouped | As written |
|---|---|---|---|
| `shallow_water`, 4 | 2 | 2.7 (2.6 to 3.4) | 2.2 (2.1 to 2.4) |
| `shallow_water`, 8 | 2 | 1.7 (1.5 to 2.3) | 1.4 (1.0 to 2.7) |
| `tracers` on plain ranks, 8 | 3 | 0.46 (0.44 to 0.63) | 1.02 (0.94 to 1.06) |

Without its proof, `tracers` would take twice as long. `acoustic` is grouped on plain ranks too, and was not timed. Light stencils such as the README's also stay on plain ranks, where groups
[gained up to twice](other-models.md#the-period).

Shallow water seems to lose a fifth by its groups on one machine. They save it seven of eight exchanges, which should count between machines, so the prices were left alone.

## The rules stay

Each model here was forced onto a block.

| The rule | Case, ranks | Plain ranks | A block |
|---|---|---|---|
| A narrow grid | Small `acoustic`, 1 | 0.20 (0.16 to 0.24) | 0.56 (0.54 to 0.60) |
| A short periodic axis | Small `weno`, 1 | 0.12 (0.10 to 0.14) | 0.37 (0.31 to 0.37) |
| A simple periodic step | Large `weno`, 4 | 0.47 (0.47 to 0.52) | 0.89 (0.82 to 0.90) |
| | Large `shallow_water`, 4 | 2.7 (2.6 to 3.4) | 2.8 (2.4 to 3.0) |
| Little arithmetic | Small `flood`, 1 | 0.23 (0.22 to 0.24) | 0.63 (0.60 to 0.71) |
| | Large `flood`, 8 | 1.4 (1.2 to 1.9) | 1.8 (1.6 to 1.8) |
| A solver | Small `implicit`, 1 | 0.35 (0.31 to 0.37) | 1.6 (1.3 to 1.7) |
| Work in no kernel | A diffusion that takes every second layer, 4 | 0.38 (0.31 to 0.49) | 1.6 (1.6 to 1.7) |
| Much recording | The same, which records all its layers instead, 4 | 0.30 (0.29 to 0.33) | 0.51 (0.50 to 0.62) |

No model of the suite meets the last two rules, so they were tried on 256 x 256 x 24 cells of a model written for them. They stay too, since such models would be slower without them.
