# A gradient's fixed cost with many parameters

## The problem

The aim is 0.3 s at 3 million parameters, and 1.5 s at 30 million. It is not met, and nothing here has been kept.
`python bench/fixed_cost.py` took 1.4 s and 11.5 to 16 s, and 0.8 s and 6.4 s with release 0.2.0. The machine had a load average of 150 to 240, so the rest is in processor time.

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

## What would meet the aim

Masks as runs of cells, parcels of a few rows, and frames that are decoded without a copy. None of the three is enough by itself.
