# Backups and restores

## The problem

A rewind needs the cluster's own disks, and history from inside the retention window. Nothing survived the loss of those disks.
An export is no substitute. It has values but no history, so a cluster that is lost in the middle of an incident would come back with the damage and no way to repair it.

## A backup is a read of versions

| Option | Verdict |
|---|---|
| Copy Pebble's files | Not built. A node's tables mix all its ranges, hold three copies across the cluster, and include locks and unsettled markers. An increment would follow compactions, not writes. |
| Ship the Raft logs | Not built. A restore would have to replay splits, prepared transactions and fences across thousands of logs, in every format that they ever had. |
| Read every logical version in an interval | Chosen. It is an ordinary read as of a timestamp, so it already waits for locks, follows splits and is never partial. |

The price is CPU, since every version is decoded and encoded again.

Receipts of idempotency keys are not versions, and are stored by key. Listing an increment's would have read a day of them each minute.
They now count in the interval of timestamps that each block records, so older blocks are skipped.

## The store needs no locks

The first design created each manifest only if it was absent, which not every store or network file system can do. That proved unnecessary.
A manifest says that some files hold the commits in an interval, and that is true whichever coordinator writes it. Data files never share a name.

Manifests alone cannot show that the newest one has been lost, and a restore would then silently give older data. The catalog is there for that.
It is only a lower bound, since a replaced coordinator may write an old one, so readers add what a listing finds.

## Each file covers one span

Giving each node a file for the ranges that it leads would put every range's span in every manifest: an estimated 5 MB a minute for 80,000 ranges, which each node of a restore must read.
So an increment gives each node one contiguous stretch of keys, read over the network. A full backup has a file for each range, written by a node that has a replica.
A node ends a file after five seconds, which tells a slow request from a stalled one and bounds what a crash loses.

## Increments go on during a full backup

A full backup of 40 TB takes many minutes, and the aim is to lose at most two. The first version ran one backup at a time, so it missed that aim once a day.
A full backup now pauses whenever the old chain is due an increment.

The test for that found a second mistake. If a full backup took longer than `--full-every`, the next was due at once, and no chain was ever brought up to date.
In the simulator, with a period of one second, the latest backup was 16 to 32 s old. A schedule now never takes two full backups in a row.

## The backup's pin is not the users'

At first it was an ordinary pin. The black-box test failed at once: a read 6 s outside the window was answered, because a dead node had held the backup up.
The answer was right, but how far back users can read should not depend on the health of a store. That pin now holds collection back and allows no other read.

## A restore fills the replicas before they exist

Sending the data through Raft would write it twice, and at old timestamps into a live range. Instead each founder reads its own ranges from the store, and no node enters the cluster until all have finished.

Merging a day's 1,440 increments would hold a block of each in memory for every range being loaded. So only the full backup goes straight to tables, and increments go through batches in any order. Two things then depend on order:

- A span delete appears again in each increment whose rewinds switch it. Increments are loaded newest first, and the first piece seen wins.
- An increment may begin a key with an earlier rewind's version, without the list of what that switched. It must not replace the whole one.

Small ranges first went through the code for snapshots, which flushes the engine for each. A million rows in 2,000 ranges took 21.7 s from a full backup, and 2.7 s from an increment.
Without those flushes the two took 4.1 and 4.4 s, on a busier machine.

## How it is checked

Comparing scans would miss everything that only a later repair reads. So the simulator's restored cluster inherits the old one's record of commits up to the moment, has a storm of its own, and is judged by the same model.
Of the first 1,000 seeds, three found [a wrong answer](bugs/restored-range-denied-old-rewinds.md). One found that a restore which finished after its client had gone was reported as a plain refusal. The next 1,500 passed.

A test that damages each file in turn found that a node reported its failure of one try to the next, after the file had been put right. Failures now belong to one try.

## Compression

Each ran once, on a crowded machine, with a ledger of 319 MB. The sizes are exact, and the rates are rough.

| | Backup's size | Backup, MB for each CPU second | Restore, likewise |
|---|---|---|---|
| S2 | 154 MB | 115 | 102 |
| Zstandard at its fastest (18375c52) | 83 MB | 68 | 94 |

S2 stays, since two cores could not reach 150 MB/s with the other. It costs nearly twice the storage, so the choice deserves another look if that matters more.
With S2, one run against SeaweedFS on the same machine gave 130 and 89.

## What is still missed

