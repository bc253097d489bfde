# The first release's runs on many machines

This is the whole record behind [the manual's figures](../docs/scale.md), with the commits and the smaller clusters. All of it predates [the echo](confirming-reads.md).
[What got in the way of scale](scale.md) has the causes and the fixes.

## Against the goal

The goal is 300 machines of two cores carrying 250,000 writes and a million reads a second over 80,000 ranges, at a p99 of
20 ms. **That has not been shown.** 300 machines were asked for and could not be had; the largest run had 180. Those carried the
whole goal's data and rate in the plain mix with no failed request, at a p99 of 297 ms. No run gave a wrong answer.

| Target | Result, on 180 machines unless stated | |
|---|---|---|
| Peak a node at 300 nodes is 80% of that at 10 | 27% at 180, at p99 <= 100 ms. No rate tried there met 20 ms. | Missed |
| Billing mix for 3 minutes at p99 <= 20 ms | At the goal's load for each node, p99 291 ms; 0.6% of requests timed out | Missed |
| Repair of 3 million invoices in 5 s, the rewind in 1 s | 7.7 to 9.8 s; 1.0 to 1.4 s | Missed |
| p99 outside the spans at most twice the calm's | 1.0 times in the plain mix, 1.8 in billing | Met |
| A rewind of 4,000 ranges in 10 s, with a kill and splits | 2.2 s | Met in the plain mix |
| Writes resume 2 s after a node dies, 10 s after a zone is cut off | 1.3 s; 1.8 s | Met in the plain mix |
| Checksums under a pin, with 60 s of retention | Equal on all three replicas | Met in the plain mix |
| The meta range is down for a minute | No request failed | Met in the plain mix |
| 1,000 nodes form in 2 minutes and pass the drill | On 84 machines, 12 to 18 s, and passed. One try on 78 did not form. | Not reliable |
| An idle node of 1,000 uses under 5% of a core, and 1.5 times one of 30 | 2.7%, 1.3 times. The meta leader uses 24%. | Met by all but two nodes |

![Throughput and p99 through the incident, on 180 machines with the plain mix](../docs/scale-incident.svg)

Each figure is one run, on two-core virtual machines whose round trips take 3 ms or more.

## Machines and method

Virtual machines of two AMD EPYC cores and 8 GiB, in three zones, with TLS and `--memory 4GiB`. One load machine of eight cores for
every ten nodes. Traffic goes through tunnels that run on the same cores: under load, a node's machine spends about as much on those and its kernel
as on Ebb. A round trip is 3 ms or more, the host took up to 30% of a core, and processors can differ twofold between machines.
Each figure is one run. The commits are `f8dce53` for 10 and 30 nodes, `2aa1fd3` for 93, and `0f5bc30` for 100 and 180.

Each node has the goal's share: 267 ranges, 134,000 keys and 4,167 operations a second. For 180 nodes, on each load machine `$i`:

```sh
shape="--invoices 21960000 --corrupt 3000000 --ranges 4000 --other-ranges 44060"
ebb drill $shape --worker 0/18 --print-splits > splits.txt
ebb init --endpoints "$nodes" --splits-from splits.txt    # once

run="ebb drill --endpoints $nodes --seed 7 --worker $i/18 --record record --hot-key-cap 5000 --warmup 3s --rate 750060"
calm="--invoices 21960000 --ranges 1 --no-incident --mix plain"
$run $shape --duration 3m --repair-only
$run $shape --duration 15s --repair-only --mix plain --plot incident.svg
$run $calm --ladder --p99 100ms --rate 180000 --step 4s
$run $calm --duration 185s                                # while nodes are killed and cut off
$run $shape --mix plain --repair-only --split --rewind-at "$kill_time"
$run $calm --duration 45s --checksum                      # after: ebb settings --retention 60s
```

## Throughput

The plain mix, in operations a second for each node.

| Nodes | Highest step with p99 <= 20 ms | Peak at p99 <= 100 ms | p50; p99 at 4,167 | Operations a CPU-second at 4,167 |
|---|---|---|---|---|
| 10 | 2,250 | 16,200 | 4.7; 28 ms | 6,262 |
| 30 | 1,500 | 10,800 | 8.6; 41 ms | 6,203 |
| 100 | 1,000 | 6,200 | 16; 60 ms | 6,957 |
| 180 | None: 27 ms at 1,000 | 4,350 | 27; 89 ms | 6,310 |

Ebb's CPU for an operation does not grow with the cluster, but latency does. The likely cause is that clients' requests are spread
over more connections and share fewer packets, and a packet is costly here. The load machines were 70% busy at 180 nodes, and their delay is included.

The billing mix is not sustained at 4,167 a node at any size. On 180 machines about 30% of its transfers time out, waiting for the hottest
accounts. One turn at an account takes a round trip to the client and one of Raft, and those accounts are offered about 130 a second.
Each load machine has its own hottest accounts, so this is milder than one distribution over the whole cluster.

## The incident

| Nodes, mix | Offered a second | Failed | Damage | As-of read | Rewind | p99: calm; outside the spans |
|---|---|---|---|---|---|---|
| 10, plain | 41,670 | 0 | 305,000 in 400 ranges | 0.31 s | 0.26 s | 28; 42 ms |
| 30, plain | 125,010 | 0 | 915,000 in 1,200 | 1.3 s | 0.30 s | 41; 47 ms |
| 100, plain | 416,700 | 0 | 3 million in 4,000 | 8.1 s | 0.39 s | 60; 81 ms |
| 180, plain | 750,060 | 0 | The same | 8.4 s | 1.4 s | 89; 91 ms |
| 180, billing | 750,060 | 0.6% | The same | 6.7 s | 1.03 s | 291; 528 ms |
| 180, plain, with 80,100 ranges and 40.3 million keys | 1,250,100 | 0 | The same | 12.1 s | 1.4 s | 297; 602 ms |

The last row's traffic ran for 163 s, and its slowest request took 6.8 s. The as-of read goes to one client, on a machine that is also generating load.

## Faults and wide operations

Under the plain mix at 4,167 a second for each node. No request failed, and every acknowledged write was there at the end.

| Run | 93 machines | 180 machines |
|---|---|---|
| A node is killed: the slowest request | 0.9 s | 1.3 s |
| Once it is back, a zone is cut off for 20 s | 1.3 s | 1.8 s |
| Three of the meta range's five nodes are killed for 62 s | 1.2 s | 0.9 s |
| A rewind, with a node killed and ranges splitting while it runs | 2.2 s: 3,962 ranges, 303 splits | 2.2 s: 4,157 ranges, 198 splits |
| Every key as of one time, from each replica, two of them after it has left the window | 12.5 million keys in 4 to 5 s; equal | 28.2 million in 9 to 11 s; equal |
| A node's data when retention is cut to 60 s | Not measured | From 780 MB to 207 MB in 70 s, then level |

Single requests also took up to 1.7 s with no fault in force. A new client that starts at full rate waits up to 2.4 s while it connects and learns the routes.

## Many nodes

Each has 33 replicas and `--memory 512MiB`. The idle figures are at `3973a9b`.

| Nodes | To a machine | `ebb init` | Idle CPU of a core: median; 99th percentile | Idle packets sent a second |
|---|---|---|---|---|
| 30 | 10 | 2.4 s | 2.1%; 2.9% | 100 |
| 1,008 | 12 | 12, 12 and 18 s | 2.7%; 3.7% | 90 |

Of the 1,008, the meta leader used 24% and one other node 5.03%. With the changes up to `2aa1fd3` they passed the whole drill, in the billing mix at 8,400 a second over
11,088 ranges: no request failed, and repairing 201,600 invoices took 1.2 s. `ebb now` takes 3.3 s when its node must first connect to all the others, and then 0.3 s.

**A later try, with 1,014 nodes at 13 to a machine, did not form.** `ebb init` lost touch with the founder and reported an unknown outcome, with two nodes
not started. That build gave up at the first lost answer. Later ones [ask again](../docs/operations.md#start-a-cluster) until their timeout, but the large run has not been repeated.

## Sizing for 40 TB: an estimate

Nothing near this size has been run. These follow from the figures above and in [Storage](../docs/storage.md).

| | Working | For each of 300 nodes |
|---|---|---|
| Disk | 40 TB and 20 billion old versions, at 292 bytes for 288, three times | 465 GB; allow 700 GB for compaction and for repairs |
| Memory | The runs above peaked at 3.2 GiB, with under 1 GB of data on a node | 4 GiB or more. Most cold reads will go to disk, so it must be an SSD. |
| CPU | 6,300 operations a CPU-second | 0.66 of a core, before the network's share, cold reads and the compaction of a deep tree |
| Rewind of 2 TB | 4,000 ranges, whatever they hold | 0.4 to 1.4 s; about 2 s if a node dies |
| Reading 3 million invoices as of before | 0.25 to 0.45 million rows a second to one busy client | 7 to 12 s; less from several clients |
| Settling that rewind | 40 replicas a node, of 1.8 million keys at about 1 µs | A few minutes, in the background |

## The summary that the manual had

These are for 180 machines and the plain mix, unless a row says otherwise.

| Measure | Result | Target |
|---|---|---|
| Peak for each node, at a p99 of 100 ms | 16,200 a second with 10 nodes, 10,800 with 30, 6,200 with 100 and 4,350 with 180 | 80% of that with 10: **missed** |
| Operations a CPU-second | 6,200 to 7,000 at every size | |
| The billing mix, with transfers by `Update` | p99 was 291 ms, and 30% of transfers timed out on the hottest accounts | 20 ms: **missed** |
| Repair of 3 million invoices in 4,000 ranges | 7.7 to 9.8 s, with the rewind in 1.0 to 1.4 s | 5 s and 1 s: **missed** |
| p99 outside its spans ÷ the calm's | 1.0, and 1.8 in the billing mix | 2 |
| A rewind of 4,157 ranges, through a kill and 198 splits | 2.2 s | 10 s |
| The slowest request when a node is killed | 1.3 s | 2 s |
| The same when a zone is cut off | 1.8 s | 10 s |
| The meta range is down for a minute | No request failed | None fails |
| Checksums of 28 million keys under a pin | Equal on all three replicas | Equal |
| 1,008 nodes on 84 machines start a cluster | 12 to 18 s, and they passed the drill. One try with 1,014 on 78 machines did not form. | 2 minutes: **not reliable** |
| An idle node among those | 2.7% of a core, and 24% for the meta leader | 5%: met by all but two |

![Throughput and p99 through the incident, on 180 machines with the plain mix](scale-incident.svg)

Single requests took up to 1.7 s with no fault in force. A new client that starts at full rate waits up to 2.4 s while it connects and learns the routes.
