# One budget for background work

This supersedes the rests and the pace of batches in [giving-way](giving-way.md), and the respite in [overload](overload.md).

## The problem

Flushes, compactions, deletions, settling, collection and batches each had a brake of its own, and long scans had none. Three brakes read the interval for batching proposals as a
sign of a busy CPU, so tuning one retuned all. The respite and the standby were sized to tests. None measured harm, and none knew of the others.

## The design

Work goes in steps of about a quarter of a millisecond and pays for each in time (`internal/base/budget`). It draws on the **spare time**, whose level follows the requests, or on its class's **floor**, which rises
with the square of its debt. Floors are charged to the spare time too, so compaction that has fallen behind crowds out the batches that caused it. Above a debt of 1 all writes are slowed.
What the respite did now follows from this: in an overload the level is at its lowest, and level 0 deepens until the floor is enough. It stayed between 5 and 13 tables deep.

| Signal | Why, or why not |
|---|---|
| The process's use of CPU | It hardly moves, since a busier node batches better. |
| Requests' own latency | It counts locks and other nodes, and a follower has none. Not built. |
| **The loop's delay over 0.5 ms, and syncs over three times the usual** | Local, and on every request's path. Their sum over time is the *lateness*. |

| Rule for the level | Outcome |
|---|---|
| Lateness, times the cores in use, is held to 1% (`2512f68`, replaced in `78e0764`) | On a shared disk a scan fell from 3.3 to 0.46 million rows a second, for slow syncs that it had not caused. |
| Lateness is held to 1.5 times the node's own, plus 1% | The scan ran at 1.2 million there. But "its own" was learned whenever little was spent, and a deploy spends little on each leader. Own lateness rose from 0.2 to 0.47 during the deploy, which earned the deploy more. |
| **1.35 times, plus 0.5%, learned only while other work is at its least** | Not measured on a quiet machine. One small incident on a busy one gave 1.41 times the calm. |

Two mistakes hid stalls. Clipping each at 25 ms made syncs of 300 ms look like 8% of the time. And lateness was weighted by the last 100 ms of traffic, which stalled callers do not send. The simulator found the second.

A paused scan would hold one of two workers, with every short list behind it. So there are more workers, a read's first step is free, and only then does it queue for a seat.

Pebble's `CompactionScheduler` was not used. It sees no flush, so the hook in the file system would have stayed, and it counts steps in keys of any size. Deletions use `TargetByteDeletionRate`.

## Figures

These are from `bench` on an idle machine, with three nodes of two cores, under the second rule. "Off" is the same build with the level held at its highest. Each is one run unless a range is given.

| `beside-scan`: 500,000 keys, 1,000 writes a second | Write p99, ms | ÷ calm | Scan, million rows a second | The scan alone |
|---|---|---|---|---|
| Off | 16.2 | 7.0 | 2.2 | 3.1 |
| **On**, three runs | 6.8-8.3 | 3.4-4.3 | 1.9-2.2 | 3.2-3.9 |
| Level fixed at 0.2 cores | 5.1 | 2.7 | 1.0 | 0.8 |

**The target of 2 is missed,** and the last row shows that no level would meet it. We did not find the rest. The suspects are the page of 1 MiB that is written on a socket's thread, and the generator, which scans and writes in one process.

| `full-speed`: a million damaged invoices, 30,000 requests a second | Calm p99, ms | Deploy | Settling | Incident ÷ calm | Deploy, keys a second | As-of read, s | Settled, s |
|---|---|---|---|---|---|---|---|
| Off | 10.5 | 93 | 28 | 6.4 | 259,000 | 0.45 | 8 |
| **On** | 11.0 | 24 | 14 | 1.73 | 49,000 | 1.03 | 29 |

No request failed. **The target of 1.5 is missed,** and the price is plain: the as-of read, which is most of the time to repair, takes over twice as long. Its p99 was no better, at about 42 ms. Another run had 0.91, but its host was
stealing time and its calm was 28 ms. That run's ladder also set the rate, so 30,000 is probably less than half of the peak.

In `overload`, the best step of 1.5 s served 363,000 a second, with latencies near a second. Offered three times that for 45 s, the cluster served 214,000, or 59%, and no less in the last tenth. Flushes and compactions took 0.2 to 1.2 cores of each node.
That is above the 156,000 at which p99 was already 30 ms, so it is well over the peak that can be held. But half of the burst is itself near saturation, and p99 was not back to normal after 30 s. The scenario now takes the peak at a p99 of 20 ms.
It has not been run so, nor for five minutes.

