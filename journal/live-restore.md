# Restoring some spans into a running cluster

## The problem

Damage that was noticed after the retention window could be mended only by restoring a whole second cluster, exporting from it and importing. For one tenant of a 40 TB cluster that is absurd, and an import is not atomic and deletes nothing.
The restore had to appear at one timestamp, be exact under concurrent writers, never revive an erased key, and be possible to take back. It also had to add as little protocol as it could.

Releases 0.4.0 and 0.5.0 made it of ordinary transactions, as the next three sections tell. It has since [become a fix](#as-a-fix).

## The options

| Option | Verdict |
|---|---|
| A job that fences the spans, logs sorted runs at one timestamp, and decides, as a rewind does | Not built. It is atomic at any size, but needs a new kind of lock, an abort that removes versions and mends the index, and rules for splits, snapshots, feeds and backups. The spans would also wait for as long as the data takes to load. |
| One transaction of the differences, on the condition that the spans are unchanged | Exact, and adds the least history. A steady writer starves it. |
| One transaction that deletes the spans and puts every row | Exact, and cannot be starved. It rewrites keys that were right, and see below for its other cost. |
| Freeze the spans, then write the differences | Not built. Writers get errors instead of a short wait, and no filter can choose every writer but one. |
| The second, falling back on the third | Chosen. |

So the write path has nothing new. Feeds, backups, rewinds, erasures, freezes and rights treat a restore as the transaction that it is. An erasure that races with it is safe because no transaction can write an erased key.
What is new is a way for nodes to read a backup's rows for a client, and a small record for the audit log and for resuming.

The limit of 10,000 keys counts the backup's rows, and not the differences. Counting differences would admit far larger spans, but only while they are quiet, and only after reading all of them.
A limit that depends on traffic cannot be previewed. This one refuses 500,000 keys in 31 to 64 ms.

## Reading the backup

A backup has a version for every change, including those of rewinds and span deletes. So a row is its key's newest version up to the moment in any file, and no engine is needed.
A merge of iterators would hold a block of each of a day's 1,440 increments. The node instead adds files in any order, and drops its highest keys whenever it has over 4 MiB.
The client carries the list of files from one request to the next, so nodes keep no state, and the manifests are read once.

## A wrong guess: that the fallback is cheap

The first version, 9c41ead9, replaced a part of 10,000 keys after two failed patches. But a transaction's span delete is recorded without the keys that it also puts, so that was 10,001 pieces. Each page of a backup or a plan reads all of its range's pieces.

These are single runs on a busy machine, with 300,000 keys in one range and about 1,500 random writes a second.

| | Replace after two tries | Halve the part, and replace only at 100 keys |
|---|---|---|
| Keys that differed | 5,059 | 4,755 |
| Versions written | 44,409 | 4,755 |
| The command, with its preview | 2.4 s | 1.7 s |
| Taking it back | 0.99 s | 0.20 s |
| The next full backup, which took 0.29 s with no restore | 2.4 s | 0.28 s |

Only four parts were replaced there, so a large busy range would have made backups crawl for a whole window. Halving works well because it halves both the keys that can conflict and the time in which they can.
A part grows again by a quarter after each success. A restore that is a single transaction is never halved, so it can still leave 10,000 pieces, once.

## The speed of the restore in parts

These are six runs of that design, on one idle AMD EPYC machine, with three nodes of two cores each. The backup was in a local folder, and had 500,000 values of 200 bytes and 100 increments. Every key had been damaged.

| Keys | Preview | Restore |
|---|---|---|
| One | 11 to 29 ms | 16 to 28 ms |
| 9,000 neighbours | 39 to 66 ms | 67 to 117 ms |
| 9,000 scattered keys | 0.41 to 0.49 s | 0.43 to 0.53 s |
| All 500,000, in parts | 1.5 to 1.9 s | 4.4 to 5.9 s |
| All 500,000, refused for lack of `--in-parts` | | 31 to 64 ms |

## As a fix

Once [a fix had one timestamp](drafts.md), the first option cost nothing new. A restore is a fix whose keys are each decided alone: the node that leads a range compares a page of it with the backup's, and stages what differs.
Parts, resuming, the fallback, and the checks for a rewind between two parts all went, with 700 lines of the client. The nodes still answer a client of 0.5.0, until those are refused.

**What came after the damage.** A key that exists says when it was written, however long ago. Only deletions are forgotten. So the job's time is the end of the damage if the ranges still have that, and otherwise the latest backup's moment.
The backups are read for the time between, through as many chains as it takes. A full backup has a window of history, so it is preferred to a day of increments. A span delete over an absent key counts, since a tenant that was deleted by mistake may later be deleted on purpose.

**The last round must not wait for the store.** A changed key needs its backed-up value again, inside the fence, and that can take a request for each increment.

| Option | Verdict |
|---|---|
| Stage every key, so that a change needs nothing | Keys that were right would get versions. |
| Infer the value: what is staged, or else what the key held | A round that fails may have retracted it, so the coordinator would have to remember every changed key. |
| Each node keeps the pages that it has read | Chosen. It also lets a preview, its samples and the commit share one reading. A restore that outgrows the cache is slower, and still right. |

## Checks

The simulator's restorers pick moments that they once scanned, some of which only the backups still have. Each restore that the cluster lists is compared with that scan, and with a feed of what has changed since the damage.

### The check of `--until`

The simulator's check read only a feed, which does not say what a repair has switched. So it accepted either answer for 20 of 390 keys that a rewind had put back, in 60 storms. It did the same for any absent key of a tenant that had ever been deleted whole.
It now lists the switches and the span deletes as a backup does, and replays each key forwards, where the restore walks backwards. Each rewind's list must also give the value that it left. Replaying on the model of rewinds would have been more independent, but that model has no erasures.

In 1,320 runs it judged 34,333 keys, and left 17 open. In each of these the key has the value that the damage left, and the restore's own rule is approximate:

- The way to the key's state led through a plain rewind to before `--until`, or through more than 15 versions, or a span delete has been taken back. The restore may then keep and list the key.
- A repair directly follows a plain rewind, and happens to give the value from before that. The restore takes it for an undo, and may write the key. I first demanded that it keep it, and one run in 300 failed. No later write was in force, so the promise held.

## Finer rules

These hold in 0.6.0. [The manual](shorter-manual.md) leaves them out.

Both print the restore of the likeliest damage, with all the keys of its transactions, and warn of any time that nothing holds, or a backup that they had to leave out. In Go, start at `client.OpenBackupHistory`.

- A missing or damaged file: It uses a later chain that holds T, or else names the file and writes nothing.
