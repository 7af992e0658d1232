# A tied maximum depended on the rank count

**How it showed.** `allreduce(x.max(), MAX)` on level water had a gradient that was 7 to 12% off.

**Found by** the review of 282d52d that listed the known bugs.

**Cause.** Within an array tied elements shared the derivative, and between ranks the lowest took it all.

**Fix.** `allreduce` has a rule that shares it in proportion to each rank's count of tied elements. Giving all to the lowest index was rejected: the lowest rank does not hold the lowest index on tiles of two dimensions.

**Test.** `test_tied_elements_share_equally_on_any_ranks` in `python/tests/decompositions/test_edits.py`.

**Cost.** Gradients at ties between ranks change. The reverse sum is twice as long, and the forward run is as before.

A tester then found that the first fix counted ties only behind a single extreme. The counts now follow `maximum`, `minimum` and `stack` too.

The tester also found that `iallreduce` gave all to the lowest rank. A wait may not start a sum, so each rank now sends its counts with its values, and every rank works out the shares.
That doubles those messages, and forward runs count ties too; the time was not measured. The test is `test_tied_elements_share_equally_without_blocking`.

Scans came later. The [stages of a maximum of maxima](ties-in-a-maximum-of-maxima.md) still share a tie each by itself.
