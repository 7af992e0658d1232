# Saying that a result is lost

## The problem

After three disks had gone, `status` said saved, `submit` gave the dead id, and HTTP answered 503 for as
long as any machine was down. `verify` passed with no copies when only the result's label had gone. Nothing
ever compared the ledger with the store. The simulation's scenes `rot`, `absence` and `unasked` failed
on all 12 seeds each with the old code.

## When to say it

A destroyed machine looks like one that is booting. Waiting for certainty means waiting for ever, since in
a large cluster some machine is always down. So a result is lost once no machine that is up has it, and
either every absent machine is drained or has been away for five minutes, or the result itself has been
missing for that long. Five minutes is a guess at a reboot, and was not measured.

## What to do about it

- **Turn the receipt back into a job, with the same id.** That is the tidier for users. But the
  verdict can be wrong, and if the new run were cancelled, a result whose holders then returned would
  have no receipt. It was not built.
- **Chosen: change nothing that is stored.** The loss is the leader's observation, and is taken back when a
  copy is seen. A submission becomes a fresh job whose number comes from the lost result, so all who ask
  share one run.

A status lists the holders' folders, and reads nothing. A submission that would reuse a result reads one
copy, since only that shows damage. A job that is saved while its client waits is not looked for.
