# A gradient matched its messages unlike the forward run

**Found by** an independent reading of the compiler's passes, and then shown on the real system.

**How it showed.** Four reaches of a river posted their receives from any source a step ahead. The forward run's misfit was 361.7 and the gradient's 366.7. The gradient was -26.0, where differences and `jvp` gave -31.7.

**Cause.** A step went on without its last sum if no message followed in that step. But a rank that waits in a sum sees rounds close, which matches its open receives. Its next step then finds them matched, and sends a round sooner. A gradient that keeps the sum for its reverse pass waited, and a forward run did not.

**Fix.** If any rank leaves a receive from any source open while it does something else, no sum that follows a choice lags.

**The other passes.** `overlap` already keeps out of a job with choices. `prune` keeps all that communicates. `bundle` joins only messages that leave in one round, on channels with no wildcard. Steps are grouped only if all their messages belong to collectives. A tangent travels in its value's message.

**Why not let nothing lag in a job with choices.** `gauges.collect` receives from any source, so every model with gauges on plain ranks would wait for its checks' sums. Its receives are awaited at once.

**Test.** `python/tests/test_matches.py` holds random rivers to one misfit and one record of inflows, as forward runs, gradients for two inputs, and products. Seeds 17 and 48 failed before. It passed 160 seeds, and runs 50.

**Cost.** Such models wait for those sums in every step.
