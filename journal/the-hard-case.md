# The hard case: rewinding everything on full, slow disks

## The questions

They were written before any machine was borrowed. The story of `ebb drill --hard` had passed on one machine with 1.7 GB, where the kernel caches every table and the disk has no cap.

1. At a customer's share of a rewind for each node, 12.5 GB, on a disk of 3,000 operations and 125 MiB a second: is every key right as of before, after and undone, with a leader killed inside the fence and another node while it settles?
2. How long do the rewind, its settling and the undo take, beside the disk's limit? What do requests see meanwhile?
3. How long does the customer's own repair take there: 10,000 scattered invoices a node, by tag, from cold, under 4 million later writes a node?
4. Does anything fail that only the size of the whole cluster shows, such as the undo's plan, which one node holds?

Six servers with the same share each can answer the first three, and show how long 72 must be held. So they go first.

## On one machine

The story passed on six nodes with both kills, and on three with 15 million small invoices. That run reported one wrong answer: a list lacked an invoice.
The key's history showed a deletion 13 ms before the read, so Ebb was right. The drill's record enters a transaction key by key, and had judged the list halfway through.

The pilot of six servers was cut short after a minute at full size, because the machines were wanted for another run. It then passed the story with 0.7 GB, which proved only the scripts.
**That was the costly mistake.** But the failures below needed many machines, so the whole pilot might have shown neither.
It did show two things. With capped disks, loading and overwriting would take most of the budget, so **the caps were set only once the overwrite had ended**. And under traffic an import gets 20 MB/s a node, so the overwrite uses transactions of 30 keys.

## The first run, on 72 servers, failed in the overwrite

It loaded 306 GB in four minutes. The host of one server withheld half of its CPU, and it fell so far behind that I had its replicas rebuilt elsewhere.
Its neighbours had meanwhile kept up to 7 GB of log each for it. Then another slow server [refused every write to its ranges for over a minute](bugs/an-overloaded-leader-starved-its-own-ranges.md), and the drill gave up.
That cost 64 core-hours, and what was left allowed 54 servers with the same share each. The drill's bulk writes now have five minutes of patience in this story, so the second run does not prove the fix.

## The second run, on 54 servers: the undo never committed

There were 54 servers and 11 load machines of four cores, for 34 minutes. The data was 198 million invoices of 1 KiB and their accounts, 230 GB that compress to 0.43. Traffic was 54,000 operations a second. Each figure is from this one run.

| Step | Took | The hardware's least | How that was counted |
|---|---|---|---|
| Activity, preview and rewind by tag: 540,000 scattered invoices, cold, under 198 million later writes | 4.0, 11.1 and 4.4 s | 3.3 s | One read for each of a node's 10,000 keys |
| Rewinding 209 GB in 1,353 ranges, which were being split, with a leader killed inside the fence | 1.06 s | 0.02 s, and an election | Five round trips with their syncs |
| Reading all of it as of before, meanwhile | 138 s | 27 s | A server reads a third of its 10.7 GB of tables |
| Settling 11 GB on each node, with another node killed | 530 s | 78 s | It reads 10.2 GB of tables once, and writes 4.6 |
| Undoing the rewind | **Not done after 580 s** | 27 s | As for the reading |

All 198 million rows as of before were right, and so was every answer to the traffic that could be judged. The rows as of the rewind were read in 164 s, but the drill judges them after the undo, so **neither "after" nor "undone" was checked**.
The traffic's latencies and failed calls were lost with the drill's report. Collection freed almost nothing in the minutes after the first pin was released. I suspect the undo's own hold on history, and did not check.

