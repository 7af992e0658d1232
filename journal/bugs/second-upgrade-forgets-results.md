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
with its old command, which undid later limits and shares. They now count so only if the shorter life has taken a job. If it has not, the longer life's hold, since a
life that has only changed a rule has the same stamps as one that has idled.

**Test.** `a_release_that_has_gone_on_from_a_copy_loses_no_result_to_the_first_upgrade`, and on the other side
`a_copy_from_before_an_upgrade_brings_back_nothing_that_was_removed`.

**Cost.** The results of the life that was given up are listed again, as lost if their bytes are gone. If both lives took jobs, a share stays only if both have it,
the present ledger's limits hold, and a job that only one has cancelled runs again. Version 0.1.0 has no calendar, but its stamps are dates, so it uses none twice.

**Still open.** The tester of the fix found that both lives count, where the operator meant to give one up. A job that was saved in both and removed since the return comes back,
and an older result that the first life removed goes. The ledgers do not say which life was meant, as the first option shows, and mergers let a claim in one life outlast a removal in the
other so that nothing is deleted on a doubt. The test is `a_removal_since_a_return_holds_against_the_first_upgrade`.

Rules can go back too, since a release does not date them. If the shorter life has no job left, its rules give way, so a share or a retention that it had lifted
returns. And a backup from just before the upgrade, once started with the old command, is the longer life, so its rules can undo later ones. A tester of the ledger found these, and they were
there before the fix. Holding each rule against its value at the copy would settle them, but neither ledger has that. **No fix was tried**, since there was no time to change the merger safely.

| What that tester did | What followed | Test |
|---|---|---|
| Returned to a backup but for one node's folder, ended a share, lifted a retention, kept no new job, and upgraded again | The guest read the result again, and the old retention deleted it. | `an_ended_share_and_retention_stay_so_through_a_second_upgrade`, `a_limit_since_a_return_holds_against_the_first_upgrade` |
| Let a restored lone controller idle on the old command for longer than the release had gone on, in which it had taken no job | The same, and results that were saved since the upgrade were deleted too. | `a_backup_that_idles_on_a_release_deletes_no_later_result` |
| Restored a lone controller from just before the upgrade, and started it once with the old command | A later limit, share and `drain --undo` were undone. | `a_backup_from_just_before_an_upgrade_undoes_no_rule_if_a_release_starts_it` |

With several controllers, [the logs themselves can be mixed](controllers-from-two-lives.md).
