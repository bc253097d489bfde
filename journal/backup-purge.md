# Purging erased keys from backups

**No release has this purge.** The commit "backup: take out the purge of erased keys" has its code and its model, and [the last section](#why-it-was-taken-out) says why.

## The problem

An [erasure](erasure.md) wrote its spans to each destination, and restores left those keys out. The bytes stayed in the earlier files, and without `--keep` they stayed for good.
A test showed it: after the purge, a search of the backup folder found the customer's value.

Backups cannot be made again, and the store has no locks and no compare-and-swap. Until now that was safe because no file ever changed.

## The options

The plan was the second row. Its model failed twice within five steps, so it was never built.

| Option | Verdict |
|---|---|
| Take a full backup, and delete the earlier chains | It loses every earlier moment of all other customers. |
| Write new files, switch the manifest, and delete what no reader holds | **It loses data.** One coordinator deletes the file of another, which then wakes and writes its manifest. And a copy that takes `data/` before the switch and `manifests/` after it has no file for a moment that is weeks old. A holder of a week-long hold would also put the purge off for that week. |
| The same, with names that follow from the contents | That mends two coordinators of one round, but not one from the round before, and not the copy. |
| Zero the values where they lie | Blocks are compressed, and a bucket cannot change a part of an object. |
| Encrypt each tenant | Ebb does not know what a tenant is until an erasure names one. It would not help the backups that exist. |
| **Replace each file under its own name, and change no manifest** | Chosen. |

A purged file begins with a sealed head, which says which checksum of the manifest it stands in for. It has the same blocks in the same order, some of them smaller.
Every form of a file gives the same rows to a reader that leaves out the erased keys. So it does not matter which form anyone meets:

- A copy of the folder has some form of each file, in whatever order it was taken.
- A reader whose file is replaced sees a wrong checksum, reads the head, and goes on at the same block. It needs no hold, and so this works for another cluster too.
- Two nodes that purge one file each store a valid form.
- A file whose chain expires meanwhile is skipped. If the purge puts it back, the next sweep deletes it.

The price is that the old bytes are gone as the new ones land. So the new file is first written under another name and read back. It is then copied into place and read back again, and only then is the staged one removed.
That doubles the writing. It also means that release 0.5.0 cannot read a purged file, and calls it damaged.

## What the model found

`test/models/purge` has two erasures, two nodes that stall or crash at any step, a restore, and a store that alters one write.

- **A stalled node can put the bytes back.** It works out a file for the first erasure, and stores it after the second has been purged. An ordinary backup's file can land late in the same way. So a node does not confirm an erasure's purge while it has a write that began before that was due. The backups' turn comes only after every node has confirmed.
- **A reader can be given half a customer.** A restore that began before the erasure would get a key's old version from one file, and miss the newer one in the next. The head lists the spans that the file lacks, and a reader that does not leave them out fails. The same check covers a copy with an old `erasures/`.
- **Tidying up can lose the file.** In the first model a node removed all staged files once the real one was sound. Another node then copied its own, the store altered that, and nothing was left. Staged files now say how many erasures they lack, and only those from an earlier round are removed. The first point shows that nobody is using them.

## No manifests

Backups that were given up have files and no manifest, and a crash leaves `.tmp` files. Both can hold the values.
Deleting whatever no manifest names is unsafe, since a replaced coordinator may yet write that manifest. So the purge goes by listings, and treats all files alike. It deletes only unfinished files and its own staged ones.

Only a manifest says where a file's index starts. The purge finds it from the end: it is the run of entries whose sizes add up to just the bytes before them.

## What it must read

A version keeps the conditions of its transaction, and one of those can quote another key's value. So a block's own keys do not say whether it has to change, and the first design read every byte of every backup for each round.
Each block's entry in the index now has a span that also encloses the keys that it quotes. The purge reads only the blocks whose span meets an erased key, and all of those from earlier releases.

Three nodes had two cores each on an idle AMD EPYC machine, and shared one disk with a folder of four full backups. The files were in the kernel's cache, and there was no traffic.
Each time is in seconds from the end of the nodes' purge, and includes a wait of a second or two for the meta leader's next turn. The builds took turns for three runs. The other is the same code with `notesReach` false, which is also how the files of 0.5.0 are read.

| Backups | Erased | Reading every block | With the spans |
|---|---|---|---|
| 156 MB, of 500,000 invoices | One key | 1.4, 1.5, 1.4 | 1.1, 2.2, 1.2 |
| 623 MB, of 2 million | One key | 3.6, 3.2, 2.4 | 2.2, 2.3, 1.2 |
| 156 MB | One key in a thousand, so that every file is rewritten | 2.6, 3.6, 3.0 | 2.7, 2.7, 2.7 |
| 623 MB | The same | 7.1, 7.8, 7.1 | 8.2, 8.1, 7.4 |

So rewriting everything takes about 30 MB a second for each node. At these sizes the spans save little more than the wait varies. They matter for what is fetched from a store, and a test counts those calls. No real bucket has been timed, nor the effect on traffic, nor what the spans cost a backup.

```sh
go test -tags integration ./test/backup -run none -bench BackupPurge -benchtime 1x -invoices 500000
```

## What it says

The state `purged` still means the nodes, so programs that wait for it see no change. The backups have a field of their own, which is worked out from one record for each destination. It therefore turns false for a moment when a URL is added.

A damaged file is left as it is, since its other blocks may still serve a restore. The round does the rest, comes back to that file, and names it until it is mended or gone.

## On real processes

A later trial ran three nodes against a record of every write, in a folder and in SeaweedFS. The backups began under 0.5.0, and had adds, span deletes, conditions on erased keys, and rewinds.
Purges met kills of all nodes in the middle of a file, pauses, a schedule, and `ebb history`. The folder was also full, read-only and moved away, and its purges met expiry, a whole restore, a clone's erasure and a recovery of the meta range.
Every restore matched the record, and no file held an erased value once the backups were called purged. The only bug came from reading the code: [a write-once store filled up](bugs/purge-filled-a-write-once-store.md).

## Left open

- A file that is missing counts as deleted. If it is moved back after the round, or put back from a copy, it keeps the values until the next erasure's round.
- If the store alters the copy into place and the node then crashes, the file is damaged until the purge goes on. If the cluster is lost just then, move `NAME.staged-*/file` to `NAME` by hand.
- A staged file that a crash leaves has no erased values, and takes room until the next round or its chain's expiry.
- A node that has been declared lost, and still runs, can store a file late. So can a request that was already on its way to the store. The next round purges it.
- Each round checks every erasure so far, so the blocks around earlier erasures are read again. It also lists every file and reads each one's index.
- A URL that was forgotten under release 0.5.0 left no record, and is not named.
- An erased key's name can stay as a bound in a file's index, its head or a manifest.

## Why it was taken out

It was written before 0.6.0 was released, and had to be carried over that release. An independent test of the operator's tools then found these in 40 minutes.

| Find | Cause |
|---|---|
| Seconds after an upgrade, with no command given, 0.6.0 could restore no moment of its own chain. | Any earlier erasure had its files rewritten, in a form that the release calls damaged. |
| `ebb erasures` said that the backups were purged, and named no URL, though two had the values. | 0.6.0 keeps no record of a URL that it forgot, or was restored from. |
| It said so too while two files kept the values for good. | One node had a mirror of the share mounted, and purged that. |
| A live restore that had worked timed out after another tenant's erasure. | A purged file takes three requests to open, and not one. |

The last three could have been mended. The first could not: an upgrade must leave the earlier release able to restore the backups that it made, and the only form of a file that it accepts has the erased bytes.
Sparing that release's files would have left the bug in every chain that a cluster has today. So the purge traded a stated limit, that bytes stay until `--keep` deletes them, for a closed way back and wrong answers about what had been erased.

What stays from it is that a backup's own records no longer quote an erased value. A later attempt should start once no supported release reads the same folder, and should check a shared folder as a backup does.