| Phase, in seconds | Half | 90% | Last | Why the last were last |
|---|---|---|---|---|
| The preview's reading | 10.4 | 10.6 | 10.9 | No tail: every disk was at its cap. |
| The late rewind's first reading | 0.75 | 0.96 | 2.7 | Not known |
| Fencing everything | 0.023 | 0.050 | 0.098 | Its ranges had just split. |
| Resolving that | 0.023 | 0.53 | 0.62 | They waited to succeed the dead leader. |
| Reading the past, by load machine | 133 | 137 | 138 | No tail. The one that I watched used three of its four cores. |
| Settling | 360 | 443 | 529 | The last five had 4% of their CPU withheld, against 1% in the first half, and a median budget of 0.14 cores against 0.27. The killed nodes took 358 and 439. |

| The median server's cores | In Ebb | Outside it: the tunnel that sends, the kernel and the samplers | Waiting for the disk | Withheld | Idle | Disk operations; MiB read; written, a second |
|---|---|---|---|---|---|---|
| Calm, with no caps | 20% | 26% | 2% | 1% | 48% | 1,900; 0; 10 |
| The preview | 34% | 23% | 25% | 1% | 16% | 4,000; 54; 17 |
| Settling, up to the 90% | 47% | 25% | 4% | 2% | 21% | 2,000; 27; 91 |
| The undo's first reading, beside the scan | 38% | 24% | 2% | 4% | 27% | 2,000; 22; 10 |

**The late repair is bound by the disk's operations.** The preview made 29,000 reads a node, the traffic's among them, in ten seconds. More reads at a time cannot help there, and only fewer for each key can.

**Settling is bound by compaction, and by the budget.** The median node flushed 4.6 GB and compacted 34, which alone is 300 s of its disk. Compactions had 604 s of their tasks' time, and settling 368.
The restored versions lie among all the others, so each passes through every level. Writing them as tables, straight into a low level, is the next design to try. The kernel could cache much of a node's 15 GB, which a customer's cannot.

**Gaps in the index are dear under splits.** During the overwrite the median node spent 260 s of its tasks' time on maintenance, with nothing to settle and 6 MB collected. So that was nearly all rebuilding.
A new half inherits at most 256 chunks. The code for gaps still cannot go: data of earlier releases has them, and so has a node after a crash.

**Nodes passed their `--memory` of 4 GiB.** The median peak was 5.7 GiB, and the undo's first coordinator reached 7.7. On one node Go held 1.9 GB of 5.4, so most is the C allocator's, whose caches should take 1.4. The cause is not known.

### Why the undo failed

| Attempt | Ended after, s | How |
|---|---|---|
| 1 | 190 | A range did not answer inside the fence, which was held for 1.4 s. The plan was dropped. |
| 2, 3 | 72; 76 | The coordinator stalled as its first reading ended, for long enough to be taken over. Its plan was lost. |
| 4, 5 | 126; 22 | More than 10,000, and then 20,000, writes changed sides inside the fence. |
| 6 | 23 | The fence's time ran out, and the plan was dropped again. |

The rewind was nine minutes old, and every key written since is an exception of its undo. The drill lets the undo cut, so each is a node of the plan: about three million, by a profile of the heap.
Each round counted the transactions of all of them again, the last one inside the fence. That would explain why the fence's time ran out, and why rounds were so long that each left too many new exceptions.
The coordinator's own profiles were lost, so the cause was sought on one machine, with 10 million small invoices and 50,000 operations a second. **A round now counts only the exceptions that have changed.**

| One run of each | Before | After |
|---|---|---|
| Solving, in each round after the first | 267 to 343 ms | 1 to 13 ms |
| The fence | 462 ms | 110 ms |

That has not been run on real machines, and two causes remain. A failed reading inside the fence still loses the plan, and the coordinator's stall is not explained. Its memory is the suspect.
The default undo keeps transactions whole and never made that count. It has not been run at this size.

## Reading ahead in runs

Each step of settling has a new iterator, and Pebble's reading ahead starts again with each. Now the open file notices a run of reads, whoever makes them, and serves it from reads of up to 256 KiB.

