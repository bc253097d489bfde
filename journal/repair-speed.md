# Where a preview's time goes

The next steps below are superseded by [plans-from-the-index](plans-from-the-index.md).

## The problem

On five machines of four cores, the preview of 3 million bad invoices took 16 s and its rewind 1 s. The target is 5 s for both. The engine's benchmark
([whole-transactions](whole-transactions.md)) said 40 processor-seconds, which twenty cores should do in two or three. Single requests also stalled for up to 2.3 s while it ran.

## Method

Five nodes on loopback, each with `GOMAXPROCS=4`, were filled by `ebb drill --ledger --invoices 700000 --corrupt 700000 --endpoints ...`, which was killed once it had frozen the deploy. That leaves 2.8 million
bad writes in 200 ranges. Each figure is of `ebb rewind --prefix drill/ --leave drill/count/ --only-tag deploy-4711/invoice --to T --dry-run`, with the nodes restarted on the same folders for each build.
Traffic is a second drill under another prefix. Other work kept the machine's 32 cores at a load of 17 to 63, so times differ by a third from run to run. **Nothing here was measured at full size, or on separate machines.**

## The profile

These are processor-seconds for one preview, on nodes of 512 MiB, so that blocks miss the cache as they do at full size.

| Step | Where | 700,000 | Times 4.3 |
|---|---|---|---|
| Reading the chains | any replica | 3.8 | 16 |
| Unpacking the pages | coordinator, one at a time | 0.28 | 1.2 |
| Taking them into the graph | coordinator, one at a time, beside the unpacking | 0.57 | 2.4 |
| Solving | coordinator | under 0.01 | |
| The summary | any replica | 2.9 | 12 |

Of the two walks, a third is loading blocks, 8% decoding versions, 5% merging the index of changes, and 4% yielding. Nothing of ours in them is worth more than that, and no value is copied.
Of taking pages in, about half is waiting for the index and the nodes in memory, and a fifth is growing the index.

**The floor of this design** at full size is the serial 2.4 s, and then 0.6 s for the summary on twenty cores. With the rewind's second that is 4 s, if the cores are as fast as these and have nothing else to do.

## What was wrong

**The coordinator read most of the ranges itself.** A node's router sends an old read to its own replica if it has one. That suits a get. For a plan it meant three fifths of the ranges on five nodes, and all of them on three,
on the cores that also take the pages in. The coordinator used 3.8 processor-seconds of a preview's 8.6, and was busy throughout, while the others used about 1.2 each. The benchmark has one engine, and could not show this.
`route.Evenly` now gives each page of a pass to the replica that owes it the fewest, as clients' scans do ([scan-speed](scan-speed.md)). An undo and a listing of transactions use the same passes, though they were not timed before and after.

| Median, s | Before | Shared evenly |
|---|---|---|
| Without traffic | 1.18 | 0.96 |
| With 8,000 operations a second | 2.27 | 1.17 |
| With a ledger's 3,000 a second, on a busier machine | 2.50 | 1.28 |

The gain is greatest when the coordinator's cores are short, which on loopback they are only in part. The builds of the last two rows also had the first of the failed changes below.

**Small scans waited behind the plan's pages.** A scan without a limit is a bulk read, however few rows it has, and the ledger lists an account's invoices that way. A pass keeps 48 pages under way, so such a scan
stood behind about ten on any node, and before the first change behind up to thirty on the coordinator. Plans now have a lane of their own, with as many workers. In three pairs of runs, the slowest request
during previews went from 210, 178 and 122 ms to 86, 88 and 71 ms. The preview took as long as before. The stall of 2.3 s was not reproduced: the worst here was 502 ms, on the old code, so this is only its likeliest cause.

## What failed

| Change | Result |
|---|---|
| `Pass` after releasing the lock on unpacking, so that the next reader is not stranded on the same processor | The reading took 650 ms against 735 without traffic. In nine alternating pairs with traffic it took 629 against 605. Dropped. |
| Fetching ahead while the index grows, and fetching only the nodes whose hash bits match | Taking pages in took 480 ms against 503, which is noise. Dropped. |

We also suspected the yields, since half of the scans in any dump of goroutines are in one. They are there because that is where a scan can be stopped, or because the machine was crowded: without traffic the summary keeps about fourteen cores busy.

## What to do next

At full size on five machines of four cores, the two changes together took the preview from 16.5 s to 6.8, the rewind from 1.0 s to 0.6, and the slowest request during the preview from 1,868 ms to 146.
That is one run each, on different machines, and still misses the target of 5 s.

1. **Take pages in on several cores.** It is now the limit: 0.5 s of a reading's 0.6 s. Finding a write's node and counting it depends only on the transaction, so the index and the nodes can be divided by hash among
   a few tasks, leaving only the edges serial. A ledger by adds has few. Huge pages for the index might give part of that for less.
2. **Save the summary's walk,** which is two fifths of the processor time. A range could total each page while it reads the chains, as if there were no exceptions, and afterwards correct only the keys of the exceptions.
   That needs those keys, which the plan forgets and the index of changes has. First and last times cannot be corrected by subtraction.
3. **List transactions in one pass.** Each page of 4,096 asks every range about its stretch of time, and replays every key written in it, by whomever. So the balances are replayed again for each page, and the cost
   is the pages times the ledger. Here 19,010 took about a second beyond the plan. At full size, before the first change, it was 1,000 a second.

## A plain rewind

It took 38 ms against the first release's 29 on a quiet machine. A start now has two more steps. Its ticket is a request, a read and a commit in the meta range, and took 1.7 to 2.6 ms on the node. The look for something to
rewind mostly took 1.5 to 2 ms, partly beside the reads of the records. That accounts for 3 or 4 ms. The machine was too busy to find the rest: fencing and resolving took 17 to 32 ms from one run to the next.
