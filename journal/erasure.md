# Erasure

## The problem

Ebb is built so that nothing recent is ever gone. A deleted value comes back through a read of the past, a pin, a rewind, a feed or a restore.
A customer who asks to be forgotten needs the opposite, and needs it to hold against all of those at once.

Two things pull against each other. Nobody may be given the data from the moment that the command returns. But a repair proves that it has
found a whole transaction by counting its writes, so deleting one write makes the rest of that transaction impossible to take back.

## Hide now, delete later

These were weighed by reasoning. Only the last was built.

| Option | Why not |
|---|---|
| Delete at once | For a whole window, each repair of a transaction that touched the customer would find a write missing, and search every key for it. |
| Encrypt each tenant, and destroy its key | It also reaches old backups and free blocks. But Ebb does not know what a tenant is until the erasure names one, and each read would pay. |
| Hide, and treat hidden keys as keys that a rewind leaves | Every rewind, preview and undo that was under way would have its keys changed beneath it. |
| **Hide in answers only, and delete once the window has passed** | The values stay on disk for a window longer. |

So rewinds and span deletes go on working on hidden keys, and no client sees the result. Only the planner's own pages have them, and those are now served to nodes alone.

The filter is in the replica, where every answer begins. Each answer names the erased spans that it crossed, and the router gathers those in the caller's context.
That one mechanism serves the commands, HTTP, etcd's protocol and the console, so a new kind of listing is not silent by default.

## Closed for good

The first design opened a span again once it was purged. Then every reader must tell an old version from a new one, in backups, on restored disks and in late requests.
Closing a span for good leaves nothing to tell apart. The price is a list that only grows: 30,500 prefixes like `tenant/123456/` filled its 1 MiB.
A cluster that needs more wants the list kept by the ranges alone, with nodes holding only the unpurged part. That is not built.

## Who drives it

A [freeze](freezes.md) is carried to its ranges by whoever was asked. An erasure cannot be left half done, and any replica answers reads of the past, so a majority is not enough.

A job with a coordinator would need taking over. Instead the meta range's list goes to every node, each leader logs its own part, and the meta leader only asks whether all have finished.
The list has an edition of its own, since the policy changes with every move of the horizon and would have carried a megabyte each time.
Purging is confirmed twice over, because a node that has answered could still be sent a snapshot by one that has not.

At first backups were not rewritten, since one erasure seemed to cost a full backup of every chain. [A purge of them](backup-purge.md) was built, and taken out again. Each destination gets the whole list, named by its length, so a late upload cannot replace a newer one.

## Where values hid

Deleting the keys and compacting their span leaves a value in all of these places.

| Place | What removes it |
|---|---|
| The index of changes, which has the number of each add | Compacting the index of every range. After a split, the sibling's chunks have the numbers too. |
| The file behind a virtual table | Writing a key into it again, so that Pebble has something to merge |
| A blob file | Allowing no garbage for a while |
| A replaced file that a reader still has open | Waiting |
| A recycled Raft segment, past its new end | Replacing every file of the log, spares too |
| The backlog for an absent node | Waiting. Dropping it would cost that node a snapshot of each range. |
| A rewind's staged pieces on an idle range | Stripping their numbers. The simulator found this as a purge that never ended. |

## Figures

Three nodes and 200 ranges ran on a shared machine with a load of about 90 on 32 cores, so the times are high. There was no backup destination.

| With 100,000 keys and 220 MB | |
|---|---|
| Hiding one prefix, the median and worst of 20 | 104 ms, 129 ms |
| The same after 19,000 prefixes | 206 ms, 303 ms |
| Purging 40 prefixes, from shortening the window to 2 s | 11 s |
| Purging 19,000 | 8 s |

On nine nodes and 3,000 ranges, the median hiding took 103 to 192 ms, and 445 ms after 19,000 prefixes, with 841 ms at worst. The purges took 11 s and 15 s.
After the black-box test's faults a purge takes 5 to 31 s, mostly waiting for a retired Raft segment to be let go.

The first look at ordinary calls, before and after those 19,000, showed them twice as slow. That was the machine. Two clusters then took turns, call by call, for three runs of 3,000:

| | No erasure | 30,500 prefixes |
|---|---|---|
| Median get, in µs | 381, 429, 475 | 380, 439, 475 |
| Median put, in ms | 1.52, 1.79, 1.91 | 1.50, 1.76, 1.84 |
| The nodes' CPU, in s | 5.4, 6.1, 6.9 | 5.6, 6.3, 7.4 |

