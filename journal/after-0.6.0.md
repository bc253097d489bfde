# Taking in the work that followed 0.6.0

## The problem

About 800 files of work had been written on top of `8fa4fda2` before that commit was released as 0.6.0. It never landed, because one racy test failed, and only its final tree was kept.
It treated cluster version 6 and disk format 4 as its own. So it sent requests that a node of 0.6.0 refuses, and stored records that such a node cannot read, as soon as the cluster was at version 6.
It also had one new setting, in a release that is to add no feature.

## The options

| Option | Verdict |
|---|---|
| Drop it | It fixes a dozen wrong answers, and its undo is the one that passed the hard case at 301 GB. |
| Pick the fixes out of it | Renames run through 400 files, and the separate commits are lost. Each pick would be a rewrite with no test run behind it. |
| **Take it whole, gate what it changes, and take the feature out** | Chosen. |

## What was gated

The way to find them was to compare `api/` and `gates.go` with the release's, and then every use of an old gate. Four gates were new and only had to move to version 7: `GateOtherRanges`, `GateBackupPurge`, `GateIfNewest` and `GatePinGrants`.

One was hidden. The undo's caches had been added to `GateAbridged`, which 0.6.0 opens. In a rolling upgrade, a large undo would have sent `UseCache` to nodes that do not know it. They now have `GateCensusCaches`.

The work also deleted things that 0.6.0 still does: decisions carried in the applied record, and their removal with the range's next command. Release 0.5.0 does both too, so the code that reads and applies them had stayed.

A folder now has format 3 at cluster version 5, format 4 at version 6, and format 5 otherwise. So a node can go back to its release until the version rises, and is refused by it afterwards, before the store is opened.

## What was taken out

`--together`, which made splits fall [between tenants](tenants-together.md). I first kept the purge of backups, since erased bytes there are a known bug. [It went too](backup-purge.md#why-it-was-taken-out), once an independent test had tried it.

## Checks

`test/stored` has folders and backups that 0.6.0 wrote. `test/upgrade` rolls a cluster of 0.6.0 under both releases' programs, goes back, and makes a fix and a backup with each build's command at each step of the roll.
