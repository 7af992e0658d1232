# A second absence of a checkpoint's holders was not waited for

**How it showed.** Both holders were away for 8 s, and again two minutes later. The second time the job went back to its first step.

**Found by** the review of 282d52d that listed the known bugs.

**Cause.** The deadline of the first absence stood until the job's next checkpoint.

**Fix.** It also goes once the job's ranks have run for 2 s, which shows that they have read the checkpoint. Dropping it as soon as an epoch begins would
let a node that keeps restarting put it off for ever.

**Test.** `each_absence_of_the_holders_of_a_searchs_state_is_awaited_afresh` in the controller, since [only a search still waits](../absent-holders.md). **Cost.** None.
