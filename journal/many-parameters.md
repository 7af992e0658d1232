# A gradient's fixed cost with many parameters

## The problem

The aim is 0.3 s at 3 million parameters, and 1.5 s at 30 million. It is not met: they now take [0.36 s and 2.1 s](#a-second-attempt).
At first `python bench/fixed_cost.py` took 1.4 s and 11.5 to 16 s, and 0.8 s and 6.4 s with release 0.2.0. The machine had a load average of 150 to 240, so the rest is in processor time.

## Where it goes

For 10 million parameters, in seconds of a core for each gradient, with the system's part in brackets. Each row is one run of four gradients.

| | Client | Node | Workers |
|---|---|---|---|
| Release 0.2.0 | 0.42 (0.23) | 1.05 (0.68) | 0.44 (0.30) |
| Plain ranks | 0.87 (0.68) | 0.87 (0.59) | 0.54 (0.38) |
| A block | 0.75 (0.51) | 1.10 (0.75) | 1.86 (1.37) |
| With the C library's huge pages | 0.50 (0.33) | 1.12 (0.79) | 1.46 (1.11) |
| With its heaps kept, up to 256 MiB | 0.54 (0.33) | 0.88 (0.53) | 1.56 (1.13) |
| With a mask of all ones traced as one number | 0.81 (0.61) | 1.05 (0.73) | 1.61 (1.19) |

No function takes over 5%. Page faults take 38%: each gradient touches over twenty times the parameters' bytes of fresh memory.

- **A block's code holds its masks as doubles**, one for each cell. Each job's worker inflates, decodes and copies them, which is about seven of those twenty.
  I expected the last row to end that for a grid with no land. It gained no more than the noise, and I did not find why.
- **A block's gradient is one parcel.** The node holds it whole, and copies it five times on its way from one worker to the next, with nothing overlapped.
- **The client** copies it about four times in Rust, and as often in NumPy.

## A second attempt

These are medians. The last row is of five gradients at a load average of 5, and the others of three at 11.

| | 3 million | 30 million |
|---|---|---|
| Release 0.2.0 | 0.44 s | 5.3 s |
| Before | 0.71 s | 6.6 s |
| Now | 0.36 s, at worst 0.57 | 2.1 s, at worst 2.6 |

Below are seconds of a core for 10 million, as medians of three, and in brackets the page faults for each 4 KiB of parameters.
Each row includes those above. The first had a load average of 7, and the others of about 100.

| | Client | Node | Workers |
|---|---|---|---|
| Before | 0.84 (5.0) | 1.03 (7.0) | 1.71 (15.2) |
| A block's gradient is merged in windows of 16 MiB | 0.78 (4.8) | 0.79 (3.1) | 1.89 (11.5) |
| NumPy reorders and masks only if it must | 0.56 (4.8) | 0.86 (2.3) | 1.81 (11.5) |
| Masks travel as runs, buffers of 4 MiB get huge pages, and all threads read an input | 0.26 (0.3) | 0.68 (1.0) | 0.78 (1.4) |

The last three changes were built together, so I do not know what each gains by itself.
Plain ranks' gradients are not cut, since a comparison needs the norm of each whole write, and they come rank by rank anyway.

## What is left

One profile of 30 million, under load. The passes over the 240 MB are counted from the code.

| Stage | Before | Now | Passes |
|---|---|---|---|
| Sending | 0.33 s | 0.27 s | Two copies, TLS, two hashes and a synced write |
| Starting workers | 1.39 s | 0.22 s | A read, two hashes, the pages' checksums and a write, and the mask |
| The sweeps | 1.89 s | 0.43 s | Two reads, and several dense arrays of the grid |
| Gathering | 2.61 s | 0.52 s | Three sockets, and a dozen copies of each window |
| Storing | 0.29 s | 0.23 s | Two copies, two hashes and a synced write |
| Fetching, and the checksum | 0.66 s | 0.33 s | A read, TLS, four hashes and four copies |

The least is a hash at each end of both transfers, and two synced writes. That is about what sending, storing and fetching take now, or 0.8 s.
Clearing fresh pages is still a quarter of all processor time. Frames that are decoded without a copy should shorten gathering, and I have not tried them.
