# A controller that missed a return to a backup undid what followed

**Seen.** Three controllers of 282d52d returned to a backup, worked on, and were upgraded. One had its disk of the life that was given up.

| That controller | What followed |
|---|---|
| It was off during the return, and was started for the upgrade. | Under every leader, the results since the return were unknown, a removed result was served, and an ended share was open. |
| It took part in the return, and was given that disk later. | The ledgers differed for good, and the answers changed with the leader. |
| The same, with both lives on this version | The present life was safe. The results that had been given up were served or unknown, depending on the leader. |

3106f26 does the same. When that controller is given the common backup, nothing goes wrong.

**Who found it.** A tester of the ledger.

**Cause.** Both lives use the same terms and indices, and the one that was upgraded has had more leaders. So its controller wins the election, and the others drop their entries as if those had never
been committed. Where the terms are equal, logs that differ seem to match. A release writes no transcript from which the other life could come back. The first row was seen again on real nodes: the controller
that had been off led, and the other two logged `ledger_went_back`.

**Fix.** A ledger keeps its *descent*: the calendar and the last stamp that the releases left it with (`ledger/descent.rs`). Before Raft starts, a controller compares its own with the others'. If most controllers
are of one other life, it writes a transcript of its whole log, and becomes a new node. The leader then [merges both lives](second-upgrade-forgets-results.md). With no such majority, it waits
and logs `controllers_of_another_life`. Only entries that are known to be committed count, since a deposed leader's last entries would look like another life.

| Option | Why not |
|---|---|
| A transcript from every controller at every upgrade | Every ordinary upgrade would end in mergers, and logs that seem to match would still differ. |
| Comparing the ledgers' present calendars | A merger rewrites them, so a controller that is only behind would seem to have parted. |
| Letting one of two tied controllers give way | The other would be left with no majority. |

**Test.** The scenes `missed return`, `late life` and `tied lives` start from folders that 282d52d wrote (`tests/released/record_lives.py`). `one life` has a controller that is only behind.

**Cost.** The cluster format is 45, and a controller's status carries its descent. Each of several controllers applies its log once more when it starts. One controller of each life has no leader until the third starts.

**What it cannot see.** Version 0.1.0 has no calendar, so two lives of it are told apart only if the earlier one was upgraded. A controller that has lost its note of what was committed knows only its snapshot to be so.

**Still open.** The third row has no known cause, and no test. A scene of the simulation passed on 200 seeds, and a test on four real nodes passed three times. Twelve more runs on three real nodes, ten of them with
the same leader in both lives, gave the same list of users under every leader. Controllers that all start together vouch for one another and so [draw no new term](two-lives-share-a-term.md), which may be a lead.

## Since

[Named lives](../lives.md) have replaced this fix, and most of its tests.
