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

## What is left

A small grid with less than half of padding can still be refused at a budget that the release accepted, by up to a third in the table. The refusal names what it needs.
