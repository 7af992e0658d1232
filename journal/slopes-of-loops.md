# A loop says which slopes it means

## The problem

A `while_loop` has the derivative of the turns that it took. If it solves an equation from a start
near the answer, those turns are too few to settle the slope. A lake gave -2.09 for -4, and 0 if it
took no turn. Version 0.4.0 watched for such *warm starts*. It guessed from the shape of the test and
from three thresholds, and gave its verdict after the whole gradient had been paid for. Ten files in
`bugs` tell of what it missed, and of the right models that it failed.

No watch can work. Take `h = (h + g(k)) / 2`, repeated while `h` is far from `g(k)`, from a start so
near that it takes no turn. One author means an adjustment that acts only beyond a threshold, and
another means to solve `h = g(k)`. The program and its numbers are the same, and the slopes that they
want are 0 and `g'(k)`.

## The options

| Option | What came of it |
|---|---|
| The watch | It let six kinds of wrong slope pass, failed seven kinds of right model, and took the time below. It is in commit 62d8a8a5. |
| [A turn on trial](a-turn-on-trial.md) | It mended two kinds, and made other gradients wrong. |
| The slopes of the turns, with no question | A serial reference gives the same, but a scientist would not notice the 0. |
| Ask once, by the program's structure | Chosen. It has no threshold, and costs nothing while the job runs. |

## The rule

If a loop is differentiated, and its test rests on state that has a derivative, it needs
`slopes="turns"`. The refusal comes when the job is compiled, and offers `fixed_point`. The gradient
and the tangent each ask with their own activity analysis, so a plain run, or a loop that `wrt` does
not reach, needs nothing. The test is followed through branches, inner loops, sums and messages,
since one rank may judge the residuals of the others.

The word is a field of the loop. A note by source line would have needed no new format, but one
helper may trace two loops at one line. For an older saved program, the client writes the word into
every loop before it uploads the program, so the cluster knows of no such option. Counting older
programs as having the word was rejected: their warm starts failed in 0.4.0, and would now have
passed in silence.

**A wrong guess.** The question that counted idle loops seemed ready for the refusal. Three things
were amiss:

- It looked only at the old state, so it missed a body that makes the new state from the inputs
  alone, as `h = 1 / k` does.
- It took every result of a branch to rest on all that the branch uses, which would have asked the
  word of a loop that only polls for a message.
- It took any payload for state, and no tag. That would have asked the word of a worker that is
  handed task numbers, and not of one that iterates until a tag tells it to stop.

The first rule also looked only at state that moves the misfit, and so [missed a residual that serves
only the test](bugs/a-residual-served-only-the-test.md).

## The time

The model takes implicit steps on 4,096 cells, each by a loop of two or three light turns. The figure
is the processor time of a gradient of 50,000 steps, in forward runs, less one for its own forward
pass. So it includes the repeated steps and the snapshots. The machine was very busy, and the two
versions did not alternate. The sum of the gradient was the same to the last digit.

| | Three runs |
|---|---|
| With the watch | 10.7, 11.9, 7.8 |
| With the word | 5.8, 6.1, 5.8 |

## Tests within a turn

A `for_loop` can stop as well, by passing its state on unchanged. So the rule is now that a test which
rests on `wrt` and on the loop's state may not decide whether a number passes a turn unchanged. A
loop's own test is the case in which it decides that for all of them.

Each test is supposed true in all cells, and then false, and zeros and ones are followed through
selections and arithmetic. One test is taken at a time. Taking several together would ask the word of
an upwind scheme, whose `where(u > 0, u, 0)` and `where(u < 0, u, 0)` can both be zero.

A bisection may also add or subtract a step, and so never rest. A turn then takes in `wrt` only
through a test of the state, and that is asked about too.

The first rule followed a number only while it was exactly the old one. An independent test lost the
slope again with a floor, a clipped step, a logarithm or a mask after the skip. The second rule took a number
for skipped if an outcome left it no slope but from its own old value. Another independent test showed
that this refuses a spillway and an ice albedo, whose parameter is on one side of a threshold. So the
number must again pass unchanged, and floors, clips, `exp` and a second test are followed.

| Spared | Why |
|---|---|
| A selection between the two sides of its own comparison | It is a maximum, and has no jump. |
| A search whose test rests only on a flag | No real number of the state is solved for. |
| A number that reaches no result by a slope | A bisection may be the guess of `fixed_point`. |

**A wrong guess.** The question first moved to the client, beside that for custom rules. A program for
blocks has no ranks of its own there, so nothing was asked of it. It is the compiler's first step.
