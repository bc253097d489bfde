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

[The manual](../docs/performance.md) has the table, which was taken at `fa73372`. These are the medians of the same three runs, with the oldest build that runs as a process.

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
