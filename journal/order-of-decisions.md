# The order of decisions, through backups and restores

Dates cannot order what two clusters have decided, and stamps mean nothing outside their ledger. But
each leader draws an era, so an era and a stamp name a moment everywhere.

## Limits and shares

Each single limit and share has the moment of its decision. A backup holds those, and how far into
each era its cluster's knowledge went. A restore keeps both. Of two decisions, the later is the one
whose cluster knew the other. If neither did, the lesser share holds. What was
decided on the cluster itself always stays.

| Option | Why not |
|---|---|
| The last backup to be restored wins | It opens shares that were closed. |
| Whatever a restore sets counts as set here | A newer backup could then not close a share. |
| The backup's eras count as the ledger's own | A merger would take the backup's unfinished jobs, and results that were never restored, for removed. |

A release's backup has one moment for everything, so two of them are ordered only within one era.
Retentions [are not ordered at all](retentions.md).

## Tokens

A token carries the number of its user's last revocation in each era, and is void if the list has one
that it lacks. A random id for each revocation would do too, but a token would then grow with every
revocation, and not only with every leader that made one.

By that rule alone, a restore would void what the new cluster had granted. So it also notes that the
revocations which it brings spare this ledger, and this life of it, if the backup knows no token of
theirs. These notes are entries of the same list, and so reach every copy and every later backup.

A revocation that a node hands back spares nothing. That node may be of a life that revoked later
than this one granted.

## Old logs

These rules change what logged commands do. Each entry now names its `Edition`, and an entry of a
release is applied under the old rules. Twins of five commands would have done the same with more code.
