# The figures beside their targets, at `8fa4fda2`

The manual's [Performance](../docs/performance.md) and [Scale](../docs/scale.md) give only figures of this release, and no targets. This is the record as it stood before they were shortened: every target, whether it was met,
and the figures that were taken on release 0.5.0 or before. Of the sections on one machine, only the late repair, the fix, the request path and the secondary indexes are wholly of later builds.

Unless a section says otherwise, these figures are for three nodes of two cores each, on one idle virtual machine of 32 AMD EPYC cores. There are three replicas, writes are synced, and reads are
linearizable. A cell is the median of three runs, then the lowest and highest. [Scale](../docs/scale.md) has large clusters, and [the drill](../docs/drill.md) defines the traffic and checks the answers.

## Repairing a ledger

```sh
go test -tags integration ./test/wide -run - -bench Ledger -benchtime 1x -nodes 12 -procs 2 -damaged 3000000 -counters -staged DIR    # the first run only stages
```

The damage is 3 million bad transactions of four writes each, in 200 ranges. One in forty is kept. Unless a row says otherwise, twelve nodes of two cores serve 5,000 other requests a second.
[Scale](../docs/scale.md) has the same repair on real machines, and [the journal](fresh-repair.md) has what is known of each miss.
Release 0.3.0 was timed in separate runs, as were the plan's size and the last row. Only the first row, the CPU and the stalls on twelve nodes are of this build.

| Measure | Ebb | 0.3.0 | Target |
|---|---|---|---|
| Activity, preview and rewind, s | 0.76 (0.75–0.77) | 2.69 (2.64–2.71) | No more than the 1.12 (1.11–1.14) of release 0.5.0. Twice the hardware's 0.1: **missed** |
| The same on three nodes, s | 2.70 (2.53–2.96) | | |
| The preview's CPU, s | 8.2 (8.1–8.5) | 35.1 (30.5–38.7) | A fifth: **missed** |
| The finished plan at its node, MB | 7.7 in every run | About 180, computed | A twentieth |
| The rewind's longest stall inside the spans, ms | 26 (22–28) | 43 (30–49) | 40 |
| The same on three nodes, at 50,000 requests a second | 159 (132–173) | | 100: **missed** |
| The longest outside the spans, ms | 9 (6–21) | 30 (13–47) | The calm's, which is 6.7 (6.4–7.7): **missed** |
| An undo, s | 0.78 (0.76–0.82) | 1.90 (1.68–1.91) | The preview and rewind, which then took 1.08 (1.01–1.16) |
| A repair with no preview, s | 0.79 (0.66–0.79) | | The same |
| That repair again after the undo, beside their settling, s | 1.28 (1.21–1.30) | 2.21 (2.16–2.36) | The same: **missed** |
| p99 until 10 s after the repair ÷ calm, on three nodes at 50,000 a second | 1.9 (1.8–2.5), and no request failed | | 1.5: **missed** |
| Activity, preview and rewind of 10 million, on nodes restarted with 256 MiB, s | 9.8 (8.5–10.8), within 209 MiB | | Repaired |

The next rows ran on eight cores that other work shared. Only Ebb's figure in the first is from the idle machine, so that row overstates the gain.

```sh
go test -tags integration ./test/wide -run - -bench 'Repair$' -benchtime 1x -nodes 6 -procs 2 -memory 1536MiB -ranges 80000 -damaged 3000000 -rate 2000
go test ./internal/cluster/repair -run - -benchtime 1x -bench Incident/sparse -bad 10000 -read-delay 1ms
go test ./internal/cluster/repair -run - -benchtime 1x -bench Incident/one-key -bad 500000 -read-delay 200us
```

| Seconds | Ebb | 0.3.0 | Target |
|---|---|---|---|
| Activity, preview and rewind of 3 million overwrites, among 80,000 ranges that all take writes | 4.6 (4.3–5.3) | 11.0 (8.8–11.3) | A tenth: **missed** |
| One engine previews 10,000 scattered keys, at 1 ms a read | 0.71 (0.68–0.72) | 0.48 (0.46–0.54) | 2 |
| It previews a key of a million versions, at 0.2 ms a read | 4.1 (3.6–4.2) | 46 (45–49) | 5 |

