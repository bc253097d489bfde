# A fix of three million, and where its time goes

## The problem

Reverting a field of three million invoices on twelve nodes of two cores met its time or its p99, and never both. Three million reverts that also add to a balance in another range were refused at 2 GiB.

## Where the time goes

`BenchmarkFix` now prints each step's processor time by class of the budget. This is one run of `Fix/field` on an undisturbed machine of 32 virtual cores and one disk, with the losing change below in it.
Seconds are summed over the nodes, which have 24 cores, and a class's time includes its waits for the disk.

| Step | Took, s | Processor | Traffic, as in the calm | Reading | Staging, as charged | Flushes | Compactions | Settling | p99 of a get; an update, ms | Syncs over 2 ms |
|---|---|---|---|---|---|---|---|---|---|---|
| Calm | 5.1 | 26 | 22 | | | | 4 | | 2.4; 3.9 | 1% |
| Preview | 2.2 | 40 | 10 | 33 | | | | | 11; 17 | 15% |
| Commit | 10.1 | 155 | 44 | 34 | 13 | 13 | 38 | 2 | 9.1; 18 | 22% |
| The next 10 s | 10.1 | 161 | 44 | | | 10 | 68 | 22 | 9.2; 14 | 16% |

Traffic leaves about 19.6 cores. So the preview's 33 s cannot take under 1.7 s, and the commit's 111 not under 5.7. Both are within twice that. A third of the commit and two thirds of what follows are compactions:
each flush spans all keys, so four of them rewrite the base level, and settling gives every key a version.

**The p99 is four times the calm's, and the budget hardly sees why.** Only 0.1% of turns were late. Syncs were slow even in the preview, which writes nothing, so they were not waiting for the disk.
Three nodes with the same load each, their files in memory, and most of the machine idle had 1.2 to 1.3 times the calm's p99 in a commit of 9.7 s, and 1.3 to 1.5 in the preview.
So I suspect the host: twelve nodes and their client keep over half of its hardware threads busy. That is not shown. Twelve machines would settle it, and until then there is nothing to tune the budget against.

**The earlier ratios were flattered.** The calm had 6 to 25 s of the loading's compactions in it, and p99s of 6 to 11 ms for a get. Four runs of that form gave 0.8 to 2.3 times, in commits of 12 to 22 s.
Three of them were on a host that withheld up to a third of the processors' time, which may be all that the "unsteady" pacing ever was. The benchmark now waits for the nodes to go idle.

## Transactions that cross ranges

They meet at the coordinator, which held decoded messages, maps and a struct for each: about 1 KB, and a second form once they were solved.

| Option | Verdict |
|---|---|
| Share the transactions out among the nodes by hash | It scales further, but a chain of dependence then needs rounds between nodes. Not built. |
| Pack the solver, and keep the ledger's groups as messages | About 190 bytes at the peak, which is nearly all that a plan may have. |
| **One table without pointers for both** | Chosen. An invoice and its add take under 130 bytes, which a test counts. A group becomes a message only while it is sent or has changed. |

Only transactions that share a put key enter the graph, at about 100 bytes more.

**The second reading.** The coordinator has no values, so it had the invoices read again by their keys. That was 4.7 s of a commit of 7.6. The first reading now stages each on the guess that it goes by itself, and only wrong guesses are mended.
These are single runs of three nodes on a crowded machine, with 600,000 transactions, so only the processor time says much.

| | Commit, s | Processor, s | Of that, reading |
|---|---|---|---|
| Packed | 26 | 53 | 19 |
| Packed, with the guess | 6.0 | 30 | 7 |

I first guessed only at the keys that a request hands on. But a request can be served twice, and the tries can end at different keys. One then stages a guess that the other never hears of. So a worker also reports the guessable keys that it decides otherwise.

**Three million fit.** One node of two cores and 2 GiB, which held all the data and coordinated too, previewed them in 18.5 s and committed them in 79. Its memory peaked at 1,959 MiB, and every invoice and the balances' sum were right.
That was one run on a crowded machine. The one run on twelve nodes was cut off after 230 s with its output lost, so I cannot say whether it was still loading. The coordinator alone needs about 6 s for a preview, to judge by 600,000.

## Tried, and left

| Idea | Result |
|---|---|
| Solving spends from the budget, as reading does ("fix: solving spends from the budget, and gives way to requests") | Reverted. In one pair of runs side by side, a get's p99 in a preview was 5.9 ms against 5.4, and 10.7 against 10.0 across ranges. |
| A balance's number in a staged record of its own, so that an add does not stage its links again | Not built. With 60,000 links on one key the round inside the fence took 12 ms, and with 360,000 it took 64, of which 45 were the links. Every reader of staged versions would have to join two records. |
| A tenth of the other updates adding to one balance, and then nine tenths | At 270 a second they collapsed in the calm, with no fix running. They now send a fiftieth there. |

## Three runs at a1527cd4

The manual had one run: a preview of 2.2 s, a commit of 10.1 s, and a p99 of 3.5 to 4.7 times the calm's. Three runs of `Fix/field` were worse. The host withheld 72 to 134 s of CPU in each, against about 950 s used.

| | Run 1 | Run 2 | Run 3 | Target |
|---|---|---|---|---|
| The preview, s | 2.4 | 1.8 | 2.1 | 5 |
| The commit, s | 10.8 | 20.0 | 13.4 | 15: missed in one |
| A get's p99, calm and in the commit, ms | 2.2, 10.4 | 2.8, 10.4 | 2.9, 9.8 | Twice: missed |
| An update's p99, calm and in the commit, ms | 41, 21 | 4.8, 30 | 5.2, 87 | Twice: missed |
| Syncs of over 2 ms in the commit | 20% | 28% | 26% | |

All twelve nodes share one disk. In the calm, at most 4% of syncs were that slow. Reverts across ranges have still not been timed at this size on twelve nodes.
