# A lake at rest moved

**What was wrong.** For under an hour, and in no release, a block's forward step fused products with sums. Terms that cancel exactly as written then left 1e-16, which moved a tie, and so changed a gradient from 0 to 15.2.

**The cause.** The rule that spared such products knew only one way to write them.

**The mending.** [The fusing is gone](../forward-multiply-adds.md#why-they-are-out-again), and blocks are again held to the forward bits of plain ranks.