A cluster with no erasure was timed on a quiet machine, with the benchmark `3x2/billing`, in three runs each:

| | Before, c42c285d | After, 814ee78f |
|---|---|---|
| Saturated, in thousands of operations a second | 105, 128, 138 | 124, 125, 134 |
| Steady, the nodes' CPU in µs an operation | 116, 111, 102 | 111, 100, 112 |
| Steady, median get in ms | 1.42, 1.42, 1.34 | 1.42, 1.37, 1.35 |

## Wrong guesses

- **"After a purge, any repair may lack writes."** That made every preview of a short transaction search all keys, for a day after each purge. Only a repair that reaches back before the hiding, or has span deletes, can lack any.
- **"A restarted replica can wait for its leader before it answers."** A test of reads without a majority failed, so for a while only a disk that knew of some erasure waited. The guess had been right, and the retreat was [a bug](bugs/old-disk-served-history-from-before-the-first-erasure.md).
- **"Only a restart can bring back an old disk."** One seed in 500 reverted a machine with its memory, and that answered for an erased key. A node that notices a revert now waits as a restarted one does. The first mend stopped waiting at the next policy, and the seed still failed, since one arrived 6 ms after the revert without the erasure. Until a node notices, nothing can help, so the storm's hypervisor always tells it.
- **"A feed should tell of an erasure until it is hidden."** With one node down, each etcd watch would have been cancelled again as soon as it reopened. Each range now keeps the time at which it hid the keys.
- **"The backlog goes soon after a node returns."** In the simulator it does. A real follower keeps its copy for ten minutes from the last silence, so under the black-box test's faults nothing was ever purged. Now a follower lets go in five seconds if an erasure waits. The leader still keeps all that the voter lacks.
- **"Every node has confirmed" covers every process.** A running clone of a node is never asked, and the simulator had one answer a read of the past. That is a stated limit.

## Finer rules

These hold in 0.6.0. [The manual](shorter-manual.md) leaves them out.

An erasure also waits until 6 s have passed since any node restarted or was removed. In that time, a lost node that still runs, or the original of a clone, stops giving history.

Purging waits for the window because a repair must see all of a transaction's writes. It also waits for a moment with no rewind under way, for a minute or two if a rewind's records may quote the keys, and for the entries kept for a node that has been away.

One erased key fails a whole transaction, or a whole get of many keys. The error of a resent transaction also says if its first copy applied, or may have. A span delete may cross erased keys.
But no automatic [idempotency key](http.md#idempotency-keys) can be remembered at an erased key. So a transaction that has one, and only deletes spans, is refused if it begins at an erased key and also deletes others. Begin it after the erased keys.
Callers' own keys are remembered under the prefix `\xff\xffreceipt/`. An erasure spares the receipts there, which hold only hashes and expire with the window.

A rewind takes back the rest of a transaction that wrote erased keys, and still counts that transaction. A later write to an erased key can still be why one is kept, until the key is purged.
From then on, a repair that goes back before the erasure needs the history of all other keys, or must `--leave` those that have lost theirs.
An earlier rewind's `--transactions` and `--taken-back` then fail as too old, if a purged write decided what it kept, discarded or cut. Its `--changes` and `--conflicts` still work.
The `--where` expression of an earlier rewind or saved preview may quote a value. So an erasure of any keys in its spans removes it.
A saved preview of such a repair cannot be applied once the purge has begun, unless it was made after the purge.

An erasure waits for a destination that looks empty, as a share does when it is not mounted, or that now holds another cluster's backups. If its own are gone for good, say so with `ebb backup forget URL`.
If a destination loses its list of erasures, `verify` and every restore fail, and name the file. The next backup or erasure writes it again.

A node that returns with a disk from before an erasure catches up before it answers, and purges its files again. No node can tell its disk from such a one. So after any restart, it answers no read of the past until it reaches that range's leader or the meta range's.
If the range's other nodes have all stopped, `ebb nodes trust` lets it give the pinned history that it has.
A machine that is reverted with its memory catches up in the same way, but only from the moment that the node notices.
A node that has restarted answers no preview or search of transactions until it has heard from the meta range.

To purge, every node reads all its versions, and its tables for those that have been collected. It blanks what stored conditions compared the keys with. It flushes, replaces its Raft log, and compacts its index and the tables around the keys. It also rewrites each blob file that has any garbage. Erasures that come due together share that work.

On three local nodes with 200 ranges, 220 MB of data and no backups, hiding a prefix took 0.1 s, and purging took about 10 s. A full list of erasures did not change the median time of a get or a put, and cost the nodes 3% to 7% more CPU.
