# The figures of 0.5.0 on one machine

[The manual](../docs/performance.md) gives the medians. These are all the runs, and what spoilt some of them.

Unless a section says otherwise, each trial had a fresh virtual Zen 3 of 32 cores with AVX2, on a host with other tenants. The builds took turns, and every gradient began with an empty store.
The host reports how long the machine's cores waited for its own, so a trial is called calm or robbed by that. Times are seconds.

## The main job

This is fbf1ed38, on a calm host. The rows are in the order in which they ran. There was time for only one whole run of 0.4.0, and the machine grew faster as the trial went on.

| | Wait | First pass | Reverse | Steps repeated | Workers' GiB | Error |
|---|---|---|---|---|---|---|
| A plain forward run | 105 | 101.5 | | | 5.4 | 4.7e-14 |
| 0.5.0 | 436 | 105.6 | 326.7 | 19,799 | 64.0 | 8.4e-13 |
| 0.4.0 | 515 | 87.8 | 423.9 | 22,981 | 61.5 | 8.5e-13 |
| 0.5.0 | 406 | 87.9 | 315.1 | 19,799 | 64.1 | 8.4e-13 |
| A plain forward run | 95 | 91.9 | | | 7.0 | 4.7e-14 |
| 0.5.0 | 364 | 81.9 | 278.8 | 19,799 | 64.0 | 8.4e-13 |

**The gain is 1.18 to 1.42, where the aim was 2.** The reverse pass took 3.2, 3.4 and 3.0 of the nearest forward run, where the aim was at most 4.5. The workers' figure is the sum of their peaks of resident memory, and the budget is 64 GiB.

| 181 x 181 x 16 for 2,000 steps, on 8 cores | 0.4.0 | 0.5.0 |
|---|---|---|
| The same trial | 1.61 + 4.95, 1.15 + 4.62, 1.17 + 4.60 | 1.08 + 3.39, 1.03 + 3.36, 1.02 + 3.37 |
| A robbed host, at eca7a79a | 1.26 + 5.20, 1.72 + 7.31, 1.74 + 7.07 | 1.56 + 4.71, 1.54 + 5.48, 1.53 + 4.45 |

That gain is 1.3 too. The two releases' gradients were within 1e-12 of each other. [Fewer runs with AVX-512](where-the-time-goes.md#the-release) gained about 1.2 in reverse, and nothing forward.

## The peers

These are of eca7a79a and the main grid, on the robbed host. Its cores waited for 120 to 520 s in all in each turn. Each peer checked its answer against Ebbtide's, and was within 6e-13.

| | The peer | Ebbtide |
|---|---|---|
| Tuned JAX, a gradient of 40 steps in windows of 20, after a call that compiled | 46.1, 46.6, 45.3 | 0.65 + 1.15, 0.77 + 1.31, 0.62 + 1.12 |
| Tuned C++, a forward run of 600 steps | 20.2, 29.5, 23.6 | 3.7, 5.4, 4.5 |
| Ebbtide's gradient of those 600 steps | | 9.4 + 18.4, 6.6 + 16.1, 4.7 + 14.9 |

**Those ratios probably flatter Ebbtide.** The C++ took 64 to 94 ns of a core for a cell and a step, and it has taken 21 on another machine. Its vectors are eight wide, and every rank waits for the slowest in each step.

The expert's gradient was built with clang 19 and Enzyme 0.0.290, and agreed with ours within 2e-13 on 256 x 256 cells. One turn then ran at 8917058c, on a Zen 4 with AVX-512 that was otherwise idle, for 800 steps on 32 ranks.
Enzyme took 87.1 s in 22 GiB, with 1,581 forward steps. Ebbtide took 8.1 + 19.9 s in 18 GiB, and 33.1 s with compiling. The C++ forward run took 19.9 s, and Ebbtide's 5.3. **That is 3.1 times the expert's speed, where the aim is four.**
There was time for only that turn.

## The suite

A small case has one rank on one core, and a large one has eight on eight. Two large cases, four small ones and the two ocean models ran at once, each on its own cores, but only one large case of Ebbtide's was timed at a time.
A figure is the median of five later gradients' two passes, or of three for a large case. The builds were eca7a79a and a trial branch from it.

### Beside JAX

The host was calm. JAX 0.10.2 had the better of keeping every value and keeping only states, and two of its large cases ran at once. Every gradient was within 2e-13 of JAX's.

