# Measuring the new request path, and what still misses

## The problem

The old benchmark sent everything through one client, so requests shared packets and a peak of two seconds counted. That hid what an everyday request costs. And once the protocol changed, it could no longer drive an older build at all.

| To compare with an older commit | Outcome |
|---|---|
| Run that commit's own benchmark | Another generator and another method, so no ratio. |
| Link both clients into one program | Their protobuf names collide. |
| Keep the old protocol in the client | Code only for old programs. |
| **Compile today's generator inside the old checkout** | Chosen. It needs only `Open`, `GetMany` and `Txn`, and the checks had to stop importing the product. |

Go's timers are a millisecond coarse in an idle process, which would send Poisson arrivals in bunches and flatter any server that batches. The generator sleeps in the kernel instead.

## Results

[The table](#the-figures-of-that-time) was taken at `fa73372`. These are the medians of the same three runs, with the oldest build that runs as a process.

| | Ebb | `1aed2cf` | `cd6825a` |
|---|---|---|---|
| A lone read, µs | 49 | 126 | 123 |
| The plain mix, µs | 98 | 252 | 247 |
| Its p99 for reads; writes, ms | 3.0; 5.7 | 1.2; 3.6 | 1.2; 2.7 |
| Five shared clients, thousands a second | 229 | 292 | 189 |
| Their CPU, µs | 17.1 | 16.1 | 24.6 |

**Shared clients got slower than the first release,** in two runs of three. They use 3.9 of the six cores where it uses 4.7, so the loss is waiting and not work. The echo and the beat are the suspects, and neither was tested alone.

**The held rate is 1.3 to 1.7 times the first release's, and not 2.** Two of three ladders had a step near 157,000 a second with a p99 of 270 or 540 ms, while 236,000 had under 40. So something stalls now and then, which we have not traced.
The limit applies to the mix: the writes' own p99 was 17 to 25 ms. No rate has been held for a minute.

**The preview on five machines did not move,** though its benchmark on one engine did. A profile of a later preview there, with no traffic and two rewinds unsettled, had the nodes at 2.9 of 4 cores. The plan's reads took 34% of that and the planner 7%.
Settling took 25%, compaction 13% and the garbage collector 11%. Work that nobody waits for does not yet give way to a repair when there are no requests to protect, and that is the next thing to try.

The figures for hot accounts are from `47c6cf7`, and those of the ledger from `2726ad6`. The other designs and profiles are in [serving-thread](serving-thread.md), [gathering](gathering.md), [groups](groups.md) and [budget](budget.md).

## The figures of that time

```sh
go run -C bench . -step 2s -hold 15s -older CHECKOUT lone-reads lone-mix held shared
```

These were taken before release 0.3.0, on a million keys. Each is the median and range of three runs. The scenarios of the second table have not been run for the manual since.

| Measure | Ebb | 0.1.0 | etcd | Floor | Target |
|---|---|---|---|---|---|
| Reads alone, 12,000 a second: CPU, µs each | 49 (48–49) | 126 (122–131) | 305 (304–311) | 28 (26–28) | 1.5 times the floor: **missed** |
| The plain mix at that rate: CPU, µs each | 98 (92–106) | 252 (249–255) | 344 (343–353) | | A third of etcd's |
| A read's p50, ms | 1.4 (1.3–1.4) | 0.5 | 6.3 (5.8–9.0) | 0.24 | 1.5 |
| A write's p50, ms | 3.5 (3.5–3.7) | 1.5 (1.5–1.6) | 4.9 (4.5–6.9) | | etcd's |
| Held for 15 s at a p99 of 20 ms, thousands a second | 108 (103–134) | 77 (77–81) | | | Twice release 0.1.0, for a minute: **missed** |
| 1,024 callers on five clients, thousands a second | 229 (211–241) | 292 (205–298) | 44 (39–46) | | 1.5 times release 0.1.0: **missed** |

Ebb saves CPU by [gathering](gathering.md) overlapping requests, which is why its p50 is above release 0.1.0's. It also confirms each read, which that release did not.

| Scenario | Measure | Ebb | Target |
|---|---|---|---|
| `etcd-client` | Best 2 s through four of etcd's clients, thousands a second | 45 (41–55) | |
| `payments` | Payments into one account, thousands a second | 48 (47–52) | 40 |
| `hot-payer` | Transfers out of one account, held for 5 s | 8.0 (6.9–13.2) | 10: **missed** |
| `hot-pair` | The same between two accounts | 8.9 (3.2–10.2) | 10: **missed** |
| `beside-scan` | As-of scan of 300,000 keys, million rows a second | 3.3 (2.9–3.8) | |
| | Small writes' p99 beside its first seconds ÷ calm | 6.0 (4.6–6.0) | 2: **missed** |
| `full-speed` | As-of read of 900,000 invoices at 30,000 requests a second, s | 0.48 (0.38–0.62) | |
| | Their plain rewind, ms | 70 (57–80) | |

Writes resume 0.7 to 1.1 s after a leader fails, against a target of 0.7 s. That was measured on a busy machine: see [failover](failover-floor.md).
