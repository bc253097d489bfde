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

[The manual](../docs/backup.md#speed) has the figures. The median rates are just under their target, and a full backup at first raised the p99 of writes five to eight times, against a target of 1.5.

The wrong guess was that the budget for long reads would be enough, since the rest of the work can go no faster than the reading. There were three suspects, which [were tried later](backup-latency.md):

- The pages count as scans, which may spend ten seconds of saved time in one burst. Queries had the same trouble, and were given a class that saves nothing.
- Encoding and compressing are not charged to the budget, and never yield within a block.
- In the benchmark, the syncs of large files share a disk with the Raft logs.
