# PyTorch's `checkpoint` crashed in `backward`

**Seen.** It raised `CheckpointError`.

**Found by** an independent test of inputs and results.

**Cause.** The saved tensors were unpacked twice, and CI had no PyTorch.

**Fix.** They are unpacked once, and PyTorch is among the tools for development.

**Test.** `test_a_model_may_be_inside_a_checkpoint`.

**Cost.** See [the figures](../one-reader.md#costs).
