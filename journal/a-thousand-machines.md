# A thousand real machines

## The question

Every target had been tried with 1,000 nodes as processes of one machine. There they share 30 cores, so a crowd of retries is slowed by its own cost, and no packet is ever late.
Does it all hold when each node has a core and a link of its own, and the leader has only one core, which it shares with a rank? The leader's load and the time-outs both go by the number of nodes,
so no smaller cluster answers that. The scripts were rehearsed on 400 processes, and on 9 real machines.
