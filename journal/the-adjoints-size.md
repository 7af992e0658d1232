# The size of the adjoint over the steps

A chaotic model gave a gradient of 4e287 with no word, and nothing showed how long a window it could bear.

| Option | Result |
|---|---|
| Measure the adjoint in every reverse sweep | Not built. On blocks a state is a handle to queued work, and looking at it would end a batch in every job. |
| Measure it at checkpoints | Not built. Short jobs have none, and their places depend on timing. |
| The derivative for a factor on the state at each step | Not built. It is one projection of the adjoint, and may pass through zero. |
| **A custom rule that hands the size back as a derivative** | The engine needed no change. |

Each new state passes through an identity, together with a number from `record_adjoint`. The reverse
rule passes the adjoint on, and gives that number the sum of its magnitudes. The price is one more
gradient, on plain ranks, so the page cannot show it for a job that has run. Every result does warn of
a gradient that is over 1e30 times its misfit, and names the function.
