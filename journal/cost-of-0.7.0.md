# What the fixes after 0.6.0 cost

Each bug's own file has its cost in full. The times here are from one or two runs on a crowded machine, unless they say otherwise, so they show only large changes.

## Speed

| Change | Cost |
|---|---|
| Transaction functions [confirm all their reads](one-rule-for-transaction-functions.md) | One more round trip for a function that makes several reads and no write, and up to two for one that raises. A run of over 32 keys also confirms them each time that they double. One that reads an absent key commits outside the groups of small transactions. |
| They queue at a busy key | Twelve Python processes at one key made 22% fewer calls. The slowest took 0.11 s, and not 3.9. |
| A revert looks for each field first | The preview of 300,000 rows takes about 0.1 s longer, and twice as long with a second field that only one row has. |
| `fix --set --no-preview` judges its rows first | 1.9 to 3.4 s for 300,000 rows, against 1.9 to 2.4. |
| A fix's changes come from its versions | A gain: 1.2 s for 300,000, against 3.5 or more. One with conflicts is read twice. |
| An undo heeds later jobs | One more read of the meta range, inside its fence. It does not show: the median fence took 9.1 to 12.1 ms, against 9.6 to 12.1. |
| Ranges log [the rules of counters](rules-of-counters-in-the-ranges.md) | A declaration over 3,000 ranges took 0.25 to 0.33 s, against 0.16 to 0.24. |
| A pipe's keys are checked before they are written | A large unsorted pipe imports 7% to 18% slower, and needs a temporary file. |
| An estimate counts rare tags | It reads a large range's index of changes twice. |
| A gateway confirms the user of its own pages | One round trip for each. |
| Followers [confirm every read](reads-by-round.md) again | Twelve nodes send 3.65 messages between them for a call, and not 2.65, for about a tenth more CPU. On 300 simulated nodes it is 2.46, and not 1.12. |
| A plan's tables [can go to disk](plans-on-disk.md) | A preview that stays in memory takes 10 to 20% longer, and listing its transactions up to 30%. On disk each further transaction is several times slower. |
| A repair asks for [the least busy node](the-jobs-node.md) | Two round trips, and 250 ms if the meta leader is down. |
| The [poller](slowest-requests.md), and [smaller batches](waits-in-the-engine.md) | Together, 2 to 8% of the CPU in three runs beside 0.6.0. |
| The timekeepers' rounds keep apart | On up to 32 nodes, a write can wait up to 2.5 ms longer. That is reckoned, and not timed. |
| Settling waits for a slow disk | 233 s against 148, where a put's p99 fell from 25 s to 0.19. |
| Time zones come with the program | 0.4 MB. Expressions with a zone are eight times as fast. |

### The ledger's repair on twelve nodes

This is [the manual's benchmark](../docs/performance.md#repairing-a-ledger), four runs of each in turn on an idle machine, at `08c16579`. Cells are the median and the range.

| | 0.6.0 | Now |
|---|---|---|
| Activity, preview and rewind, s | 0.73 (0.67–0.81) | 0.80 (0.77–0.83) |
| The stall in the damaged keys, ms | 25 (14–28) | 31 (13–40) |
| An undo, s | 0.53 (0.49–0.55) | 0.53 (0.52–0.55) |
| The whole run's CPU, s | 127 (118–137) | 138 (132–150) |

So a repair that was small enough already has gained nothing, and may have lost a tenth. Each of its three steps is 15 to 30 ms longer. I did not find which change did that.

## Availability

- After a whole restore, or a recovery that may have lost draws, declared counters refuse draws until an administrator acts, even if nothing was lost.
- After a recovery of the meta range, checks freeze nobody and keyed repairs are refused until an operator confirms each.
- A repair [slows the writers](slowing-writers.md) of its keys to half the speed of its reading. A job that waits for a dead range keeps its plan's memory for up to ten minutes.
- A node that [compacts too slowly](bugs/a-node-that-compacts-slowly-stopped-its-ranges.md) falls behind its ranges, which have two current copies meanwhile. If one of those is lost, they wait for it to catch up.
- After a recovery of the meta range, earlier repairs cannot be undone until an operator confirms that none was lost.
- A purge waits for the snapshots that were taken before their sender's scrub ended.
- Indexes that compute something are built again after the upgrade.
- Until cluster version 7, some undos wait, and some new fixes and checks are refused. Drafts from the new clients are refused.

## Formats and protocols

Cluster version 7 and disk format 5. `internal/base/pb/gates.go` lists each new field, request and record, with what a node of 0.6.0 would get wrong. A fix's add takes 10 more bytes for each key, and a drafted transaction 18. A check's record can reach 200 KB. A transaction stores up to 4 KiB of its conditions.
