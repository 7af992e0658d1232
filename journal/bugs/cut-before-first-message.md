# A link that was cut from the start took 33 s to notice

**How it showed.** Two machines' workers could not reach each other when a job started. It left the link after 33 s, where 8 are promised.

**Found by** the review of 282d52d that listed the known bugs.

**Cause.** A call that was not yet open had four times as long, because the worker that is called may not have begun.

**Fix.** Only a call that the other machine has taken gets that time. Its kernel takes it, however busy the worker is.

**Test.** `a_link_that_is_cut_before_its_first_message_is_given_no_more_time` in `comm`.

**Cost.** A network that loses a call's first four packets now costs a recovery. A cut that falls between the taking of a call and the answer to its
greeting, which are usually milliseconds apart, is [another bug](cuts-that-took-thirty-seconds.md).
