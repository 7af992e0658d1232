# A second upgrade forgot the results that were saved since a return

**Seen.** An operator copied the folders, worked on, upgraded, went back to the copy, worked on with 282d52d, and upgraded again. One transcript of the
first upgrade was left. The merger took the results since the return from their owners, and deleted them if the release had run for long.

**Who found it.** A tester of operators' acts.

**Cause.** A release draws no eras, so its moments were judged by their stamps alone, and a copy uses those again.

**Fix.** Every leader of 282d52d notes in the calendar how far the date is from the stamps, to the microsecond. Two ledgers have therefore parted by the first
entry after the last that they share. If both have released stamps past it, neither knows the other's. The merged ledger remembers that stamp.

| Option | Why not |
|---|---|
| Never taking in the first upgrade's transcript | A controller that is restored with its old command looks the same, and there the transcript has the real results. |
| Distrusting all released stamps | A backup from before the upgrade would bring back what has been removed since. |

**What failed.** At first the rules and jobs of both lives always counted as changed, since a release does not date them. The tester of that fix started a restored controller once
with its old command, which undid later limits and shares. Jobs now count so only if the shorter life has taken a job. If it has not, the longer life's hold. Rules did
the same at first, which was [wrong](#old-rules-and-removals-came-back).

**Test.** `a_release_that_has_gone_on_from_a_copy_loses_no_result_to_the_first_upgrade`, and on the other side
`a_copy_from_before_an_upgrade_brings_back_nothing_that_was_removed`.

**Cost.** The results of the life that was given up are listed again, as lost if their bytes are gone. If both lives took jobs, a share stays only if both have it,
the present ledger's limits hold, and a job that only one has cancelled runs again. Version 0.1.0 has no calendar, but its stamps are dates, so it uses none twice.

## Old rules and removals came back

**Seen.** The tester of that fix, and a tester of the ledger, found that the wrong life's rules could hold.

| What they did | What followed | Test |
|---|---|---|
| Returned to a backup but for one node's folder, ended a share, lifted a retention, kept no new job, and upgraded again | The guest read the result again, and the old retention deleted it. | `an_ended_share_and_retention_stay_so_through_a_second_upgrade`, `a_limit_since_a_return_holds_against_the_first_upgrade` |
| Let a restored lone controller idle on the old command for longer than the release had gone on, in which it had taken no job | The same, and results that were saved since the upgrade were deleted too. | `a_backup_that_idles_on_a_release_deletes_no_later_result` |
| Restored a lone controller from just before the upgrade, and started it once with the old command | A later limit, share and `drain --undo` were undone. | `a_backup_from_just_before_an_upgrade_undoes_no_rule_if_a_release_starts_it` |
| Returned to a backup that had a result which the first life had removed, worked on, and upgraded again | The result was deleted again. | `a_result_that_a_return_has_regained_outlasts_the_second_upgrade` |

**Cause.** The longer life's rules held, but a life's length says nothing of its rules. It was thought that a life which has only changed a rule looks like one that has idled.
That was wrong: both releases keep the numbers of the latest 10,000 changes, so as to carry out none twice.

**Fix.** A life has only idled if it has taken no job, and the other ledger has the number of its last change. Its rules then give way, however long it ran. If neither has only idled, the
longer retention holds, and a share stays only if both have it (`a_share_that_one_life_has_ended_stays_so_whichever_has_run_for_longer`). If the present ledger has done more than idle on a release,
it keeps every result that it has, whatever the other life removed.

A tester of this fix restored a backup from after the upgrade, but before the lives were merged. It counted as a life of its own, and undid a removal and a limit.
A ledger is now judged by an old fork only if it remembers one itself (`a_backup_from_before_two_lives_were_merged_undoes_no_removal`).

**Cost.** If both lives were used, a share that only one has opened ends, and a retention that only one has set is lifted. If a restored lone controller takes a job or a change on the old command,
the results that were removed since its backup are listed again, as lost if their bytes are gone. The same follows if it is merely started so, with a backup that is over 10,000 changes old.

## Still open

Both lives count, where the operator meant to give one up. A job that was saved in both and removed since the return comes back, and so can a drain or a limit that only the first life has.
The ledgers do not say which life was meant, as the first option shows, and mergers let a claim in one life outlast a removal in the other so that nothing is deleted on a doubt.
The test is `a_removal_since_a_return_holds_against_the_first_upgrade`.

A return that is upgraded with no job and no change has the very ledger of a lone controller that was restored. So all that the first life did holds there, with its removals, retentions and shares.

With several controllers, [the logs themselves could be mixed](controllers-from-two-lives.md).

## Since

[Named lives](../lives.md) have replaced this fix, and most of its tests.