| | Small | JAX | Large | JAX |
|---|---|---|---|---|
| WENO | 0.145, 0.143, 0.144 | 0.73, 0.88, 1.11 | 0.31, 0.31, 0.31 | 4.4, 4.5, 5.0 |
| Shallow water | 0.47, 0.37, 0.37 | 1.58, 1.46, 1.65 | 1.38, 1.17, 1.22 | 15.6, 13.6, 11.5 |
| Flood | 0.44, 0.38, 0.35 | 0.92, 1.03, 0.80 | 1.28, 1.49, 1.33 | 7.9, 8.3, 7.2 |
| Closure | **0.29, 0.28, 0.32** | 0.142, 0.131, 0.135 | 0.62, 0.74, 0.60 | 1.67, 2.18, 2.09 |
| Tracers | 0.23, 0.27, 0.24 | 0.32, 0.76, 0.35 | 1.03, 0.80, 0.76 | 4.2, 4.7, 5.8 |
| Particles | 0.129, 0.100, 0.107 | 0.179, 0.173, 0.186 | 1.42, 1.02, 1.36 | 4.3, 4.6, 2.8 |
| Mesh | 0.150, 0.154, 0.106 | 0.217, 0.216, 0.121 | 1.17, 1.00, 0.90 | 2.08, 1.83, 2.14 |
| Implicit | **0.50, 0.46, 0.47** | 0.133, 0.129, 0.175 | 1.56, 1.28, 1.20 | 1.26, 1.10, 2.16 |
| Acoustic | 0.49, 0.32, 0.37 | 0.57, 0.52, 0.51 | 0.81, 0.83, 0.77 | 4.3, 4.0, 4.6 |

**Two small cases are still slower than JAX,** where four were. The solver's reverse pass is only 1.3 to 1.9 forward runs, so its forward solve is what is slow. [Its limits](small-models.md#the-limits) stand.
Reverse passes took 1.3 to 4.7 forward runs. A first gradient was slower than JAX's for the small solver (3.4 for 1.0), the large one (3.8 for 2.0), the large mesh (5.5 for 2.3) and the small tracers (2.1 for 1.6).

### Beside 0.4.0

The first five rows are from a calm host, and the other four from a robbed one. The two releases' gradients were within 2e-14 of each other, and equal in 13 of the 18 cases.
"Before the sweeps" is the median of a first gradient's other seconds, which are mostly compiling.

| | Small: 0.4.0 | Now | Large: 0.4.0 | Now | Before the sweeps: 0.4.0 | Now |
|---|---|---|---|---|---|---|
| WENO | 0.158, 0.158, 0.145 | 0.146, 0.144, 0.145 | 0.31, 0.30, 0.25 | 0.27, 0.30, 0.27 | 1.8, 1.1 | 1.8, 1.0 |
| Flood | 0.41, 0.40, 0.37 | 0.34, 0.34, 0.33 | 1.28, 1.30, 1.08 | 0.99, 0.99, 1.25 | 0.7, 1.8 | 0.7, 1.8 |
| Closure | 0.30, 0.29, 0.27 | 0.28, 0.28, 0.29 | 0.58, 0.61, 0.43 | 0.57, 0.55, 0.43 | 0.6, 0.7 | 0.6, 0.7 |
| Implicit | 0.49, 0.47, 0.45 | 0.46, 0.46, 0.46 | 1.13, 1.07, 0.84 | 0.99, 0.86, 0.89 | 2.3, 1.9 | 2.6, 2.0 |
| Acoustic | 0.46, 0.48, 0.34 | 0.33, 0.41, 0.33 | 1.54, 1.38, 0.78 | 0.77, 0.78, 0.82 | 0.7, 1.5 | 0.7, 1.0 |
| Shallow water | 0.71, 0.49, 0.66 | 0.50, 0.57, 0.52 | 1.54, 1.07, 1.75 | 1.06, 1.63, 1.62 | 5.4, 7.2 | 5.1, 8.3 |
| Tracers | 0.41, 0.29, 0.36 | 0.33, 0.40, 0.35 | 1.29, 0.89, 1.10 | 1.11, 1.61, 1.12 | 3.3, 2.2 | 2.9, 2.2 |
| Particles | 0.151, 0.112, 0.158 | 0.147, 0.164, 0.151 | 1.24, 0.83, 1.41 | 0.96, 1.58, 1.43 | 1.9, 1.5 | 1.9, 1.5 |
| Mesh | 0.149, 0.117, 0.150 | 0.154, 0.166, 0.159 | 1.02, 0.91, 0.96 | 1.05, 1.30, 0.90 | 0.6, 2.0 | 0.6, 2.5 |

