# What the fixes of 0.4.0 cost

1bae5f4c, which is 0.3.0, and 48595565 ran in turn, three times each, on an otherwise idle AMD EPYC of 32 cores.
Every job started from an empty store. Nothing was tuned.

| The main job for 2,400 steps, with 52 MiB a rank | 0.3.0 | 48595565 |
|---|---|---|
| Wait, s | 80.9, 68.5, 68.3 | 75.6, 72.6, 73.1 |
| First pass, s | 19.4, 13.1, 13.2 | 13.6, 13.1, 13.0 |
| Reverse pass, s | 56.5, 51.5, 51.1 | 58.0, 55.4, 56.1 |
| A plain forward run's pass, s | 13.6, 13.1, 13.3 | 12.7, 12.7, 12.5 |
| Reverse, in forward runs | 4.2, 3.9, 3.9 | 4.6, 4.4, 4.5 |

The host disturbed the first run of 0.3.0. All six had the same checksum. The reverse pass was slower in each
pair, by 3, 8 and 10%, and the cause is not known.

| The large `coupled` example on 16 ranks, which is compared | 0.3.0 | 48595565 |
|---|---|---|
| Wait, with tracing and compiling, s | 3.32, 3.42, 3.20 | 3.03, 2.95, 3.09 |
| Reverse pass, s | 1.33, 1.37, 1.19 | 1.09, 1.09, 1.16 |

All six had the same checksum, and were within 9e-15 of the serial model in JAX.

The whole main job ran in the same way at ef3ca1f9, an earlier commit of 0.4.0. It was proved, ran on blocks, had the
checksum of 0.3.0, and was within 8.5e-13 of the known answer. Its reverse pass took 431, 410 and 379 s, against
425, 381 and 347 s. That is 4.4 to 4.8 of its forward sweeps, against 3.6 to 4.1.

At eae1211d the whole main job ran three times by itself, with the same error, proof and plan.

| The whole main job | First | Second | Third |
|---|---|---|---|
| Wait, s | 638 | 534 | 505 |
| Reverse pass, s | 506 | 434 | 412 |
| A plain forward run's pass, s | 94.6 | 88.4 | 85.5 |
| Reverse, in forward runs | **5.35** | 4.91 | 4.83 |
| Time that its processors waited for the host, s | 68 | 14 | 11 |

So it has almost no room under the limit of 5, and the most disturbed run passed that.
