# The speed targets that we miss

These are the first release's misses. Its figures are in [the runs on one machine](runs-on-one-machine.md).

## p99 through the incident

The target is 1.5 times the calm's. Two of the three final runs met it, but we do not count it as met. `background-work.md` and `giving-way.md` have the designs tried.
These are all the full runs on a quiet machine since batches have been paced. The first two are of earlier commits, and the second had a fixed rate and stopped after 28 s of settling.

| Ops/s | Host withheld | p99 in ms: calm | Deploy | As-of read | Rewind | Settling | Incident ÷ calm |
|---|---|---|---|---|---|---|---|
| 45,000 | 0.1% | 10.8 | 24 | 67 | 34 | 117 | 3.19 |
| 45,000 | 0.1% | 9.7 | 17 | 70 | 35 | 24 | 2.14 |
| 31,600 | 6.3% | 9.7 | 31 | 86 | 67 | 37 | 3.66 |
| 31,600 | 3.8% | 11.1 | 14 | 46 | 23 | 12 | 1.33 |
| 38,700 | 0.6% | 16.0 | 17 | 70 | 39 | 23 | 1.34 |

The rate is half of whatever peak the ladder finds, so a run with a better peak has a harder incident. The calm lasts four seconds, and the last run's was unusually slow.

**The profile**, from the second run. Each second's p99 follows the depth of level 0: mostly 10 or 11 ms early in the deploy, at up to six sublevels, and 15 to 20 later, at eight or nine. A resting compaction writes
about 45 MB a second, and much of that goes to the lower levels, so level 0 stays deep until well after the rewind. From 2 to 12 s after the rewind a node used 1.44 cores:

| Work | Cores |
|---|---|
| The loop | 0.35 |
| Reads that missed the cache of latest values, and lists | 0.33 |
| Compactions and flushes | 0.24 |
| Settling | 0.01 |
| All else, such as the network, the log and the runtime | 0.51 |

Those reads take about 0.03 of a core in the calm (a trace at 30,000 a second), and they cannot be made to wait. The rewind has emptied the cache for its ranges, and each miss opens a table in every sublevel.
They also allocate a block for each miss in Pebble's cache. So in local traces the garbage collector marked for 50 to 100 ms at a time, for 1 to 7% of the time, and a p99 has room for only 1%.

**What would close it.** None of these is built.

- **Cheaper misses.** A third of a read's time goes to opening each level's table before asking its filter. That is inside Pebble. Larger memtables would halve the sublevels, but only with a longer log, which forces a flush every 128 MiB.
- **Compact level 0 first.** The lower levels could wait until the incident is over. Pebble chooses by its own scores, and we know of no way to change them while it runs.
- **A slower deploy.** The pace could fall as level 0 deepens. It is already a third of what was offered, and we did not want to buy more of the ratio that way.
- **A slower as-of read.** It fills both cores for 1.4 to 2.5 s, and the hottest accounts' queues take seconds to clear. But repair has as little as 0.4 s to spare.

259 to 802 requests still fail in a run. In two of the runs nothing in the incident took near the 10 s timeout, so those were refused, or came in the drill's checking afterwards, which runs three scans at once. We did not record which.

## Ten times the bytes

The ratios were 0.81, 0.93 and 1.36, against a target of 1.2. The last is 25 ms against 34, in the run in which the host withheld most. The same cluster's rewinds differ by 10 ms from one to the next, which is more than the target allows for.
`rewind-time.md` has the trace and the changes.

## Through etcd's client

Once etcd's ladder was fair (`measuring-etcd.md`), runs in turn gave 2.03 times its rate and 1.95 times its operations for each CPU-second, against a target of 2. The host was withholding twice as much from Ebb's runs.
`eee943c` had served 43,500 a second on a quieter machine, against 29,900 now. We did not run the two side by side, so a loss since then is not ruled out.

[The profile](etcd-protocol.md#cpu) puts 31% in gRPC's reader and writer and 10% in our own logic, and pools of stream workers gained a few percent. Two of three calls also reach a node that must pass them on to the leader.
What would close it is a cheaper stream than gRPC's, which means an HTTP/2 server of our own for unary calls. That is not built.

## A leader cut off from the other nodes

The worst of nine such faults took 2.02 s, against a target of 2. [`failover.md`](failover.md#the-cuts-still-miss) has the traces, the designs tried and what would close it.