**On the robbed host, the large solver took 3.6, 5.6 and 2.2, where 0.4.0 took 1.2, 1.1 and 1.4.** Small WENO took 0.21 to 0.23 there, for 0.15 to 0.20. We took the solver for a regression, and the calm host showed none.
But on a loaded Zen 4 it was again the slower in both of two trials, by medians of 6.4 for 4.4 and 3.8 for 3.4. So this version may bear lost cores worse when ranks meet very often. No cause was found.

## The ocean models

Each had four ranks on four cores. The regional model has 256 x 256 x 30 cells and 24 steps, and is not in this repository. `examples/jet.py` had 128 x 256 x 20 cells and 48 steps. Both ran as a block, at eca7a79a.

| | Both passes | A later call | Reverse, in forward runs | JAX |
|---|---|---|---|---|
| Regional, calm | 11.0, 15.8, 12.3 | 11.9, 31.3, 12.9 | 4.1, 8.5, 5.1 | 86, 74, 64 |
| Regional, robbed | 16.7, 21.1, 18.8 | | 9.3, 6.5, 6.5 | |
| The jet, calm | 16.7, 16.3, 16.2 | | 0.9, 0.9, 1.2 | 25, 22.5, 28 |
| The jet, robbed | 35, 52, 36 | | | |

Where both passes took over 15 s, the figure is the first gradient's, and so the call of 31.3 s includes compiling. The regional model took 17 to 18 s to trace and compile on the calm host.
**Its aims of 15 times JAX, and of a start within 15 s, are missed.** With 0.4.0, none of three turns on the robbed host ended within our limit of 220 s, and that release cannot trace the jet.

The jet's gradients were within 1e-11 of JAX's. The regional model's were only within 1e-5, though its misfit was within 6e-15. Its radiation condition amplifies rounding: when its inputs changed in their last bit,
JAX's own gradients moved by up to 8e-6. For each of the 26 controls, ours differed from JAX's by between one and about ten times as much as JAX's did from itself.

## The last trial

The four models of the robbed host ran again on a calm one, at de80b456, and the manual gives these ratios. The two ocean models ran on other cores in this version's turns only, which favours 0.4.0.

| | Small: 0.4.0 | Now | Large: 0.4.0 | Now |
|---|---|---|---|---|
| Shallow water | 0.50, 0.55, 0.53 | 0.47, 0.38, 0.41 | 1.34, 1.41, 1.16 | 1.38, 1.41, 1.46 |
| Tracers | 0.25, 0.26, 0.26 | 0.24, 0.27, 0.26 | 0.95, 0.86, 0.82 | 0.95, 0.78, 0.87 |
| Particles | 0.111, 0.123, 0.111 | 0.122, 0.106, 0.114 | 1.12, 1.01, 0.98 | 1.01, 0.79, 1.29 |
| Mesh | 0.099, 0.097, 0.099 | 0.099, 0.145, 0.111 | 0.86, 0.93, 0.63 | **1.13, 1.04, 0.99** |

**The large mesh was the slower in both trials,** with the same bits, and we have not looked for a cause. Large shallow water reversed in 4.5, 5.1 and 5.4 forward runs, and in 4.0 to 4.9 with 0.4.0. Small tracers once took 5.2.
No model's median for compiling was a fifth longer.

The regional model's first gradients took 11.2, 10.6 and 11.6 in their passes, and reversed in 6.3 to 6.8 forward runs. The jet now runs on plain ranks by default, and took 7.0, 5.1 and 5.3.
Neither gradient was held against JAX's again in this trial.

## The figures that the manual gave before

With 0.3.0, the whole main job took 298 s once on 32 Zen 5 cores: 53 in its first pass and 241 in reverse. On plain ranks it took 446. A grid of 64 x 32 x 3 cells took 1.9 s on a block, and 1.4 on plain ranks.
Eight cores ran the suite's large cases 1.2 to 4.5 times as fast as one on one rank, and 2.9 to 4.8 times on eight ranks. None of these was measured again.
