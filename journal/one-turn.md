# One thread for a turn, and what else the request path had left

**Problem.** Billing was to cost 0.7 of release 0.5.0's CPU at the customer's rate on three nodes, and 0.6 on twelve, with no higher p50. Each core was to hold 1.6 times as much. A prototype that ran a turn to completion, with a direct write to the log, had saved 13%.

**Result.** The targets are missed: [the record](figures-and-targets.md#the-request-path) has the figures. Two changes pay, by about 6% and 4% at the customer's rate. Three older mechanisms paid nothing that could be measured, and are gone.

## Where the time goes

Three nodes of two cores, before these changes, but that the middle column and the trace below have the first. Each column is one profile of six seconds by `perf`, on a machine that other work shared. Cells are µs of CPU an operation, over all nodes.

| | 4,167 a second a node | The same with TLS, logins and data beyond the cache | 22,000 a second a node |
|---|---|---|---|
| Encoding, and writing sockets, which on loopback also delivers | 17 | 20 | 9.4 |
| Reading, decoding and admitting | 14 | 19 | 8.4 |
| The turn: replicas, Raft and leases | 31 | 31 | 15.7 |
| Sleeping, waking and polling | 12 | 11 | 3.9 |
| The log's writes and syncs | 8 | 6 | 2.7 |
| The memtable, flushes and compactions | 5 | 15 | 3.4 |
| Reads of storage | 2 | 9 | 1.6 |
| The rest | 3 | 8 | 1.9 |
| **All** | **92** | **119** | **47** |
| The limit, estimated | 43 | Not estimated | 12, when saturated |

The limit is a bare server with the same beats, echoes, appends and syncs, which costs 29 and 7.4, plus 2 to serve, 3.4 for each version on each replica, and 10 for each further range.
The kernel has a third of every column. No function of Ebb's own has 2%.

A request mostly waits, and for the beat. The stages are from a trace of one node's system calls, and the totals from the first column's run.

| ms | Waits for the beat or batch | Is read and served | Echo | Waits for the neighbours' entries | Sync and acknowledgement | p50; p99 | With no beat |
|---|---|---|---|---|---|---|---|
| A get | 0.65 | 0.15 | 0.25 | | | 1.5; 7.7 | [0.5](gathering.md) |
| A put | 1.95 | 0.15 | 0.25 | 0.35 | 0.7 | 5.4; 17 | 1.3 |

The rest of each median is the client, and waiting for a core. On an idle machine they are 1.4 and 4.4 ms, and a get's p99 of 3.5 is the beat that is skipped as a sample.
In a second that node made 7,000 reads and as many writes of sockets, 11,000 polls, 1,500 settings of its timer and 320 syncs, and its threads slept 4,300 times.

## Method

Two clusters of one binary differed by 3 to 11% in three runs, even when they took turns of a second on the same cores (`-turns`). I did not find out why. So a gain of a few per cent shows only within one cluster.
"Trial: switches that take turns in one running cluster" changes a switch every 100 ms, in shuffled order, under one unbroken load. A ratio is the mean of 40 to 60 turns without the outer tenths, with a standard error of 0.01 to 0.02. Each cell has three runs on a machine of 32 cores, which ran up to two other such benchmarks.

## Each change alone

Each row is the CPU with that one switch, over the CPU with the first two changes made.

| Switch | 4,167 a second a node | 24,000 | One node of eight cores, 150,000 | Verdict |
|---|---|---|---|---|
| A task starts each sync and waits for it, as before | 1.08, 1.05, 1.08 | 1.02, 1.05, 1.01 | | **The turn does** |
| The engine takes applied writes every 20 ms, as before | 1.06, 1.04, 1.04 | 1.01, 1.02, 1.03 | | **Every 200 ms** |
| Gets in fresh memory | 1.02, 0.99, 1.03 | 1.00, 1.00, 0.99 | 1.01, 1.02, 1.01 | Reuse is deleted |
| Each answer is sent as it is made | 1.01, 0.99, 1.02 | 0.99, 1.01, 1.01 | 1.04, 1.01, 1.00 | The outbox is deleted |
| The turn commits small batches itself | 1.01, 1.01, 1.01 | | | Not kept |
| The turn runs small reads itself, even from disk | 1.00, 0.99, 1.02 | | | Not kept |
| A direct write by AIO | 0.94, 0.92, 0.94 | | | Not kept: see below |
| The worker waits in the kernel, and keeps its processor | 0.96, 0.94, 0.94 | | | Not kept: see below |

Raw calls for the sockets that no poller drives are deleted too. Without them etcd's protocol cost 1.00 ± 0.01, in one run on the shared machine.

**The turn starts the sync.** It checksums the frames, and hands two writes and a sync to a thread that Go's scheduler never sees. That thread raises an event counter, which the poller watches among its sockets, and the next turn releases the acknowledgements. No goroutine wakes.
A sync that makes a file, grows one or is too large for a note goes to a task. So does a write that fails, since the ballast may find it room, and every sync where there is no poller, as in the simulator. The thread times itself, so a long turn is not held against the disk, and the watch for hung calls follows it.

**Batches gather for 200 ms.** Each batch stores the applied record of every range in it, and at the customer's rate those were about half of all insertions. [An earlier trial](second-core.md) of 100 ms had seen 1%. A read whose keys are in the batch still commits it at once.

**The direct write only moves the work.** Its saving of about 8 µs came back as 7 in the kernel's own threads, which finish the write and flush the disk: 21 against 14, in each of three runs of whole clusters. A small C program, syncing 3.5 KB every 3 ms, says the same.

| CPU of the calling thread, µs, in two runs | |
|---|---|
| Two cached writes and a sync, as shipped | 104, 94 |
| Two direct writes and a sync | 139, 125 |
| One direct, synchronous write, which needs a new format | 78, 72 |
| That and a cached write, so that entries can be read back without the disk | 114, 108 |
| One direct write by AIO, without the kernel's threads | 52, 47 |

By the kernel's design, submitting also waits on a frozen file system, which would stop the turn. io_uring would not, but containers often forbid it. I tried neither of those two cases.

**Waiting in the kernel** saves three polls and a pass through Go's scheduler at each sleep, and is the best thing left. Its reference had one more level of polling than what ships, so the gain is somewhat under the table's.
But the worker then holds one of two processors while it sleeps, and repairs, compactions and reads share the other. A third processor cost 6 to 12% at 22,000 a second. A guard could ask the runtime whether any goroutine is waiting, and was not built.

## Huge pages

These need whole clusters, so the noise above applies. The heap in huge pages cost 0.98, 0.93 and 1.01 at the customer's rate, and 0.91, 0.98 and 0.94 at 22,000 a second, in runs of seconds whose heaps were still growing. It still [stalls at first touch](fresh-memory.md), so it does not ship.
Without huge pages for the code, the same loads cost 1.04, 0.97 and 0.94, and 1.07, 1.02 and 1.00. That decides nothing, and they stay.

## The drill's 430 µs

It is mostly the rate and the mix, and little the cores. The drill offers each node 1,667 requests a second, so a beat's fixed cost falls on two requests and not five. These ran on the shared machine.

| | µs an operation |
|---|---|
| Billing at 4,167 a second a node, on two cores | 95 (92–97) |
| At 1,667 | 169 (168–176) |
| The ledger's mix at 1,667 | 226 (161–246) |
| The drill, whose nodes roam over 32 cores, with 2, 4 and 32 processors; one run each | 359, 396, 412 |

With 32 processors a node has 64 stripes, and the parts of a turn outside the stripes take 13% of its profile, against 8%. The step from 226 to 359 was not traced. The drill's nodes are not pinned, and its calm comes straight after its load.

## What stands in the way

The first table has no large part that is not one read and one write for each request, or a cold wake-up for each beat. A longer beat would meet the CPU's target, and miss the one for p50.
A memtable of our own could now save at most the 3% that insertions take. One log for each set of nodes, and fewer receipts for HTTP's automatic keys, were not tried.

## Wrong guesses

- I expected the gain in the direct write, and none in handing the sync over. Whole clusters seemed to agree: 0.97, 1.06 and 1.02. Only switching within one cluster showed the opposite.
- I took the drill's cost for the 64 stripes. It is nearly as high with one.

## Everything together, at `5c9e9f16`

Three runs beside release 0.5.0 on an idle machine, with the shorter commit as it shipped. CPU was 0.88, 0.94 and 0.98 of 0.5.0's on three nodes, and 0.88, 0.89 and 0.86 on twelve.
With a disk that pauses, a put's p99 was 7.4, 7.5 and 7.8 ms, against 7.1, 7.3 and 7.7. So the 18 against 13 that a crowded machine had shown was not confirmed, though it is 2 to 4% higher in every pair.

## The rate that is held has fallen

Nobody had measured it this release. The two builds ran at the same time on 16 cores each, and swapped cores in the second run. Both were driven by this release's client.

| Thousands a second, held at a p99 of 20 ms; µs an operation | First run | Second | Third |
|---|---|---|---|
| `64840eb0` | 48.5; 74 | 48.5; 71 | 59.4; 66 |
| 0.5.0 | 65.7; 64 | 59.4; 67 | 76.5; 58 |

That is **0.74 to 0.82 of 0.5.0's rate**, though the CPU at the customer's rate is lower. So every gain above was measured at a rate that hides this loss.

`207c169e` then ran beside `828a3711`, which is from before the shorter commit and the work in this file. The host withheld much of the CPU, and two of the three runs did not finish. But the best short steps were equal in all three, at 54, 54 and 60 thousand.
So the loss is probably older. Credits, reads by round and the work on gets are the untested suspects. The next step is to bisect with `3x2/billing/held`.
