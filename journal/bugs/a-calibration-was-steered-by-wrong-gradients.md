# A calibration was steered by gradients that were not compared

**Found by** an independent reading of the promises.

**How it showed.** A mistake that acted only between the first point and the last went unseen.

**Cause.** Only those two were compared.

**Fix.** Each iterate is compared before it is reported or stepped from. Trials that are rejected
are not, since a right model may be chaotic at a step that is far too long.

**Test.** `test_a_mistake_between_the_start_and_the_end_fails`.

**Cost.** Each iterate of a model that is not proved takes one more gradient, with its run on one
rank. Near a close fit it takes about seven.