[The last section](#speed-at-release-050) has the figures. The median rates are just under their target, and a full backup at first raised the p99 of writes five to eight times, against a target of 1.5.

The wrong guess was that the budget for long reads would be enough, since the rest of the work can go no faster than the reading. There were three suspects, which [were tried later](backup-latency.md):

- The pages count as scans, which may spend ten seconds of saved time in one burst. Queries had the same trouble, and were given a class that saves nothing.
- Encoding and compressing are not charged to the budget, and never yield within a block.
- In the benchmark, the syncs of large files share a disk with the Raft logs.

## The finer rules, at `8fa4fda2`

A URL holds the backups of one cluster, and any other is refused. That includes a cluster restored from them, which needs a new URL.
The first cluster to use a URL has it, even if it never finishes a backup. If two begin at the same instant, both may be refused.
A URL that the cluster has used, and that now looks empty, is refused too, since its share may not be mounted. A schedule waits for it to return. To start afresh there, stop any schedule and run `ebb backup forget URL`.
If a share goes while it is in use, nothing is written to its mount point or read from there. A scheduled backup goes on when the share returns. Any other backup, or a restore, may fail, and you then run it again.
A first backup to a folder needs the file `.ebb-backups` in the `--backup-root`, since nothing else tells an empty share from its bare mount point. Create it once, while the share is mounted.
So the root must be the share or lie within it, and not be a folder above its mount point. `ebb dev` creates the file itself. Later backups to that URL, and restores, do not need it.

With `--keep 30d`, a chain is deleted once its last moment is 30 days old. The newest chain and the latest moment are never deleted, and without `--keep` nothing is. A backup that is failing deletes such chains too, so a full destination frees itself. Do not delete files by hand, or `verify` reports them.
Before any chain is deleted, one node reads every byte of the latest. If that is damaged, the others stay, and a full backup follows. A schedule's increments go on during the reading, and a backup without a schedule waits for it.
After the clock jumps ahead or the whole cluster has been stopped, ages catch up at twice the normal speed, so chains stay longer for a while.

A restore into the running cluster **holds** the chains that reach its moment, at all of the cluster's URLs, and they do not expire. A hold lasts for about an hour after the last read, a preview's included.
`ebb backup` shows the oldest hold, and `ebb backup release` ends them all.
Only the cluster that takes the backups knows of holds. Before another cluster restores an old chain, restore from a copy or lengthen `--keep`.

A backup is an ordinary read of the past, so it stops no traffic, though a full one slows it. It carries on if the command is interrupted or any node fails.
While a full backup is slow or keeps failing, the chain before it still gets its increments.

A schedule holds a pin, so that it can go on with an increment after an outage of the store. That pin does not let anyone else read further back.
After a day without progress the pin expires, and the next backup is a full one.
A schedule never gives up. A backup without one fails after a minute of errors, and is an increment only if the last was taken within the retention window.

Every node loads its own replicas, and none serves until all have finished. It uses the oldest chain that holds the moment, since that has the most history. If a file is missing or damaged, it tries the next such chain, if that is known to have the same history. The first one after `backup stop` is not. If none is left, the command names the file, and the nodes stay empty.
It also stops if a disk has under 256 MiB left.
The restore goes on if you interrupt the command, and waits out a store that is down. Run the same command again to follow it. If its `--at` was an age such as `-5m`, give the timestamp that it printed instead. A node that restarts loads its share afresh.

| | In the new cluster |
|---|---|
| Keys and history | As of the moment, with the same timestamps, tags and users. The pin `restored` keeps all of it for a week, **and all that is written meanwhile**. `ebb status` lists it as `collection held`. Run `ebb pin release restored` once you have made your repairs. |
| Rewinds | Those that had committed can be listed and undone. Later or unfinished ones are listed as cancelled. |
| Idempotency keys | A write that was restored is not applied again. One that was lost is. |
| Audit log | That of the newest backup at the URL, whatever the moment. |
| Users | Those of the **newest** backup at the URL, whatever the moment, so a revoked token stays revoked. The root token comes from the new nodes' certificates. |
| Settings, ranges, named pins, checks and freezes | Those of the first backup at or after the moment. Flags replace settings and add split keys. Pins last for at least a week, and start no earlier than the restored history of their keys. |
| Spans without dates | Kept. |
| Erasures | All that the old cluster made, even after the moment or the last backup. Their keys are left out. |
| The cluster's id | New. Restart long-running clients, and change `EBB_CLUSTER`. |
| Feeds and watches | Not restored. The old cluster's cursors are refused, for feeds and listings. For as long as its greatest lag, a named feed can be added only with a time to start from. Have its consumer scan the keys again, and run `ebb feeds add` with `--from` the time of that scan. |
| The times between the restored moment and the end of the restore | Refused as too old for a read, a diff, a plain rewind, `unchanged` and a feed's `--from`, since the old cluster may have had other data then. For etcd's clients they are compacted, so watchers list their keys again. A timestamp names no cluster, so if the old cluster runs on after that, restart the clients that you move. |
| Backup schedules | Not restored. |

A moment needs only the files of its own chain up to that moment, and the list of erasures. If the newest backup is damaged, `ebb backup list` shows what is left, and `--at` restores a moment of that.
The users and the audit log then come from the newest backup that has them whole. A later one may have revoked a token, so only root's works until you have checked `ebb users` and run `ebb ranges confirm users`.

### Speed, at release 0.5.0

These are three runs on one idle AMD EPYC machine. Three nodes had two cores each, and shared one disk with the backup folder. The ledger's 511 MB of versions took 246 MB in the backup.
Rates are for each node, before compression.

| | Runs | Target |
|---|---|---|
| Full backup, idle | 92, 147 and 157 MB/s | 150 MB/s |
| Restore, until the cluster serves | 127, 139 and 151 MB/s | 150 MB/s |
| An increment of about 10,000 transactions, 3.7 MB | 138, 133 and 104 ms | |
| An increment of nothing | 34, 32 and 35 ms | |

A full backup gives way to traffic. In six runs with 500,000 invoices, the p99 of 2,000 transactions a second was 7.5 to 10 ms when calm, and 11 to 17 ms during the backup.
That is 1.4 to 2.1 times the calm's, against a target of 1.5. The backup then took 2.2 to 2.7 s, and a long one has not been measured.

```sh
go test -tags integration ./test/backup -run none -bench Folder -benchtime 1x -invoices 800000
```
