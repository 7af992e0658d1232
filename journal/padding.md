# A block's padding and the budget

## The problem

A job that release 0.2.0 accepted must still be accepted, and the budget may not choose between blocks and plain ranks. We believed that only a tiny grid on one rank broke this, by 9%.
A wider search found worse. These are the least budgets in MiB, on one rank, for 200 steps that repeat at most twice. Shapes are layers, rows and columns.

| Model | Shape | 0.2.0 | A block |
|---|---|---|---|
| Coastal | 4 x 32 x 64 | 4.82 | 5.14 |
| | 64 x 16 x 16 | 7.61 | 11.65 |
| | 16 x 1024 x 16 | 110.0 | 112.3 |
| | 16 x 128 x 128 | 101.3 | 76.1 |
| Diffusion, all wet | 128 x 128 | 2.49 | 3.17 |
| | 512 x 512 | 46.0 | 44.6 |
| | 50 x 40 x 40 | 11.8 | 16.0 |
| | 1000 x 4 x 4 | 2.80 | 31.2 |
| | 1 x 100000 | 25.3 | 160.7 |
| | 50 x 3 x 5000 | 204.9 | 398.4 |

A field has three halos on each side, rows of whole groups, four rows of slack and whole pages. A plain rank's state may be its bare tile.

## The options

| Option | Result |
|---|---|
| Plain ranks for every small grid | Not built. Their bits would depend on the rank count, and most tests would leave blocks. |
| Charge no slack, which is never written | Not built. By count it saves a tenth at 32 x 64, and nothing of the margins. |
| All padding outside the budget | Not built. It has no bound, which breaks the promise on memory. |
| **Plain ranks if a state would be mostly padding** | It covers the second row and the last three. Those would also compute more padding than cells. It depends on the program alone. |
| Up to 8 MiB outside the budget, as a last resort | Built in 431c9bb9, and taken out. It covered the other rows, but a job then held more than its budget, and its reported peak had to leave that out. |
| **A lone block waits for its checkpoints, as a last resort** | A checkpoint holds old copies of the fixed values, the state and the adjoint while it is written. A block that waits needs no room for them. A slow write then stalls the job. |
| **It may then put every state on disk** | Plain ranks do not count the repeats within a group of steps. So with a limit of 0, 128 x 128 x 16 needed 494 MiB in the release, and 1.31 GiB on a block. It now needs the disk instead. |
| A small field's slack in pages that are never written | Built in "Let blocks fit the budgets that plain ranks do", and taken out. With the two above, 4 x 32 x 64 needed 3.31 MiB, 128 x 128 needed 2.09, and 50 x 40 x 40 needed 9.21. But it changed the plans of jobs that already fitted, and two fault tests then had no snapshots on disk. |

## What is left

A block that waits copies its fields for a checkpoint only between steps, so the copy is charged only as far as a step's own memory does not cover it.
With any limit on repeats, 4 x 32 x 64 now needs 3.46 MiB, 128 x 128 needs 1.99, and 50 x 40 x 40 needs 9.39. With a limit of 50, plain ranks need 4.12, 2.11 and 10.0.

A grid whose state has under 256 KiB of padding stays on blocks, however little of it is cells. So 20 x 16 x 16 needs 1.11 MiB, where the release needed 0.87.
A limit on repeats near 0 needs a disk that the release did not.

A later trial dropped those 256 KiB. Then 20 x 16 x 16 and 16 x 16 ran on plain ranks, in their budgets. But 32 x 32 still needed 298 KiB on a block and 276 on plain ranks,
so the gap only moved, and the smallest grids lost the same bits on any rank count. It was undone.
