# A drain ended while the machine had the only copies

**Seen.** `drain` said that three machines could be switched off, and 0 of 5 results were left. New results
were also saved onto drained machines.

**Who found it.** The review of 282d52d that listed the known bugs.

**Cause.** Repair counted a copy on another draining node, and asked only for as many copies as there were nodes up.

**Fix.** A draining node never counts as a copy, and its shelf refuses new chunks. It is drained once two nodes
that stay have everything, or all that stay if those are fewer. It waits for nodes that are down or full.

**What went wrong.** Writers skipped drained nodes but still counted them when they chose how many copies to
require, so draining one machine of two stopped the other. A tester found that. A drain also waited for ever
for a third copy on a full disk. Once it no longer did, seed 4 of `full drain` showed a machine that stayed drained after its
heirs had been drained too. It now counts as draining again while it has a chunk with under two copies elsewhere.

**Test.** `a_drain_ends_only_once_two_nodes_that_stay_have_everything`, and the scene `full drain`.

**Cost.** A drain does not end while the machines that stay are down or full.
