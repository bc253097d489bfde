# The undo of a very large rewind, under traffic

## The problem

On 54 servers [the undo of 209 GB never committed](the-hard-case.md#why-the-undo-failed). Six attempts failed in three ways: the fence's time ran out, too many writes changed sides inside it, or the coordinator was taken over.
The first and the last also lost the plan, which takes two minutes to make. The coordinator's profiles were lost, so the causes below come from the code and from one machine.

**Every round looked up its new exceptions in all that the rewind had switched.** Each key written since a rewind is an exception of its undo. The plan must know where else that write's transaction wrote, or if it cuts, how many writes it had.
It sent the timestamps to every range. A few hundred of them fall in every chunk of a range's index. And a replica that has restarted since the rewind has forgotten it, and reads the versions instead.
The hard case kills two nodes, which the earlier runs on one machine had not done. With one of three nodes restarted, a look-up took 0.7 s for 12 million invoices, against 14 ms for 5 million with none.

## The look-up

| Option | Verdict |
|---|---|
| A filter of times in each chunk's summary | A new disk format, and no help to a replica that has restarted. Not built. |
| Send each write's count of writes with its chain | Enough for an undo that cuts, and only if no transaction is partial. The default rule needs places. Not built. |
| Tell every range every late exception | The log grows with ranges times traffic, and the rounds before the fence stay slow, so they leave it too many. Not built. |
| Ask only the pages that have the fingerprint | Each such page is still read whole. Not built. |
| **Map every transaction while the slices are summed** | Chosen. That pass is made anyway, and afterwards no exception costs a reading. |

A map has 4 bytes for each transaction in each page that it wrote in, and 32 more if the undo cuts. A transaction of one write needs none (at first only a plain put was left out), since its own chain shows where it is.
That was at first [untrue of a long chain of adds](bugs/a-mapped-undo-brought-back-adds-that-it-kept-off.md).
Only an undo whose reading took 3 s makes them, and only if it has met an exception. So a quick one keeps its checksum, and makes no second pass. Maps take at most two thirds of the memory that is left for plans, and a slice that does not fit is looked up as before.

| 12 million invoices, 3 nodes of 512 MiB, one restarted, 10,000 operations a second; one run each, side by side on a crowded machine | Before | After |
|---|---|---|
| Look-ups in the rounds after the first, in ms | 2,045; 1,643 | 7; 0; 0 |
| The look-up inside the fence | 708 ms | None |
| The fence | 1,011 ms | 58 ms |
| The whole undo, of which the first reading | 47 s; 25 s | 51 s; 36 s |

The first reading's code did not change, so its difference is the machine's. **It still follows what the rewind switched, and not what has been written since.** The account counts every transaction, and a guard may rest on that count.

## Keeping the plan

To make `Advance` and `Solve` resumable would mean taking back half-counted pages. But the router already asks a range again until its time is up, so the only error to be survived is a timeout. The plan therefore gets more time, in proportion to what it cost.

| Trouble | Before | Now |
|---|---|---|
| A range is slow inside the fence | The reading was cut off, and the plan dropped | The fences are lifted on time. The reading goes on for as long as the plan took to make. |
| A range is silent before the fence | 20 s, and the plan was dropped | As long as the plan has taken, and at least 20 s |
| The coordinator stalls | Taken over after 1.5 s | After a tenth of the job's age, up to 15 s, unless traffic is waiting |
| An attempt has failed, and all exceptions are staged again | The fence followed at once, with all that was written meanwhile | More rounds come first |

The price is that a coordinator that really dies is replaced later, by up to a tenth of the time spent. `TestALongPlanOutlastsTrouble` counts first readings for the first three, and fails without each change. The fourth has no test of its own, and [exposed an old bug](bugs/a-lost-plan-left-its-exceptions-in-the-attempt.md).
A fence also starts with a fiftieth of the plan's time as its patience, up to 4 s. Each failed attempt had held traffic for 1.4 to 2.4 s anyway, and then cost 20 s of staging.

## The coordinator's memory

A range without an index sends its census along. The plan kept those up to 477 MB, and asked again for the other four fifths. As the reading ended, it copied what it had kept into slices, and then sent all of that to 108 helpers at once.
That is the moment of both stalls, and by the code it held three or four copies, beside a heap limit of 2 GB. I did not reproduce the stall itself.
Now each census is dropped as it is dealt, and a sixteenth of the plans' memory is on its way at a time. The fates of an undo that cuts were two maps that nobody counted, and are one that counts.

**A design that lost: keeping no censuses** once they did not all fit, or if there were maps to make room for. A range sends its census because it has no index of the rewind, so each of 110 slices then reads all its versions again.
On 54 servers that had all been restarted, the helpers timed out, and after seven minutes the count of slices stood at 0%. It is part of "repair: an undo's maps leave out the transactions of one write, and need not share memory with censuses", and is reverted.
The same reading still befell whatever did not fit, until [caches on every node](the-undos-caches.md) replaced both that and the maps.

## The nodes' memory

The second run's build had cgo, which its metrics gave away: the heap's limit was 2.1 GB, and a release's is 3.6. Pebble then takes its blocks from glibc, which reuses a freed block only in its own arena. So the third run had three builds side by side.

| Peak, with `--memory 4GiB`, over 36 minutes | Nodes | MiB |
|---|---|---|
| No cgo, as released | 47 | 3,424 to 3,496 |
| The same, coordinating the undo | 1 | 3,954 |
| cgo | 3 | 4,978 to 5,999 |
| **cgo with `MALLOC_ARENA_MAX=1`**, which a node now sets for itself | 3 | 3,257 to 3,445 |

Their CPU times differed by no more than the machines did. On one machine, with 512 MiB, one arena showed no gain: 556 MiB against 605, though the second node had twice the data and coordinated an undo. So a small node with cgo could still pass its limit, [for another reason](bugs/freed-blocks-stayed-with-the-c-allocator.md).

## Collection was right

It freed nothing after the drill's first pin went, because there was nothing to free. The second pin keeps the undo possible, and that needs the history back to before the overwrite. Only the calm's few overwrites are older.
On one machine, once all pins were released and the window had passed, a node's data fell from 3,658 to 815 MiB.