A plain rewind of 60,000 ranges on five nodes that share one core should commit ten times in ten, through a kill and splits. That is **missed**. On a core that other work used too, one run in three of
`-bench Strained -ranges 60000 -procs 1` committed within two minutes.

What repairs have added to the index and the replicas since 0.3.0 is 0.5% of one profile of a node under puts, apart from sealing and compacting it. The target is 3%.

## A late repair on a full disk

```sh
go run -C bench ./deep -data DIR -ranges 80 build    # 17 GB; add -zipf, or -adds 86000000 for a busy account
go run -C bench ./deep -data DIR cold activity:h23 preview:h23 commit repaired:h23
```

One node of four cores and 512 MiB has 40 million invoices and a day's 22 million later writes, in 80 ranges. A deploy has overwritten 2,960 scattered invoices. Caches start cold.
The targets are for a customer's node, which leads 267 ranges, so the third column is an estimate: the time for the ranges, times 3.3. The machine was crowded, so trust the reads first. Cells without a range are single runs.

| Step | Seconds; reads | A whole node, s | Target |
|---|---|---|---|
| Activity, preview and rewind by tag, 23 hours late | 1.04 (0.97–1.08); 14,400, which is 4.9 a key | 3.5 | 2 s and 4 a key: **missed** |
| The same six hours late, with `-read-delay 500us` | 2.4; 14,100 | 7.9 | 5: **missed** |
| A preview with `--dependents undo`, six hours late | 1.4; 14,100 | 4.7 | 10 |
| A preview of `ebb fix --revert` | 1.4; 14,200 | 4.6 | As a rewind's |
| A plain preview, which estimates after 2 s | 4.0–4.9; 91,000 | 9–12 | 10: **missed** in one run of two |
| `diff --summary`, likewise | 4.3–7.9; 85,000 | 9–22 | 10: **missed** in one run of two |
| A preview by tag, of Zipfian writes in 16 ranges | 0.28; 6,800, which is 11.5 a key | 4.7 | 2 s and 4 a key: **missed** |
| `--doubtful` after that preview | 0.03; 0 | 0.5 | 10 |
| A preview and a rewind of an account with 86 million later adds | 0.67 (0.66–0.76); 5,800, within 257 MiB | The same | 1 |

[The journal](late-repairs.md) has each change alone, and what still grows with the later writes.

## Fixing a field

```sh
go test -tags integration ./cmd/ebb -run '^$' -bench Fix -benchtime 1x
```

One field of three million invoices is reverted with `--field`, after all of them have been edited again. Twelve nodes of two cores share a machine of 32 AMD EPYC cores and one disk, and serve 6,000 other requests a second. This is one run of `e4a0e10c`.

| Measure | Result | Target |
|---|---|---|
| The preview, s | 2.2 | 5 |
| The commit, at one timestamp, s | 10.1 | 15 |
| A get's p99 ÷ the calm's 2.4 ms: in the preview; the commit; the next 10 s | 4.7; 3.8; 3.8 | 2: **missed** |
| An update's ÷ the calm's 3.9 ms | 4.3; 4.5; 3.5 | 2: **missed** |
| Other requests that failed | 0 | 0 |
| The most memory of any node, MiB | 1,570 | Its `--memory` of 2,048 |

Bad transactions that cross ranges meet at one node, which needs about 130 bytes for each in a third of its `--memory`. [The journal](fixes-at-full-size.md) says where the time goes.

## Sums and rewinds by an expression

```sh
go test -tags integration ./test/wide -run - -bench Questions -benchtime 1x -nodes 3 -procs 2 -ranges 72 -rate 1000 -damaged 250000 -lasting 3s
go test -tags integration ./test/wide -run - -bench Questions -benchtime 1x -nodes 12 -procs 2 -ranges 72 -rate 1000 -damaged 0 -lasting 2s
```

The [sum](../docs/queries.md) filters a million invoices, and totals a third of them into 50 groups. Each rewind takes back 250,000 transactions, beside 1,000 small writes a second.
The host took much processor time from the machine in two runs of the three, so the ranges are wide.