| Option | Verdict |
|---|---|
| Keep the iterator between steps | It would pin tables and memtables, and help only settling. Not built. |
| Ask the kernel to fetch ahead, and keep no buffer | Simplest, but no count of ours would show it. Not built, except as a hint for the next buffer. |
| **64 buffers that all files share** | Chosen. Scans, collection, compactions and splits gain too. |

| `bench/deep`, 1.1 GB, 512 MiB, a crowded machine | Before | After |
|---|---|---|
| Reads during the overwrite | 336,000 | 31,000 and 41,000 |
| Reads while settling, beside 500 requests a second with 0.5 ms a read | 407,000 | 57,000 and 104,000 |
| Its seconds | 74 | 15 and 49, at load averages near 40 and 80 |
| The requests' p99, where the calm's is 10 ms | 7 s | 43 ms |

The delay is charged for every read, even those that the kernel would have fetched ahead, so a real disk gains less.
The test of a repair's reading had counted reads, which a scan now hardly makes, so it counts bytes. With the index switched off it fails in three steps, by up to 3,900 blocks against a bound of 200.

## More seats for a repair on a slow disk

A node read only as many ranges at once as it has cores, though each mostly waited. While reads are slow and no request is late, it now reads twice as many, up to eight.
On 16 ranges with 0.5 ms a read, in two runs each, a preview by tag took 0.23 and 0.24 s against 0.32 and 0.38. With ten times the damage it took 0.82 and 0.85 s against 1.07.
That gains nothing on a disk that counts operations, as the run above shows. A chain walk's chunks still load one at a time.

## The third run: its questions

They too were written before any machine was borrowed. [The undo has changed since](the-large-undo.md), and one machine cannot hold a plan of this size, or give it a slow network and 1,400 ranges to wait for.
The cluster is the second run's, since the failures came of its size, and a smaller one that passed would not show that they are gone.

1. Does the undo of 209 GB commit under traffic, in how many attempts, and how long does traffic wait?
2. Is every key right as of before the overwrite, of the rewind and of the undo?
3. Does an undo by the default rule, which keeps transactions whole, commit at this size too?
4. Do nodes stay within `--memory`, the coordinator included? The second run's build had cgo, unlike a release.

## The third run

It took 308 core-hours, in three parts on the same machines. Several hosts withheld half of a server's CPU at times. Each figure is from one run.

| | 198 million invoices | 99 million, from scratch, with the last changes |
|---|---|---|
| Activity, preview and rewind by tag | 1.0, 12.1 and 3.9 s | 1.3, 11.2 and 4.3 s |
| The rewind, with a leader killed inside the fence | 1.25 s, 1,153 ranges | 1.23 s, 496 ranges |
| Settling, with another node killed | 784 s | The drill went on after 220 s |
| Reading as of before, the rewind and the undo | 297 s, 240 s, none | 106, 88 and 120 s |
| The undo, which cuts | **Refused after 236 s and four fences** | **77 s, in its second attempt** |
| Wrong answers | 0 of 733 million | 0 of 463 million |
| Failed calls: in the overwrite; while settling; in the undo | 26,511; 27,455; 0 | 3,770; 0; 0 |
| A get's p99: calm; in the undo | 145; 930 ms | 67; 541 ms |
| The most memory of a node built without cgo | 3,954 MiB | 3,495 MiB |

**At 209 GB the undo kept its plan and its coordinator, and still failed.** It reached its first fence after 150 s. By the coordinator's profile of allocations, only about seven of 110 slices were mapped.
Censuses had taken some 400 MB of the room, and the traffic's 4 million single writes counted as transactions to map. So each round looked up again, and kept what it found, until the plan passed its 1.3 GiB.
The attempts also fenced straight after ten seconds of staging, with all that had been written meanwhile unread. My fix for that had missed a staging that runs beside a round.
**The rehearsals on one machine had twice the memory for each write, and half a minute of later writes.** I had checked the arithmetic of the maps, but without those two terms.

