# The main job's reverse pass takes over five forward runs

**Seen.** On a Zen 3 with AVX2 it took 5.3 in one run. For 800 steps it took 4.7, 5.4 and 5.0,
against 3.5, 3.6 and 3.4 at 282d52d. The forward sweep hardly changed.

**Found by.** The measurement of what the fixes cost.

**Cause.** Not known. The fixes for wrong gradients deleted shortcuts of the adjoint and added the
marks for infinities, which gave the coastal program 9% more operations on layered fields and 58%
more on flat ones. The output `volume` also became a sum over the water alone.

**Fix.** **Still open.** The next step is to time those commits one by one.

**What failed.** A comparison on a machine with a load of over 60 showed no difference, and was
wrong.

**Test.** None in the test suite, since it is a timing. docs/performance.md has the figures.

**Cost.** This is the cost.