## Reads save their floor

Time to repair comes before p99, so the doubled as-of read was the wrong trade. Raising the floor of scans would have given an export half of a node for hours, and telling a repair's read from an export by its timestamp is a guess.
What differs is their length. So the floors of scans and plans save for ten seconds, which is two processor-seconds for a scan on two cores. Three runs each, in turn, on an idle machine, with 300,000 keys and 900,000 invoices:

| | As-of read, s | Scan beside writes, million rows a second | Writes' p99 ÷ calm |
|---|---|---|---|
| Without (`e9f7025`) | 1.18 (0.88-1.18) | 1.05 (0.84-1.08) | 3.3 (3.0-3.4) |
| **With** (`c3fd9b9`, which also has unrelated fixes) | 0.48 (0.38-0.62) | 2.7 (2.0-2.8) | 6.0 (4.6-6.0) |

The scans here end within their savings, so the last column is the price, and a long scan should return to the first row. The runs were stopped before the drill's audit.

## Busy

Once sockets were read on the loop's threads, no turn ever found a long queue, so clients were never told to hold back. The backlog was in the sockets. A node is now also busy when those go unread for 40 ms.
The run above had 10 ms. We raised it, unmeasured, because larger reads cost less for each request. The clients' throttle stays as it was: the budget slows only writes, and cannot drop a read that has waited too long.

## Histograms

Prometheus's own histograms, with labels looked up once, and two readings of the clock for each request. Stages are stamped with the turn's clock, which is free, and recorded only for requests of 10 ms or more.

## Not done

- Before reads could save, with values of 16 KiB beside 1,000 requests a second, it ran at 21,000 rows a second against about 45,000 unpaced, on a busy machine.
- With no requests, nothing is limited, so settling competes with a preview: it took a quarter of a node during one. Holding maintenance to its floor for 20 ms after each step of a repair takes five lines, and passed a unit test.
  It was left out because it changes the simulator's timing, and `TestGroupsUnderRepairs` then finds no bad write to repair with one seed of sixteen.
- Collection's debt stops at 1, so only compaction slows writes.
- A leader slows writes for its own debt. A follower's still shows only as refusals, from 24 tables.
- Replies to the network are not measured, so snapshots keep their fixed rate as well.

## Two cores for two clusters

`TestUnderFaults` missed its 30 s for progress on two cores. Nothing hangs: both cores are full, and most calls outlast their timeouts of 150 to 500 ms. One cause was ours. Every client dialled a dead node every 50 ms, and behind a proxy each try is a
key exchange, which took 0.3 to 0.45 cores. Clients now back off. With that and the new transport, the trial that had taken 12 to 24 s took 9 and 10. The rest of the profile is flat, and other trials still miss the limit on a busy machine.

Six runs of the whole test on two cores each, on a machine with a load average near 190, gave one pass, four failures and one that we cut off. Three of them never healed, because some rewind was always waiting behind others.
The budget is not the cause: with 40 s to heal, three clusters of six failed so with the level held at its highest, and one of six as it ships.

## The finer rules, at `8fa4fda2`

| Work, most urgent first | Minimum share | It has no limit |
|---|---|---|
| Activity, previews and plans of rewinds | 25% | once a page has used half of its timeout |
| Filters, sums and listings of transactions | 10% | once a page has used half of its timeout |
| Other long reads | 10% | once a page has used half of its timeout |
| Reading and compressing for a full backup | 10% | in a page that has used half of its timeout |
| Sending and receiving snapshots | 5% | |
| Batches: 32 writes or more with no conditions or reads, as from `ebb import`, and the staging of a fix | 2% | after waiting 500 ms or a quarter of its timeout, or while 1/128 of `--memory` is waiting |
| Flushes and compactions | 1% | when the next memtable is half full, level 0 is 12 tables deep, or the disk is short of room |
| Collection of old versions | 1% | once it is a minute behind |
| Settling of rewinds' markers | 1% | once it is five minutes behind, or in a range with four markers |

A large node lets collection and settling fall further behind: by half a minute for each GB that it holds, up to an eighth of the retention. So `ebb_unsettled_markers` can stay above zero for minutes.
If compaction falls behind even without a limit, all writes are admitted more slowly.
