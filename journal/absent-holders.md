# A job does not wait for a checkpoint's holders

## The problem

A job waited for absent holders for as long as it had run, between 2 and 30 minutes, and then gave the checkpoint up. On spot machines they never come back. Two neighbours
that went within 3 s cost 125 s of idling and then all progress, since the same pair held a part of every checkpoint. And each lost anchor began a wait of its own.

## Waiting

| Option | Verdict |
|---|---|
| Wait once for each absence, and less long | Any wait is wrong for a machine that is gone, and any limit is wrong for one that reboots slowly. |
| Give the checkpoint up at once | A pause of two machines would cost hours, as it [once did](recovery.md#where-the-copies-go). |
| Survey all checkpoints before each start | Every recovery would pay for listing up to 65,536 pieces, and would drop anchors whose holders are back before they are needed. |
| Let a block fall back to another anchor | All blocks must follow one schedule. |
| **Chosen:** at the first failed read, survey all, and set aside those that cannot be read | It costs one more start, however many are gone. |

The store keeps what is left of a checkpoint that has been set aside, until the job has a later one. Meanwhile the lead looks again at each change of the members, and at
doubling intervals. If it can read one that is ahead of the job, the ledger takes that up and ends the epoch in one command. It must be one, since the epoch's next checkpoint would drop all later ones.
The lead has the holders read the pieces first, because a failing disk may list what it cannot read, and the job would then go back and forth.

Holders that are up but out of reach are still waited for, since other machines may reach them. So is the state of a calibration's search, which promises to repeat no gradient.

## Where the copies go

With two copies, some pair of machines holds both, wherever they are put.

| Option | Bytes sent | A pair of losses costs |
|---|---|---|
| The next neighbour, as before | 1 | Every checkpoint and anchor |
| Three copies, as from 20 nodes on | 2 | Nothing, once the third is made |
| **Chosen:** the next neighbour and the next but one, in turn | 1, and the fixed parts once more in each stage | One checkpoint, and half of the anchors |

The fixed parts are shared by many checkpoints, so they get three copies. The turn is in the group's serial, so that readers and repair need no table. The lead picks the
serial by the last checkpoint that an epoch can begin with, since a plain count would let anchors among repeats put two of those on the same side.
Three nodes have too few pairs for this, and with zones the second copy goes where the zones need it. The cost in time was not measured.

## What is left

- A lost anchor still costs one start. A lead could look for it in the background, and have all blocks change their schedule at one boundary.
- A job that has gone back to its inputs has forgotten that it needed the careful adjoint. When it finds that out again, it drops what it had set aside.