| Measure | Ebb | Target |
|---|---|---|
| A client scans, and sums on one goroutine, s | 5.2 (4.8–6.3) | |
| The nodes sum, s | 0.57 (0.53–0.60) | A fifth of the scan |
| The same on twelve nodes | 0.25 (0.17–0.38) | Less than on three |
| The same on three, giving way to the small writes | 2.1 (1.9–2.1) | |
| KB on the network, of which the scan takes 307,500 | 52 (52–54), and 218 (152–224) on twelve | A thousandth |
| A diff, and then a rewind by tag, s | 2.3 (1.3–4.1) | |
| `rewind --where`, s | 4.7 (1.8–5.2) | |
| The second ÷ the first, within a run | 1.34 (1.28–2.03) | 2: **missed** in one run |

| The small writes' p99 | ms | ÷ the same run's calm, where the target is 2 |
|---|---|---|
| Calm | 3.4 (3.2–26) | |
| Beside sums, back to back | 5.1 (4.8–22) | 1.4 (0.8–1.6) |
| Beside scans after a preview | 14 (11–34) | 3.1 (1.3–4.3): **missed** |
| During the diff and the rewind by tag | 46 (12–198) | 3.5 (1.8–62) |
| During `rewind --where` | 83 (73–127) | 21 (3.2–40): **missed** |

## Reading a preview

```sh
go test -tags integration ./client -run NONE -bench AfterRewind -benchtime 8x
```

