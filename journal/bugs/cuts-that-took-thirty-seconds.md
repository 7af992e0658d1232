# Some cut links held a job for 30 s, where 8 are promised

**How it showed.** A machine that could not reach the holders of a job's inputs was left after 30 s or more. A cut between the taking of a
worker's call and the answer to its greeting took 32 s. A cut from the node that compiled for a lead would have taken 15 minutes.

**Found by** the review of 282d52d that listed the known bugs. A developer read the last from the code.

**Cause.** Each wait had one limit, which had to be long enough for a busy disk, worker or compiler.

**Fix.** Each now asks whether the other machine can be heard, apart from whether it has answered.

| Wait | Sign of life |
|---|---|
| A chunk that an epoch reads, or a borrowed compiler | A ping each second to the nodes that owe an answer. The wait ends when none has been heard for 8 s. |
| A worker's greeting | TCP's keepalive, which the other kernel answers however busy its worker is |

Shorter limits were the other way. They would have blamed machines whose chunks only queue behind others.

**Tests.** The simulation's scene `no store soon`, which was expected to fail, `a_read_gives_up_on_silent_holders_and_not_on_slow_ones` in the store, and
`a_call_that_is_taken_gets_more_time_only_while_the_other_machine_is_heard` in `comm`. The borrowed compiler has none of its own.

**Cost.** A read that takes over a second sends pings. A compiled job whose holders are silent for 2 s is made again.