**The second part tried a new build on the same data,** which meant restarting every node. My own pin lacked the end of the rewind's span, so its undo was rightly refused as too old. I rewound once more, in 0.6 s, and undid that while it settled.
With no index of the rewinds anywhere, [it made no headway](the-large-undo.md#the-coordinators-memory), and the slowest requests took 22 s. There was time left only for half of the data.

| Phase of the undo of 105 GB, in seconds | That cuts | Of that undo, by the default rule |
|---|---|---|
| The first reading | 34 | 24 |
| Summing and mapping the slices | 21 | 14 |
| Later rounds, and the failed attempt | 21 | 6 |
| The fence that committed | 0.70 | 0.37 |
| The look-up inside it | 0.28 | None |
| In all | 77 | 45 |

The first attempt of the one that cuts failed because the meta range was late, and cost 5 s. The default undo ran beside 8,600 puts a second and no reads, and committed at once. No put failed, and the slowest took 463 ms.
The drill cannot judge that rule, so a separate program checked a sample of 3.6 million rows, most of them around the last puts before the commit. No transaction was torn, and no later write was lost.

**The undo that cuts still looked up in every round,** for 0.3 to 1.6 s, so some slice was not mapped. The likely one holds the traffic's writes from just before the rewind. Its exceptions' entries are sent anyway, and yet count against its room.
I did not confirm that. Nor did I explain why 66 s passed between the announcement of the second rewind and its start.

So the questions' answers are yes at 105 GB, and at 209 GB only the memory and the keys as of before and of the rewind. **The hard case at its full size has not passed.**

## The fourth run: its questions

They were written before any machine was borrowed. The undo now [keeps what grows with the rewind on many nodes](the-undos-caches.md). One machine cannot show whether that is enough, since every failure so far came of the whole cluster's size.
So the cluster is the smallest that has the goal's 300 GB at a customer's share for each node: 72 servers, and 15 load machines.

1. Does the hard case pass whole at 300 GB, with `--memory 4GiB`? How long does the undo take, in how many attempts, and how long does traffic wait?
2. How large is the coordinator's plan, and do the nodes stay within their memory?
3. If time is left: does an undo of that size commit after every node has restarted?

## The fourth run

It took 297 core-hours. One machine stopped answering during the load, and was declared lost and replaced. Several hosts withheld half of a server's CPU at times. The caps came after the overwrite, as before. Each figure is from one run.

| 285 million invoices, 301 GB; 72,000 operations a second | Took | Failed calls | A put's p99, where the calm's was 142 ms |
|---|---|---|---|
| The overwrite | 455 s | 23,803 | 1.7 s |
| Activity, preview and rewind by tag, of 720,000 | 1.3, 11.1 and 4.8 s | 0 | 1.1 s |
| The rewind of 1,746 ranges, with a leader killed inside the fence | 2.5 s | 0 | 1.0 s |
| Settling, with another node killed: half, 90% and the last | 425, 515 and 685 s | 100,460 | 6.7 s |
| The undo, which cuts | 154 s | 0 | 203 ms |
| Reading as of before, the rewind and the undo | 282, 212 and 295 s | 11,348 after the undo | |

**None of 1.37 billion answers was wrong,** and those include every invoice as of before, the rewind and the undo, and all 317 million keys at the end. So the hard case has passed.

| Phase, in seconds | The undo | Its undo, after every node had restarted |
|---|---|---|
| The first reading | 91 | 44 |
| Summing and caching the slices | 38 | 5.2 |
| Solving, and later rounds | 24 | 8.6 |
| The fence, in the first attempt | 1.18 | 1.31 |
| The look-up inside it | 0.043 | 0.084 |
| In all | 154 | 59 |
| The plan, of the 1,432 MB that it may have | 1,320 MB | 472 MB |
| The coordinator's peak, with a `--memory` of 4,096 MiB | **4,439 MiB** | 3,469 MiB |

The first ran beside the traffic and the reading as of the rewind. For its first 136 s a command of mine also counted the rewind's changes, by mistake. No other node passed 3,495 MiB.
Even there some 12,000 pages were cached, though only two nodes had restarted. So many replicas' indexes did not serve the rewind. I suspect the splits, and did not check.
The coordinator's peak came of [routes that it sent to its helpers](the-undos-caches.md#what-it-gained), by its profile of allocations. The second undo had that mended, but its plan was also smaller, so it does not prove the fix.

The second had only 7,000 puts a second beside it. None failed, and the slowest took 1.8 s. A separate program checked 600,000 keys, of which half were the last to be put, and all were right. Every node had stopped within 4 s for the restart.

**The plan was at 92% of its room.** It had 7.7 million exceptions after 19 minutes, so two more minutes of traffic would have had it refused. Four of those minutes were the drill's fault: it waited for the lost node to settle, which it no longer does.

**Writes timed out while the rewind settled, and reads hardly did:** a get's p99 was 93 ms. The third run had that too. I did not find the cause. Slow hosts whose compactions fell behind are the suspect. [One cause](bugs/settling-had-writes-refused.md) has since been fixed.

**Backlogs outlived their use.** Five minutes after the overwrite, with no replica behind, nodes still held up to 5 GB of them. They give way on a full disk, so nothing failed, and I did not look further.
Collection freed 23 MB on the median node, since the pins needed all the rest. That node ended with 21 GB on its disk.

## The fifth run: its questions

They were written before any machine was borrowed. Every earlier undo of this size cut transactions, since the drill's record knew no other rule. The record now works out the default one, from its own list of who wrote what.
The [rounds](rounds-that-converge.md) have changed too. One machine cannot give them 1,400 ranges behind a slow network, or a plan that grows for ten minutes on starved hosts. The cluster is the second run's 54 servers, on which the undo twice failed.

1. Does the default undo of 209 GB commit under traffic, in how many attempts, and what does it cost the writers?
2. Is every key right as of before the overwrite, before the rewind, after it, and after the undo?
3. Does any node of a release's build pass its `--memory`?
4. Do writes still time out while the rewind settles, and what do they wait for? Do the bulk writes get by with a minute's patience?

## The fifth run

It failed in the overwrite, at `12a73a08`, and took 64 core-hours. [One node that compacted slowly](bugs/a-node-that-compacts-slowly-stopped-its-ranges.md) had two ranges refuse a write for over a minute.
The earlier runs' five minutes of patience may have hidden that. The drill's report survived the failure, and each node's gauges showed the cause.

Two other things showed. Nodes 49 and 51 were both slow, and both hold replicas of the same ranges. While one played dead and the other was far behind, nine ranges had no leader for over 20 s.
And a node that was two minutes behind refused the snapshot of a range's new half for minutes, since it had yet to apply the split. Neither was followed up.

## The sixth run: the default undo passes

It had that fix, at `b79f050d`, and took 144 core-hours. There were 54 servers and 11 load machines of four cores, 198 million invoices, and 54,000 operations a second. The caps came after the overwrite, as before.
The hosts were poor: 11 to 14 of the nodes were slow whenever I looked, and led nothing. Each figure is from this one run.

**None of 1.12 billion answers was wrong.** Those include every invoice as of before the overwrite, just before the rewind, the rewind and the undo, and all 220 million keys at the end.
The reading beside the undo was as of just before the rewind. A second reader noticed that nothing then checked that an undo leaves the rewind's own moment alone, so the drill now reads that one again.
No node passed 3,501 MiB of its 4,096, and the undo's plan took 341 MB.

| Step | Took | The hardware's least | Earlier, on 54 servers | Failed calls | A put's p99, where the calm's was 64 ms |
|---|---|---|---|---|---|
| The overwrite | 368 s | | | **14,319** | 1.6 s |
| Activity, preview and rewind by tag | 0.9, 11.0 and 3.9 s | 3.3 s | 1.0, 12.1 and 3.9 s | 0 | 196 ms |
| The rewind, through 106 splits and a leader's death | 1.8 s | 0.02 s, and an election | 1.1 and 1.3 s | 0 | 582 ms |
| Settling, with another death and two readings of everything | 632 s | 78 s | 530 and 784 s, with one reading | 0, from 27,455 | 102 ms |
| **The undo, which keeps transactions whole** | **38.6 s, in one attempt** | 3 s | Never; 154 s for one that cut, on 72 | 0 | 114 ms |
| Reading as of before; the rewind; the damage; the undo | 176; 143; 134; 187 s | 27 s | 138 to 297 s | 0 | |

The undo's least is no longer a reading of the tables, since it [reads the index](an-undo-reads-the-index.md). It is a guessed 0.2 µs for each of 200 million writes in each of two passes, on the half of 54 nodes' cores that was idle, which is 0.7 s, and five rounds of about half a second.
The other leasts are counted as in the second run.

| Phase, in seconds | Half | 90% | Last | Why the last were last |
|---|---|---|---|---|
| The preview's reading | 10.1 | 10.4 | 10.7 | No tail: every disk was at its cap. |
| Settling | 432 | 558 | 630 | Three of the last five had 26 to 51% of their CPU withheld, against 4% in the first half. For the other two it is not known. |
| The undo's first reading | 13.2 | 16.7 | 19.7 | Node 54 had a third more work than the median node, by the time that it held requests. |
| Summing its slices | 9.0 | 9.5 | 10.3 | No tail |
| Three more rounds, of 263,000, 27,000 and 7,000 writes | | | 3.3, 0.8 and 0.6 | Each began with 0.4 to 0.9 s on the job's own node. |
| The stall | | | 0.55 | 0.26 of it passed on the job's node, before the last staging. |

| The median server's cores | In Ebb | The tunnel that sends | Other work | Waiting for the disk | Withheld | Idle | Disk operations; MiB read; written, a second |
|---|---|---|---|---|---|---|---|
| Calm, with no caps | 20% | 9% | 13% | 2% | 5% | 47% | 2,000; 0; 15 |
| The overwrite, with no caps | 47% | 9% | 14% | 1% | 3% | 21% | 1,800; 4; 161 |
| The preview | 30% | 8% | 10% | 24% | 6% | 13% | 4,200; 53; 6 |
| Settling, until half had | 42% | 8% | 11% | 5% | 6% | 23% | 2,200; 23; 93 |
| The undo's first reading, beside a scan | 40% | 9% | 12% | 3% | 2% | 28% | 3,200; 32; 18 |

![The sixth run. The overwrite is from 54 to 422 s, the rewind at 518 s, and the undo from 1,152 to 1,191 s.](the-hard-case-sixth-run.svg)

**The undo slowed no writer.** They wrote 8,000 keys a second, and its lowest limit was 23,000. So this run does not test the limit.

**No write timed out while the rewind settled.** No node had over 14 sublevels, where writes are refused from 24. That supports [the suspected cause](bugs/settling-had-writes-refused.md) of the earlier failures.

**The overwrite still fails calls.** It runs as fast as the nodes take it, and ordinary writes are refused along with its batches. Three times a node was judged slow by the new measure, and no batch waited for a minute.

### What stands in the way

- **Settling** still flushes 4.6 GB and compacts 34 on the median node, which is 300 s of its disk. Tables that go straight into a low level have not been tried.
- **The cold preview** makes 2.6 reads of the disk for each key, and [tuning would save a quarter](waits-in-the-engine.md).
- **The undo** spends 20 s on its first reading and 10 on sums, with a quarter of the cores idle. I did not find whether the budget or the scan beside it holds it back. Each later round has half a second of work on one node, which probably sifts all the exceptions again.
- **The drill's meeting before the rewind took 24 s,** as an earlier one took 66. Each worker had just begun its scan of the past, and a meeting is a small scan. So small scans may queue behind large ones. I did not check.