This reads 400,000 invoices in four ranges [as a preview would leave them](../docs/queries.md#auditing-a-preview), and as of the time that it goes back to.
The figures are the first time over the second, as the median and range of three runs on 32 cores. The target is 1.5. The first two rows are of an earlier build.

| Invoices damaged | Scan | Sum |
|---|---|---|
| One in 100 | 0.89 (0.83–0.90) | 0.90 (0.88–0.98) |
| Half | 1.45 (1.25–1.46) | 1.27 (1.16–1.30) |
| All | 1.72 (1.66–2.10): **missed** | 1.48 (1.38–1.75) |

## Wide rewinds

```sh
go test -tags integration ./test/wide -run - -bench 'Wide$' -benchtime 1x -nodes 6 -procs 2 -memory 1536MiB -ranges 80000 -rate 2000
go test -tags integration ./test/wide -run - -bench 'Wide$' -benchtime 1x -nodes 5 -procs 2
go test -tags integration ./test/wide -run - -bench Callers -benchtime 1x -nodes 3
```

These ran on eight cores that other work shared. In the first two, every range has a write to take back, and serves gets and adds meanwhile.

| Measure | Result | Target |
|---|---|---|
| A plain rewind of 80,000 ranges, s | 1.6 (1.5–2.5) | |
| The longest stall meanwhile, s | 2.2 (2.1–3.2) | |
| That rewind with a node killed and ranges splitting, s | 3.8 (3.7–5.4) | 2: **missed** |
| A plain rewind of 4,000 ranges, ms | 143 (98–191) | 500 |
| One-key rewinds a second, from 320 callers | 829 (671–1,441), and none failed | 500 |

With the cores far more crowded, the rewind of 4,000 ranges took 520 to 900 ms.

## The request path

```sh
go run -C bench . -systems ebb,baseline -baseline OLD_BINARY -step 1s -turns 7 -memory 512MiB 3x2/tls-billing/steady
go run -C bench . -systems ebb,baseline -baseline OLD_BINARY -step 1s -turns 8 -scale 0.1 3x2,12x2/billing/steady
go run -C bench . -systems ebb,baseline -baseline OLD_BINARY -step 1s -from 60000 -heap 11 -scale 0.1 3x2/billing/held
```

Ebb and release 0.5.0 took turns of a second, with 200 ranges and 256 clients. Each node gets 4,167 requests a second of the billing mix. The first rows have TLS, logins, and a million keys on nodes of 512 MiB, which is more than they cache. The others have 100,000 keys.
The rows with TLS are of an earlier build of this release, and the host took CPU away in two of their three runs.

| Measure | Ebb | 0.5.0 | Ratio | Target |
|---|---|---|---|---|
| With TLS and beyond the cache: CPU, µs an operation | 134 (132–136) | 141 (137–143) | 0.95 | 0.7: **missed** |
| A get's p50; a put's, ms | 1.5 (1.5–1.6); 4.1 (3.9–4.2) | 1.5 (1.5–1.5); 4.1 (4.1–4.3) | 1.0; 1.0 | No higher |
| Plain, on three nodes: CPU | 119 (112–122) | 127 (114–139) | 0.94 | 0.7: **missed** |
| A get's p50; a put's | 1.45 (1.33–1.50); 4.0 (3.8–4.2) | 1.40 (1.33–1.44); 4.05 (3.8–4.05) | 1.04; 1.0 | No higher: **missed** for gets |
| On twelve: CPU | 188 (183–216) | 218 (205–245) | 0.86 | 0.6: **missed** |
| A get's p50; a put's | 1.7 (1.7–1.9); 5.0 (4.7–5.5) | 1.7 (1.6–2.0); 5.05 (4.9–5.7) | 1.03; 0.99 | No higher: **missed** for gets |

On three nodes Ebb holds 48 (48–59) thousand requests a second for a minute, at a p99 of 20 ms. Release 0.5.0 held 66 (59–76) beside it, each on half of the machine. The target of 1.6 times that is **missed**, and the loss was [made up later](held-rate.md). The journal says [where the time goes](one-turn.md), and what each change gains.

## At saturation

```sh
go run -C bench . -systems ebb,baseline -baseline OLD_BINARY -scale 0.1 -step 1s 3x2/billing,transfers/saturated
go run -C bench . -systems ebb,baseline -baseline OLD_BINARY -scale 0.2 -step 2s 1x8/billing,invoices/saturated 3x6,9x2/billing/saturated
go run -C bench . -systems ebb,baseline -baseline OLD_BINARY -scale 0.1 -step 1s -callers 4096 1x8/billing/saturated
go run -C bench . -systems ebb,baseline -baseline OLD_BINARY -scale 0.05 -step 1500ms 3x2/puts,invoices/saturated
go run -C bench . -systems ebb -scale 0.1 -step 1s 3x2/billing/overload
```

Unless a row says otherwise, 1,024 callers share 256 clients, and each sends a request as soon as its last is answered. Transfers are between Zipfian accounts. A run measures two to four seconds, so it pays for little compaction.
Rows marked * are of an earlier build of this release. Allocations were counted on a busy machine.

| Measure | Ebb | 0.3.0 | Ratio | Target |
|---|---|---|---|---|
| Billing on three nodes, thousands a CPU-second | 24.3 (22.1–26.8) | 19.5 (15.2–23.4) | 1.2 | 1.8: **missed** |
| Transfers | 6.0 (5.9–6.5) | 3.1 (2.5–3.1) | 1.9 | 2.5: **missed** |
| Their p99, ms | 86 (85–92) | 594 (561–713) | 0.14 | |
| Billing on one node of eight cores, thousands a second* | 212 (211–220) | 135 (124–140) | 1.6 | |
| The same from 4,096 callers* | 414 (414–434) | 110 (97–112) | 3.1 times 0.3.0's best | 4: **missed** |
| Invoices on that node* | 43 (42–48) | 18 (18–21) | 2.3 | 4: **missed** |
| Billing on nine nodes of two cores* | 189 (145–192) | 162 (135–174) | 1.2 | |
| On three nodes of six* | 211 (205–218) | 135 (128–139) | 1.6 | The row above |
| Allocations of a put, on three nodes | 18 (17–18) | 124 (119–135) | 0.14 | 0.15 |
| Of an invoice | 178 (177–178) | 978 (962–990) | 0.18 | 0.15: **missed** |
| Served while three times the callers' rate is offered for 10 s, % of that rate* | 163 (105–201) | | | 85 |
| Seconds until the p99 is under 20 ms again* | 4 (3–4) | | | 10 |

An overloaded cluster serves more than 1,024 callers get, since each read of a socket brings more requests. The journal has the profiles and the trials for [transactions](cheaper-transactions.md) and [cores](stripes.md).

## One user floods the cluster

```sh
go run -C bench . -systems ebb -scale 0.1 -step 1s -heap 4 -callers 8192 3x2/billing/flooded,accompanied
```

One user sends each node 4,167 requests a second of the billing mix, over TLS. Another then adds 8,192 callers on 32 clients, with no [limit](../docs/operations.md#share-a-cluster-among-users) set.

| Measure | Ebb | Target |
|---|---|---|
| The first user's p99 alone, ms | 8.8 (8.6–9.0) | |
| Beside the flood | 27 (25–35) | Three times the row above: **missed** |
| The flood, thousands a second | 109 (102–114) | |
| A main service's p99 alone, at 159,000 to 190,000 a second, ms | 122 (62–545) | |
| Beside that first user | 238 (150–272) | The row above: **missed** |

The flood gets about half of what it would if nothing held it back. On a nearly idle cluster the p99 is under 3 ms, so there the miss is wider. The main service is offered 0.7 of the peak, and none of its requests failed. A service whose requests pile up for over a fifth of the time [counts as a flood](bugs/main-service-held-back.md).

## Reads and writes

```sh
go run -C bench . -systems ebb,older,etcd,floor -older OLD_CHECKOUT -scale 0.1 -step 1s lone-reads lone-mix shared    # -help lists the scenarios
```

The systems ran in turn, each with its own client, on 100,000 keys of 32 bytes with 256-byte values, all overwritten once. In all rows but the last, 12,000 requests a second come at random times from 256 clients, and their latency counts from when they were due.
etcd is 3.7.5, with `GOGC=400` and `--backend-batch-interval 10ms`. The floor is a bare echo server.

| Measure | Ebb | 0.3.0 | etcd | Floor | Target |
|---|---|---|---|---|---|
| Reads alone: CPU, µs each | 52 (47–57) | 55 (54–57) | 309 (298–311) | 28 (26–33) | 1.5 times the floor: **missed** |
| The plain mix: CPU, µs each | 107 (94–108) | 135 (129–166) | 354 (348–355) | | A fifth of etcd's: **missed** |
| The client's CPU, with the generator's, µs a call | 97 (93–106) | 147 (142–166) | 405 (398–412) | 96 (96–119) | 0.55 of release 0.3.0's: **missed** |
| A read's p50, ms | 1.3 (1.2–1.4) | 1.4 | 8.3 (6.1–8.4) | 0.25 | 1.5 |
| A write's p50, ms | 4.0 (3.5–4.1) | 5.0 (4.8–5.0) | 6.2 (4.8–6.3) | | etcd's |
| 1,024 callers on five clients, thousands a second | 220 (210–224) | 203 (176–208) | 42 (37–44) | | |

Ebb saves CPU by [gathering](gathering.md) overlapping requests, which is most of its p50. The journal has [the client's profile](client-cpu.md).
It also has [older figures](request-path-results.md#the-figures-of-that-time) for hot accounts, writes beside a scan, failover and release 0.1.0. Several of those missed their targets, and none has been retaken.

## The order of writes

```sh
go test -tags integration ./test/wide -run - -bench Order -benchtime 1x -nodes 60 -ranges 600 -procs 2 -memory 256MiB -rate 10000
go test ./internal/harness/sim -run - -bench LonePut -benchtime 1x
```

The first command runs 60 processes at 10,000 requests a second, a fifth of them puts. The second runs one client in the simulator, where a round trip takes 0.5 ms, a sync takes 1.25 ms, and processing takes no time.

| Measure | Ebb | Target |
|---|---|---|
| A put's p50, ms | 3.0 (2.7–3.0) | 1.5 times the next row |
| The same in a build without [rounds](../docs/architecture.md#the-order-of-writes) | 2.2 (2.1–2.4) | |
| The longest put while a relay dies, in ranges that keep their leader | 20 (19–23) | 50 |
| The same while two timekeepers die | 27 (17–36) | 50 |
| A lone simulated put on 300 nodes, and on 1,000, for one seed | 3.7 and 3.7 | 6 and 9 |

The first two rows were measured with `-rest 4s`.

## Secondary indexes

```sh
go test -tags integration ./cmd/ebb -run '^$' -bench Index -benchtime 1x -fix-rows 10000000
```

Twelve nodes of two cores share 32 AMD EPYC cores, and hold ten million invoices in twelve ranges. Each figure is the range over three runs.

| Measure | Result | Target |
|---|---|---|
| 20 rows in a range of a million, ms | 0.65–1.04 | |
| That ÷ a get's p50; the same on three nodes with only that range | 1.6–2.6; 2.8–3.2 | 3: **missed** in two runs of the second |
| 100 rows in all ranges; a filtered scan, ms | 2.3–3.1; 1,402–2,076 | A fiftieth |
| A put's processor time in a batch of 100, with one index ÷ with none | 1.5–2.0 | 1.25: **missed** |
| Building one, beside 6,000 requests a second, s | 34–36 | 60 |
| A get's p99 meanwhile ÷ the calm's; an update's | 2.1–2.4; 1.5–1.6 | 2: **missed** for gets |
| Disk for each row and replica, bytes | 12 | |

## Change feeds

```sh
go run -C bench . -systems ebb -step 1500ms feed feed-cost
```

The feed is of every key, in 30 ranges. The rates are those of catching up, in two runs.

| Thousands of changes a second | One consumer | Four | `ebb feed --json` |
|---|---|---|---|
| Scattered writes | 267 and 371 | 623 and 641 | 299 and 365 |
| A rewind of a million keys | 320 and 470 | 527 and 530 | 294 and 330 |
| Target | 100 | 250 | |

For its cost, steps with and without a feed take turns under the same writes. The targets are a lag under 500 ms, which is met, and a cost under 5%, which is **missed** in all but the p50 at the lower rate.

| Writes a second | Feed | Writes' p50, ms | Writes' p99, ms | The nodes' cores | The watermark's lag at p99, ms |
|---|---|---|---|---|---|
| 20,000 | None | 5.8 (5.8–6.4) | 9.6 (9.0–15.6) | 2.19 (2.05–2.80) | |
| | Every 100 ms, the default | 6.1 (6.0–6.4) | 15.9 (13.8–21.5) | 2.34 (2.24–2.62) | 132 (128–142) |
| | Every 25 ms | 6.1 (6.0–6.5) | 12.0 (10.9–14.5) | 2.50 (2.36–2.79) | 41 (40–46) |
| 50,000 | None | 8.9 (7.5–9.0) | 24 (20–36) | 3.75 (3.56–3.79) | |
| | Every 100 ms | 11.6 (8.0–11.6) | 34 (29–132) | 3.98 (3.58–4.00) | 186 (182–401) |
| | Every 25 ms | 11.9 (8.5–12.2) | 36 (25–45) | 4.00 (3.64–4.01) | 95 (67–119) |

At 1,000 writes a second, an event reaches etcd's Go client 16 ms (15–17) after its timestamp at p50, and 44 ms (37–58) at p99.

## Importing

```sh
go test -tags integration ./cmd/ebb -run '^$' -bench Import/sorted/12 -benchtime 1x -import-rows 2500000
```

One sorted file of 2.5 million invoices goes into twelve new nodes at 135 MB/s (127–160). Release 0.3.0 took it at 89 (72–89). The target of three times that is **missed**. The nodes share one disk.

## Deep data

```sh
go run -C bench . -systems ebb deep-copy deep-steady deep-round deep-settle deep-faults deep-ledger
```

These give three nodes of 512 MiB ten times that in JSON invoices, most of them in 800 ranges. `-read-delay 500us` stands in for a slow disk.
The figures are for `-scale` 0.2 to 0.4 and no delay, so the kernel held the files. Those marked * are single runs on a crowded machine, and the others shared a disk with three more clusters.

| Measure | Result | Target |
|---|---|---|
| Refilling a wiped node, idle | 206 MB/s (202-219) | 2.5 times the 105 of uncompressed copies: **missed** |
| The same beside 6,000 requests a second | 97 MB/s (76-107) | |
| Collecting a version, when a round takes 1% of the keys | 42 µs, in one run | 18 µs: **missed** |
| p99 during a round that takes 10% ÷ the calm's | Under 1* | 1.5 |
| Settling: a core's seconds for each GB restored | 18* | Half of release 0.3.0's 21*: **missed** |
| Settling: bytes read; written, for each restored | 3.4 and 3.5; 1.8 and 2.0 | 3; 1.5: **missed** |
| p99 while settling ÷ the calm's | 1.2* | 1.5 |
| On nodes of 256 MiB: rewinding all of 1.5 GB, through three kills, 90 splits and collection | Settled in 94 s, with no failed get and no wrong answer* | |
| On those nodes: the ledger drill, with 300,000 bad invoices among 2.9 million | Repaired in 6.3 s, with no failed request and no wrong answer* | |

`go run -C bench ./deep` has one node of four cores with a day of history. These are single runs on a crowded machine.

| Measure, and its steps | Result | Target |
|---|---|---|
| Reads a write, for a feed with `--no-before`: `later:1 feed:1` | 0.001, or 0.13 just after a restart | 0.05: **missed** when cold |
| The same for a backup's increment, in a test of the engine | Under 0.05 | 0.05 |
| The same for a feed with earlier values: `later:1 feedbefore:1` | 2.2 to 3.3 | 2: **missed** |
| Settling, idle: `overwrite:8 cold wide settle:1` | 98 MB/s, so 3.4 minutes for 20 GB | 3 minutes: **missed** |
| The same beside 500 requests a second, with 0.5 ms a read | 22 and 72 MB/s, with 4.4 times the calm's p99 | 22 MB/s; 1.5 times: **missed** |
| Stopping after a load of 1.1 GB: `overwrite:4 stop` | 0.7 s | 5 s |

The journal has [the copies](copying-replicas.md), [upkeep](upkeep-at-depth.md) and [the rest](deep-data.md) in detail.

## Restarts

Three nodes take 5,000 puts a second, and share eight cores with their client and with other work. Each time runs from the start of the processes until every range has acknowledged a write.

```sh
go test -tags integration,long -v -run 'ServiceAfterEvery|BesideADeadNode' ./test/operations
```

| What restarts | Ranges | Restarts | Time | The worst, with several busy threads to a core |
|---|---|---|---|---|
| Every node, after all were killed | 60 | 3 | 2.3 to 2.6 s | 8.6 s |
| A node that stopped cleanly, beside a dead one | 800 | 6 | 1.4 to 1.6 s | 5.9 s |
| A node that was killed, beside a dead one | 800 | 6 | 2.0 to 2.5 s | 13.2 s |

The last column is of other runs, and only in those did any request fail. No run lost an acknowledged write.

The journal has [release 0.1.0's other figures](runs-on-one-machine.md), which have not been retaken, and [what is known of each miss](request-path-results.md).

## On many machines

The goal is 300 nodes that carry 250,000 writes and a million reads a second, and repair three million bad transactions in two seconds meanwhile.

300 nodes **hold that load**, also through the loss of a zone. The repair beside it takes **6.9 s**, most of it spent waiting for the slowest machines. No run gave a wrong answer.

### Results

Each figure was measured once, at `7b05a4fd`. The hosts withheld over a tenth of the CPU from a quarter of the servers, and over half from four. So compare latencies only with the [bare server](#method).
[The journal](where-the-time-goes.md) shows where the time went.

#### The load

Latencies are the p50 and p99 in ms, at 1.25 million operations a second.

| | Get | Put | Transfer | Failed calls |
|---|---|---|---|---|
| The bare server | 15; 679 | 12; 462 | 29; 970 | None |
| Ebb, through [gateways](../docs/gateway.md), for three minutes | 17; 175 | 34; 233 | 53; 979 | 135 of 225 million |

The target of a p99 within 1.3 times the bare server's is met. That of no failed call is **missed**: transfers timed out on a busy account whose leader was short of CPU.

A call costs the nodes 209 µs of CPU. The median node moves 20,400 packets a second, and the busiest 52,800.

**Keys that ascend together are written in one range.** That took 50,000 puts a second from 40 clients, and failed calls at 100,000. For more, give each writer its own prefix.

#### The repair

| Beside that load | Result | Target |
|---|---|---|
| Freezing, finding, previewing and repairing three million bad transactions in 3,800 ranges | 0.8, 0.6, 3.1 and 2.5 s. The slowest call in those ranges took 1.4 s. | 2 s in all: **missed** |
| Undoing that; repairing again with no preview | 1.8 s; 4.6 s | |
| Summing six million invoices as they were; reading them through one client | 0.7 s; 8.0 s | For half as many, 1 s; 4 s |

A later build took 5.7 s on 300 nodes of only two cores, beside a quarter of the load. The job's own node was then short of CPU.

#### Faults

The target is no failed call, and normal latency within 3 s.

| At the full load: failed calls; time with a p99 over 500 ms | Through gateways | From 995 direct clients |
|---|---|---|
| A zone is cut off | None; 2 s | None; 4 s: **missed** |
| Every client restarts | None; none | None; 5 s: **missed** |
| Two timekeepers restart, and a zone is cut off a second later | Not run | 5; 10 s: **missed** |

The drill checked every answer. [The black-box test](../docs/testing.md#the-black-box-test) ran beside it, and found no broken promise in 253,000 calls and 310 rewinds.

#### Many clients

These runs are of `go run -C bench . -systems ebb crowd`, with TLS and 80,000 ranges. On one machine of 32 cores, 1,000 clients offer 30 nodes 20,000 calls a second.

| Measure | Result | Target |
|---|---|---|
| The clients start at once, in three runs | No call failed. Their p99 was normal after 5 to 6 s, or within 1 s through ten gateways. | 2 s: met only through gateways |
| A client's memory | 2.1 MiB after ten seconds, and 4.6 after a minute | 10 MiB |
| Clients at one node | 8,500, in under 500 MiB. When [9,000 came within seconds](bugs/a-crowd-of-clients-was-never-seated.md), calls were normal after 21 s. | 20,000: **not shown** |

A node gives half of its file descriptors to connections, so 20,000 clients need a limit of about 43,000. The shipped unit allows that.

#### A thousand nodes

These are simulated, with 5,000 calls a second for each node. Run `go test -tags integration ./internal/harness/sim -run - -bench Messages -benchtime 1x -v -fleet-nodes N -fleet-ranges 12 -fleet-calls 5000 -fleet-hops 100us`.

| | 300 nodes | 1,000 nodes | Target |
|---|---|---|---|
| Messages between nodes for a call | 1.04 | 0.83 | 1.2 |
| Messages a second, with the clients': the median node; the busiest | 19,050; 40,000 | 17,400; 42,300 | The same; 45,000 |

### Method

There were 300 servers of four cores, each with one node, and 199 load machines. The cluster had three zones, TLS, 80,000 ranges, 100 million keys and a retention of five minutes.

These virtual machines' network is far slower than a data centre's. An idle round trip takes 2 ms, and all of a machine's packets pass through one tunnel process.
The **bare server** ran on the same machines at the same rate. It has a replicated store's packets and syncs, and 30 µs of work for each request, but no Raft and no storage engine.

### Rewinding everything on slow disks

This is one run of [the drill's hard case](../docs/drill.md#the-hard-case), on 54 servers of four cores and 54,000 operations a second. Each held 13 GB, in values of 1 KiB. After the overwrite, its disk was capped at 3,000 operations and 125 MiB a second.
[The journal](the-hard-case.md) shows where the time went.

| Step | Result | Target |
|---|---|---|
| Finding, previewing and repairing 10,000 scattered invoices a node, by tag, from cold | 20 s | 5 s: **missed** |
| Rewinding 209 GB in 1,353 ranges, through splits and a leader's death inside the fence | 1.1 s | |
| Reading all 198 million invoices as they were | 138 s, and every one was right | |
| Settling 11 GB a node, through another death | 6 minutes on the median node, and 8.8 on the last | 8.3 minutes: **missed** |
| Undoing it nine minutes later | **It had not committed after ten minutes**, so the data was not checked as of the rewind or the undo. | |

To repeat it, run `scripts/fleet start` on the servers, and then the steps of `scripts/hard-case` from `init` on.
