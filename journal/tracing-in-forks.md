# Tracing in forks

## The problem

Every rank must be traced, since [a sample gave wrong answers](blocks-by-default.md#tracing). Python does that on one thread. On a loaded machine that thread took 4.9 s for the main job's 512 ranks, and 27 s for 4,096, where the aim was 6 s.
It was the largest part of the time outside the sweeps.

## The options

Only the last was built.

| Option | For and against |
|---|---|
| Make a rank cheaper | The profile was flat. Python's own loop had 11% of the samples, and nothing else over 2.2%. A factor of five was not there. |
| Run the job while the ranks are checked | A client that died would leave a saved result that says "proved". |
| Only compile meanwhile | It hides at most the 3 s of compiling. |
| Prove that a model cannot tell its ranks apart | Shapes and Python's own state cannot be watched. |
| Send whole traces back from other processes | Marks and grids share memory by address, and the parent would decode 4,096 programs. |
| **Send back only each rank's effects** | The proof for blocks needs no more: a formula and a share for each term, record, check and call. |

## Why it is sound

The program is the trace of one rank, which the first process makes and checks as ever. The forks can only say that every rank's effects add up to that rank's. Anything else, including a fork that dies or hangs, leads to the usual tracing,
which gives the usual program or refusal. So does a rank that leaves a mark that the first process would miss: a new look at an input, a copied container, or printed text. A term of which every rank adds the whole counts once, as the ledger would find.

One outcome can differ. A model that counts its own calls, and changes after the hundredth, was compared. No fork may call it so often, and it then gets the answer of one rank, as it would under MPI.

Forks are a hazard in a process that is not ours, so there are four limits.

- The model must be given by name. The caller of a function may expect it to fill a list.
- Python must have no other thread. That leaves out Jupyter, and inputs whose library keeps a thread.
- A fork cannot use inherited files, whose positions it shares with the first process.
- Two ranks are traced first, and must exchange the same formulas. Otherwise a model that draws random numbers on each rank would get other ones than before.

## Two more changes

**Annealing prices each stage once.** A move leaves most stages alone, and a stage is decided by what it writes and which stored nodes it reaches. The search is the same, and an assertion holds its last price against the layout's.
Expanding and sorting stages took 1.07 s of processor time for the main job, and now 0.22 s. I had first blamed SipHash, but the maps already used a quick hash.

**Cutting strips** for 512 tiles worked out a tile's cost for every row. It now does so when the width changes, which took 0.17 s in place of 0.40.

## What they gain

The main grid ran for 6 steps under `ebbtide profile`, three times in turn, on a virtual machine with 32 AMD EPYC cores. The host withheld cores from the second runs, and from the third before the change, which made two of them time out.
Checksums and saved programs were the same before and after.

| Seconds | 2c7853ba | 3508e3d1 |
|---|---|---|
| `ebbtide trace` on 512 ranks | 5.0, none, 7.7 | 2.0, 2.9, 2.1 |
| On 4,096 | 23.6, 37.5, 33.4 | 3.0, 4.7, 3.1 |
| Differentiating and fusing, which anneals | 1.4, 2.3, 2.3 | 0.8, 0.9, 0.9 |
| Outside the sweeps, with nothing cached | 7.7, 14.1, 13.9 | 4.5, 6.4, 4.8 |
| For new values, traced again | 5.4, 8.8, 8.9 | 2.8, 3.3, 3.0 |
| For new values of a saved program | 0.9, none, none | 0.8, 1.1, 0.9 |
