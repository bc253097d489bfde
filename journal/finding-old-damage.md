# Finding old damage, and leading to the repair that loses least

## The problem

A billing service written as for PostgreSQL had three incidents: a wrong tax that was posted and paid, a blanked field, and a tenant whose deletion was noticed after the window.
Each had a repair that loses nothing, but nothing led there. The guide was about rewinds, and following it lost 1,447 payments. The deletion was found by bisecting with 28 previews of a restore, and its eight prefixes had to be known.

## Searching the backups

A backup has every version with its tag and transaction, sorted by key in blocks whose keys the file's index encloses.

| Option | Verdict |
|---|---|
| Bisect with restores inside one command | Not built. It finds one moment of one key, misses a key that was written again, and names no writer. Each of its 28 steps opens every increment. |
| Restore a scratch cluster, and ask that | It works already, and costs the whole backup and as many disks. |
| Write a summary by tag into each manifest | Not built. It would chart all keys for nothing, but not a prefix or a key, and not the backups that exist. It is the next step if charts of terabytes are wanted. |
| **Read the blocks that hold the keys, on the nodes** | Built. It needs no new format, and the nodes keep no state. The client walks back through the chains and deals out files, as `verify` does. |

Chains overlap, since a full backup repeats the window that the chain before it has in increments. So each stretch of time is taken from one of them. A key or a tenant takes the full backup, which is one block in place of a day's 1,440 files.
A search that covers whole files takes the increments if they are smaller, counting each as 256 KiB. That figure is a guess, and was not measured on S3.
A full backup also has the version in force at its start, so a key's history leaps from there to that version's time.

The restore is printed from the transaction's own footprint: a second pass over the backup of its moment, for its span deletes and keys. That is what finds the other seven prefixes. It reads that backup for all keys, which is an increment except in the oldest chain's own window.

`BenchmarkBackupHistory` in test/backup has a full backup and 300 increments in a local folder, and three nodes of two cores. These are single runs on a crowded machine.

| Invoices | Backups | One key's history, with the footprint | A fiftieth of the keys, charted | All keys, charted |
|---|---|---|---|---|
| 50,000 | 4.7 MB | 58 ms | 31 ms | 61 ms |
| 2,000,000 | 158 MB | 63 ms | 57 ms | 705 ms |

So a key costs its increments' files and not the backup's size, and a chart costs the bytes of its keys.

### Wrong guesses

- I took a script's several deletions for one, and restored to before the first. Under traffic that lost one payment and one reminder, written in the half second between eight deletions.
  The command now counts such writes, and gives a restore for each deletion if there are any. One restore stays the first offer, since it is atomic.
- The newest writer is a poor suspect after a deletion. It was the sign-up of the tenant's next customer, and its restore was printed above the right one.
- The first chart had 1,637 tags of garbage. Blocks are decoded in place, and converting a string to a string copies nothing.
- A test lost one write in four runs of ten. The search was right, and had warned of the gap: the window was cut to a second before the new schedule held its history.

## Advice

| Before | What went wrong | Now |
|---|---|---|
| A preview offered `--revert` whenever a transaction stayed, "which loses no later write". | For the wrong tax, that revert deleted 591 invoices, just as the rewind did. The hint about `--set` went by the first five samples, which were index entries. | If the rewind deletes keys, it says so first and offers `--set`. It offers a revert only if something was overwritten. |
| A check's break offered a revert first. | The same. | It reads whether the first break created its row. |
| Past 10,000 writes, `--dependents undo` was offered with the last writers' keys, and no count. | Those keys understate it: 596 keys stood for 2,238 writes of two services. | A preview always counts, with a second preview of up to a minute. After a commit it counts up to 10,000 kept transactions, and otherwise offers only another preview. |
| `--set` said nothing of other keys. | It mends the invoices and leaves the balances wrong. It also erases the difference from which a draft would work out the rest. | Its preview points to drafts. Ebb still cannot see what was derived from a row. |

The cost is that second preview, paid only by a dry run or a prompt in which some transaction stays.

With the guide's commands, on 40,000 invoices under traffic, the first two incidents ended with right books, no payment lost and no gap in the numbers.
The third left one invoice to write anew, whose number had been issued again before the repair, and its stale index entry.
