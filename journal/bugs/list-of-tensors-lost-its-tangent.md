# A list of PyTorch's tensors lost its tangent

**Seen.** `f({"p": [x, 2 * x]})` had a tangent of 0 in forward mode.

**Found by** an independent test of the clients.

**Cause.** Whatever was no tensor was taken for a constant.

**Fix.** Such a list is stacked first.

**Test.** The use `a list` in python/tests/test_torch.py.

**Cost.** Not measured.
