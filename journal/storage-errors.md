# Storage errors: wait, damaged or stop

## The problem

Each caller guessed. The log took every error of redb's for damage, a lock included, and a lone
controller then deleted its queue. A resume took a full scratch disk for a bad checkpoint. The shelf made
the opposite mistake: `EIO` was a passing error for ever, so a bad sector was never repaired.

## The rule

Only proof is damage, and one function says what is proof. `EIO` is the hard case, since a bad sector and
a network file system's bad moment give the same number.

- From a write or a sync it is never damage. Redb does not say which call failed, so after 20 s of
  failures the log is read through once, and only a failed read condemns it.
- From a chunk's read it starts repair at once, but the file is not deleted, since it may be the last copy.

The first version called such a chunk missing after three tries in a row. That was wrong twice. A few
seconds of failed reads cost a lone node its checkpoints, and could have emptied a page of the archive; a chunk
now gets 10 s. And the file that was kept still showed in listings, which the search for lost results trusts.

## Revocations

A token proves itself, so forgetting a revocation lets its holder in. Voiding all tokens when a log is lost
would be safe, but would lock every user out. Instead each node keeps a list that only grows, the leader syncs its
own before it answers, and any node gives the ledger back what it lacks. A lone controller whose log and
list are both damaged does not start.

## Evidence

Each fix was undone in turn, and its scenes run with 8 seeds.

| Undone | Scene | Seeds that fail |
|---|---|---|
| A lock is waited for | `locked`, `hiccup`, `errors` | 8, 8, 5 |
| The log's `EIO` is waited for | `outage` | 8 |
| A resume tells its own disk from the checkpoint | `full` | 8 |
| A chunk's `EIO` is damage | `sector`, `lone sector` | 8, 8 |
| But only after 10 s | `blink` | 8 |
| Revocations are kept apart | `revoked` | 8 |
| Old formats are read, and newer ones refused | `upgrade`, `downgrade` | 8, 8 |

Two checks were wrong at first. `errors` counted a log whose very first sync had failed, which redb leaves
with no header and which never held anything. `upgrade` looked for the restarted job's first
checkpoints only after the faults, by when it had passed them; it now watches throughout.
