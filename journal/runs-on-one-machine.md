# The first release's runs on one machine

This is the whole record behind [the manual's figures](../docs/performance.md): each run's commit, the baseline's column, and the smaller cases.
All of it predates [the echo](confirming-reads.md), [format 2](format-2.md) and rewinds that keep transactions whole, so `filtered` decided key by key.
There were three nodes of two cores, and no run had a wrong answer. [The larger runs](runs-on-many-machines.md) have their own entry.

```sh
go run -C bench . -step 2s -runs 3 SCENARIO...
```

- **Hardware.** A virtual machine with 32 AMD EPYC cores and one virtual disk, on a shared host. The generator runs on the 26 cores that the nodes do not use, with `GOGC=800` for every system.
- **Settings.** Three replicas, fsync before acknowledging, linearizable reads, Ebb's defaults. 1.1 million keys of 32 bytes with 256-byte values, in 32 ranges, unless a row says otherwise.
- **Versions.** Ebb is commit `d61503e`, with ladders started by `-from 40000`. Rows marked ‡ are from the earlier `eee943c`, and have not been run since. etcd 3.7.5 and `baseline`, the tag on `cd6825a`
  and the first working cluster, ran beside `eee943c` on another such machine, one cluster at a time. Figures marked † are from a third, with an older client and generator.
- **Spread.** Each cell is the median of three runs, then the lowest and highest. Runs can differ twofold, so read nothing into a small difference.
- **A peak is the best step of two seconds.** Held for [ten minutes](#losing-a-leader), it has a p99 of seconds, or is not served in full. Plan for less.

## Beside etcd

| Measure | Scenario | Ebb | etcd | `baseline` | Target | Result |
|---|---|---|---|---|---|---|
| Plain mix: ops/s at p99 <= 20 ms | `plain` | 173,900 (128,300–261,000) | 17,900 (13,800–22,900) | 118,400 (110,200–170,400) | 6x etcd | 7.6x its best run |
| Plain mix: ops per server-CPU-second | `plain` | 42,400 (32,700–63,800) | 4,920 (3,550–5,890) | 26,700 (24,400–38,100) | 4x etcd | 7.2x its best run |
| Through etcd's client: ops/s | `etcd-client` | 29,900 (22,500–35,800) | 14,700 (10,000–15,000) | not supported | 2x etcd | 2.03x, with no margin |
| Through etcd's client: per CPU-second | `etcd-client` | 6,620 (5,410–7,880) | 3,400 (2,490–3,410) | not supported | 2x etcd | **missed**: 1.95x |
| One request at a time: read p50, ms ‡ | `single` | 0.27 (0.26–0.45) | 0.99 (0.88–1.12) | 0.28 (0.28–0.29) | no worse | met |
| One request at a time: write p50, ms ‡ | `single` | 1.11 (1.04–1.94) | 1.60 (1.42–1.80) | 1.11 (1.09–1.16) | no worse | met in the median |
| Billing mix, collection running: ops/s | `billing` | 121,900 (115,900–164,800) | 16,000 (15,800–21,000) | 52,100 (39,000–62,600) | half of plain | 0.70 of plain |
| Transfers on one hot account, a second | `hot-account` | 667 (630–678) | 185 (150–231) | 438 (402–446) | 500 | met |
| The least served of its 32 clients ÷ the mean | `hot-account` | 0.99 (0.99–0.99) | 0.50 (0.49–0.72) | 0.97 (0.96–0.99) | none starved | met |
| As-of scan, million rows/s ‡ | `scan` | 3.76 (3.36–3.97) | 1.21 (0.78–1.49); 3.4.23: 1.01 (0.95–1.03) | 2.95 (2.87–3.18) | 2x the faster | 2.5x its best run |
| Closed-timestamp lag, p99, ms: idle; busy ‡ | `closed-lag` | 100 (99–100); 99 (99–100) | | 100† | 250 | met |

**The ratios to etcd's plain mix are not from runs taken in turn.** Its two figures are from a separate, busy machine, with a ladder that gives it [three tries at each rate](measuring-etcd.md).
The rows for etcd's client were taken in turn, at `03e20a8` with `-from 10000`, while the host withheld 13% to 35% of Ebb's processor time and 7% to 20% of etcd's.
etcd's billing mix had only one try, and may be understated. Ebb's lowest run of the plain mix is 5.6x etcd's best.
Both systems spend much of their CPU on waking up on this machine, so the ratio for each CPU-second may be lower on others.

Ebb's plain and billing mixes ran on freshly loaded clusters, and the others' plain mix just after every key had been overwritten. Ebb's spread overlaps `baseline`'s.
Ebb's scan uses `Listing.Borrow`, which reuses the client's pages; every row is still checked. Most of the scan's speed comes from the client and the generator, since `baseline`'s nodes gave 1.06 million† through the older ones.

## Losing a leader

Seconds until every range has taken a write, under the plain mix at 70% of peak: 125,000 to 188,000 a second in Ebb's cuts, and 3,700 to 9,000 for etcd. Each run gives the median of three faults; the worst is of all nine.
The target is a median of 1 s and a worst of 2 s.

| Fault | Scenario | Ebb | Worst | etcd | Worst | `baseline`† | Result |
|---|---|---|---|---|---|---|---|
| Killed | `kill` | 0.81 (0.69–0.82) | 1.24 | 1.51 (1.44–1.67) | 1.68 | 1.37 (1.12–1.68); worst 2.43 | met |
| Paused | `pause` | 0.75 (0.72–0.79) | 1.15 | 1.36 (1.28–1.41) | 1.95 | not run | met |
| Cut off from everyone | `cut` | 0.99 (0.83–1.27) | 1.50 | not run | | not run | met in two runs of three |
| Cut off from the other nodes only | `cut` | 0.80 (0.75–0.82) | 2.02 | not run | | not run | **worst missed** |

None of Ebb's requests failed. In each run of kills, 3,000 to 6,700 of etcd's failed.

The `elections` scenario holds the peak for ten minutes, and the target is no needless election. Three runs had no election at all. They shared a crowded machine and gave the generator two cores,
so their peaks are about half of a quiet machine's.

| Ops/s offered | Load average, of 32 cores | p99 | Failed requests |
|---|---|---|---|
| 60,000 | 50–138 | 0.7 s | 0 |
| 73,000 | 64–159 | 2.3 s | 0 |
| 110,000, of which 82,000 were served | 96–196 | 4.9 s | 16.9 million |

## The incident

Three million of four million invoices are damaged across 200 ranges, under the billing mix at half of that cluster's peak: 31,600 to 38,700 operations a second
for Ebb, and 11,300 to 11,900 for `baseline`. The last three rows run at 5,000 a second, and each run gives the median of its three rewinds.

| Measure | Scenario | Ebb | `baseline`† | Target | Result |
|---|---|---|---|---|---|
| Repair: the as-of read and the rewind, s | `incident` | 1.85 (1.47–2.64) | 4.69 (3.36–5.04) | 3 | met |
| The rewind alone, ms | `incident` | 69 (46–116) | 44 (41–54) | 250 | met |
| Longest stall inside its spans, ms | `incident` | 53 (30–79) | 31 (29–57) | 100 | met |
| Calm p99, ms | `incident` | 11.1 (9.7–16.0) | 5.0 (4.9–10.0) | | |
| p99 through the incident ÷ calm | `incident` | 1.34 (1.33–3.66) | 14.4 (12.7–28.8) | 1.5 | **not reliably met** |
| The same without the bad deploy | `incident` | 1.78 (1.48–4.55) | 11.3 (8.4–12.3) | 1.5 | **missed** |
| The bad deploy, keys a second, of 100,000 offered | `incident` | 33,100 (32,700–34,200) | not measured | | |
| Requests that failed, of about 5 million | `incident` | 280 (259–802) | 958 (34–2,334), of fewer | | |
| Rewind of 100,000 invoices in 200 ranges, ms | `bytes` | 30 (25–32) | 41 (40–56) | | |
| With ten times the bytes ÷ that | `bytes` | 0.93 (0.81–1.36) | 2.3 (0.57–2.9) | 1.2 | met in two runs of three |
| Rewind of 4,000 ranges, ms ‡ | `ranges` | 324 (273–337) | 546 (325–632) | 1,000 | met |

The worst figure in each row of latencies, but for the calm's, is from one run in which the host withheld 6% of the processor time. The others lost 4% and 1%.

**Do not count on the median of 1.34.** One of the two good runs had a slow calm, and two single runs of slightly earlier commits at 45,000 a second gave 2.1 and 3.2. The ratio also covers only the first 30 s of settling.
During the as-of read, p99 is 46 to 86 ms, and transfers on the hottest accounts can take seconds. The failed requests include those during the drill's own checking afterwards.
[The journal](missed-targets.md) has what is known of each miss, and compares [markers with copying](markers.md).

### What a steady p99 costs

Batches and settling [give way to traffic](../docs/operations.md#what-gives-way-to-traffic). These compare `f85996e`, or a commit just after it, with `944b4a8`, where they did not, in turn on a busy machine.

| Work | Giving way | Not giving way |
|---|---|---|
| `ebb import` of a million rows, alone, s | 4.0 (3.6–4.3) | 4.2 (4.0–5.6) |
| The same beside the billing mix at 25,000 a second, s | 27.3 (27.1–27.9) | 5.4 (5.2–5.6) |
| The traffic's p99 meanwhile, ms | 23 (20–24) | 244 (164–261) |
| Settling a million keys under the billing mix at 20,000 a second, s (`aftermath`, data in memory) | 63 (52–66) | 9 and 13, in two runs |
| The incident's bad deploy, s | 91 (88–92), from the runs above | 30 |

## The full-size drill

```sh
ebb drill --nodes 5 --invoices 6000000 --corrupt 3000000 [--kill]
```

An older commit, `d13a097`, one run of each, at the same time, with 16 cores each and one disk. Both had ended after 189 s. Their latencies show the crowded disk:
calm p99 was 232 and 401 ms, and 774 and 847 of about 600,000 requests timed out.

| | Wrong answers | Repair | Rewind | Longest stall | Most memory on a node |
|---|---|---|---|---|---|
| No faults | 0 of 61.4 million | 2.93 s | 314 ms | 240 ms | 1.5 GiB |
| A node killed in the read, then the coordinator in the rewind; both kills landed inside | 0 of 61.5 million | 3.81 s | 2.05 s | 1.30 s | 1.5 GiB |

## Where it is not comfortable

These ran on a busy machine, with a load average of up to 115 from other work on the same disk, so their latencies are inflated. Only the first row is from `d61503e`. The rest of this section is from older commits, in which batches and settling did not give way.

| Case | Scenario | Result |
|---|---|---|
| 1.3 GiB of data on nodes of 256 MiB; the page cache is not limited | `memory` | Repair of a million invoices 0.55 s (0.40–0.72). Calm p99 9.9 ms (9.7–10.0) at 5,000 ops/s. A node peaked at 194 MiB (194–195). |
| 16-byte values | `values` | As-of read 6.9 million rows/s (6.2–8.0). Rewind 27 ms (26–30). |
| 16 KiB values | `values` | 119,000 rows/s (107,000–135,000). Rewind 41 ms (21–68). |
| 1 MiB values | `values` | 755 rows/s (479–1,682). Rewind 20 ms (16–25). |
| Only writes, all to the end of one range | `ascending` | 65,000 a second at p99 <= 20 ms (59,800–70,700). |
| Ten rewinds of a million keys, back to back | `stacked` | The tenth takes 48 ms (39–57). A scan straight after gives 1.4 million rows/s (1.2–1.5), against 3.9 (3.9–4.6) before them. |
| Rewind of 10,000 scattered spans | `spans` | 84 ms (81–92). |
| Finding 3 million damaged invoices among good writes, and undoing only their tag | `filtered` | Activity 2.4 s (1.8–3.1), diff summary 1.9 s (1.4–2.0), preview 1.5 s (1.5–1.6), rewind 73 ms (71–76). About 5,000 keys are listed as conflicts, and no good write is lost. |
| Disk for each retained version of 288 bytes | `disk` | 296 bytes (295–296) on each replica, without the Raft log. |

### Damage that is old and cold

The `cold` scenario damages a million invoices and buries them under ten seconds of traffic. Before each cold step it restarts every node and drops their files from the page cache;
the warm step repeats it at once. Both run under the billing mix at 20,000 a second. The host may still have cached the virtual disk.

| Step | Cold, ms | Warm, ms | Traffic's p99, ms: cold; warm | Read from disk when cold, MiB |
|---|---|---|---|---|
| Preview | 1,408 (960–1,545) | 375 (365–519) | 121; 32 | 816 |
| As-of read | 1,439 (1,219–1,531) | 498 (407–510) | 88; 23 | 1,282 |
| Rewind | 113 (70–191) | | 64 | 53 |

### Every command at ten times its size

The `sizes` scenario times 60 steps, through the commands, etcd's protocol, the console and the nodes' own upkeep. The usual size is 100,000 keys in 30 ranges, half of them damaged,
and what a row names. All of those grow tenfold together. Times are medians in ms, and a command's includes about 20 ms to start the program. The scenario prints every step with its spread.

| Step | Usual | Ten times | Ratio |
|---|---|---|---|
| 20 rewinds of one key, straight after a wide one | 672 | 8,589 | 12.8 |
| etcd `Range`, count only | 7 | 90 | 12.5 |
| `users add`, 10 times | 256 | 2,908 | 11.4 |
| `pin add`, 10 times | 266 | 2,832 | 10.6 |
| etcd `Put`, 1,000 to one key | 83 | 778 | 9.4 |
| etcd `Range` of 10,000 keys | 24 | 225 | 9.3 |
| etcd `Range` of everything, in pages of 1,000 | 347 | 2,776 | 8.0 |
| `import` | 537 | 3,407 | 6.3 |
| `rewinds ID --changes` | 222 | 1,225 | 5.5 |
| `split` at 10 keys | 112 | 610 | 5.5 |
| The console's preview | 37 | 175 | 4.7 |
| `export` | 145 | 645 | 4.4 |
| `diff` | 179 | 782 | 4.4 |
| `txn` of 1,000 puts | 36 | 142 | 4.0 |
| `rewind`, with its preview and its count | 105 | 410 | 3.9 |
| `activity` | 105 | 350 | 3.4 |
| `nodes decommission --wait` | 4,779 | 10,566 | 2.2 |
| `undo --no-preview` | 51 | 80 | 1.6 |
| `status` | 26 | 30 | 1.2 |
| A killed node serves again | 2,081 | 2,241 | 1.1 |

The first seven rows are the highest ratios of all. `certs`, `dev`, `drill`, `nodes lost` and `rewinds cancel` are not timed, nor are the subcommands that release a pin or change a user.

## The first release's table, as the manual had it

**The table below was measured before current reads were confirmed by an [echo](../docs/architecture.md#time-and-leases), and has not been retaken.** On loopback the echo doubles a lone read's
time and triples its CPU, and with 256 callers it adds about 5 µs of CPU to each read (`go test -bench 'Get$' ./client`).

```sh
go run -C bench . -step 2s -runs 3 SCENARIO...    # -help lists the scenarios
```

- **Hardware.** A virtual machine has 32 AMD EPYC cores and one virtual disk, on a shared host. The generator uses the 26 cores that the nodes do not, with `GOGC=800`.
- **Settings.** There are three replicas, writes are synced, and reads are linearizable. Unless a row says otherwise, 32 ranges hold 1.1 million keys of 32 bytes with 256-byte values.
- **etcd** is 3.7.5, with `GOGC=400`, `--backend-batch-interval 10ms` and an 8 GiB quota, and never compacts. Only its rows for `etcd-client` were taken in turn with Ebb's.
  The others are from another such machine, so they give no reliable ratio.
- **Spread.** A cell is the median of three runs, then the lowest and highest. Runs can differ twofold.
- **A peak is the best step of two seconds** with a p99 of at most 20 ms. Held for ten minutes, it has a p99 of seconds or is not served in full, so plan for less.
- **Failovers** are timed until every range has taken a write, at 70% of peak. The worst is of nine.
- **The incident** damages three million of four million invoices in 200 ranges, under the billing mix at half of peak: 31,600 to 38,700 operations a second.

| Scenario | Measure | Ebb | etcd | Target |
|---|---|---|---|---|
| `plain` | Peak operations a second | 173,900 (128,300–261,000) | 17,900 (13,800–22,900) | 6 times etcd |
| | Operations a CPU-second | 42,400 (32,700–63,800) | 4,920 (3,550–5,890) | 4 times etcd |
| `billing` | Peak operations a second | 121,900 (115,900–164,800) | 16,000 (15,800–21,000) | Half of `plain` |
| `etcd-client` | Peak through etcd's client | 29,900 (22,500–35,800) | 14,700 (10,000–15,000) | Twice etcd |
| | Operations a CPU-second | 6,620 (5,410–7,880) | 3,400 (2,490–3,410) | Twice etcd: **missed** |
| `single` | A lone read's p50, ms | 0.27 (0.26–0.45) | 0.99 (0.88–1.12) | No worse |
| | A lone write's p50, ms | 1.11 (1.04–1.94) | 1.60 (1.42–1.80) | No worse |
| `hot-account` | Transfers by `Update` on one account, a second | 667 (630–678) | 185 (150–231) | 500 |
| `scan` | As-of scan, million rows a second | 3.76 (3.36–3.97) | 1.21 (0.78–1.49) | Twice etcd |
| `closed-lag` | Closed timestamp's lag at p99, ms | 100 (99–100) | | 250 |
| `kill` | Failover, s | 0.81 (0.69–0.82), worst 1.24 | 1.51 (1.44–1.67), worst 1.68 | 1, worst 2 |
| `pause` | Failover, s | 0.75 (0.72–0.79), worst 1.15 | 1.36 (1.28–1.41), worst 1.95 | 1, worst 2 |
| `cut` | The leader is cut off from everyone, s | 0.99 (0.83–1.27), worst 1.50 | | 1: **missed** in one run |
| | It is cut off from the other nodes only, s | 0.80 (0.75–0.82), worst 2.02 | | Worst 2: **missed** |
| `elections` | Needless elections in ten minutes at peak | 0 | | 0 |
| `incident` | The as-of read and the rewind, s | 1.85 (1.47–2.64) | | 3 |
| | The rewind alone, ms | 69 (46–116) | | 250 |
| | Longest stall inside its spans, ms | 53 (30–79) | | 100 |
| | p99 through the incident ÷ the calm's 11 ms | 1.34 (1.33–3.66) | | 1.5: **not reliably met** |
| | The same without the bad deploy | 1.78 (1.48–4.55) | | 1.5: **missed** |
| | Failed requests, of about 5 million | 280 (259–802) | | |
| `bytes` | Rewind of ten times the bytes ÷ that of 100,000 invoices | 0.93 (0.81–1.36) | | 1.2: **missed** in one run |
| `ranges` | Rewind of 4,000 ranges, ms | 324 (273–337) | | 1,000 |
| `spans` | Rewind of 10,000 scattered spans, ms | 84 (81–92) | | |
| `cold` | As-of read of a million invoices that are in no node's cache, s | 1.44 (1.22–1.53) | | |
| `memory` | Repair of a million invoices, with 1.3 GiB on nodes of 256 MiB, s | 0.55 (0.40–0.72) | | |
| `ascending` | Writes a second to the end of one range | 65,000 (59,800–70,700) | | |
| `aftermath` | Settling a million keys beside 20,000 operations a second, s | 63 (52–66) | | |

`ebb import` of a million rows took 4 s alone, and 27 s beside the billing mix at 25,000 a second, to which it [gives way](../docs/operations.md#what-gives-way-to-traffic).
