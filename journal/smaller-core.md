# A smaller core

**Problem.** The core (`kv`, `replication` and `transport`) had 39,914 lines, with a ceiling of 40,000. Many were there for a gain that had been measured once, before later changes, or never alone.
The aim was to remove 800 by deleting mechanisms, and to keep any whose loss would show in the billing mix, in recovery from a fault or in the time of a repair.

**Method.** On an idle machine, one cluster of three 2-core nodes for each variant ran beside the others, and they took ten turns of 300 ms. A figure is the ratio of server CPU for an operation to the unchanged build's, as the median and range of six runs.
The same binary against itself gave 0.99 (0.95–1.02), so nothing under 3% can be seen. The variants were cumulative. The runs were too short to include compactions.

## Deleted

| Mechanism | Lines | What its loss cost |
|---|---|---|
| Reads of the same hot keys [shared their holds in rounds](bugs/hot-keys-stayed-jammed.md) | 182 | See below |
| [Asking another replica](stragglers.md) for a reading's last pages | 149 | Not measured again. On 300 nodes its gain was within the noise. A node that is seconds late with its pages now delays a repair by that much: over 3 s against 0.27 in that entry's simulation, with one node 2 s late. |
| A step's messages shared one allocation | 68 | Transfers 1.01 (0.96–1.04) |
| Leaders worked out a group's keys and sums in scratch tables of their own, not in maps | 113 | With the row above, transfers 1.00 (0.98–1.02) |
| Followers left locks and decisions packed until they were needed | 109 | With those two, transfers 1.03 (1.00–1.27). With all five, billing 0.99 (0.96–1.05) at 14,000 a second a node. |
| A decision left with the range's next command, and the leader remembered its id | 77 | No CPU that showed. In the simulator, at the customer's calls for a range, 0.539 Raft entries were sent for a call, not 0.512. Each decision now costs two insertions in the engine. |
| A second table, of the encoded locks and decisions that the applied record carried | 75 | Alone, billing 1.01 (0.99–1.02) and transfers 1.02 (0.94–1.16). Each batch now encodes the locks that it carries, where it copied them. |
| Two ways each to run parts until the first error, to ask for first pages, and to ask how far a member has come | 41 | Nothing: they were written twice |

That is 814 lines. A second sitting compared all of it with the mean of two clusters of the unchanged build.

| Ratio | All the deletions | The unchanged build against itself |
|---|---|---|
| Billing at 14,000 a second a node: CPU | 1.02 (0.99–1.05) | 1.00 (0.97–1.04) |
| The same: p99 of gets | 1.12 (0.98–1.26) | 1.04 (0.90–1.30) |
| The same: p99 of puts | 1.08 (0.91–1.21) | 1.04 (0.84–1.21) |
| Billing at 4,167: CPU | 1.00 (0.97–1.04) | 0.93 (0.88–1.12) |
| Transfers at 3,000: CPU | 1.04 (1.02–1.21) | 0.99 (0.98–1.01) |

**So a transfer costs about 4% more.** Billing's figures are inside the noise, but lean the same way, and its highest rate at a given p99 was not measured.
Most of that 4% seems to come from undoing [changes that removed allocations](cheaper-transactions.md). If billing needs the last percent, the table of encoded locks is the first to bring back.

### Shared holds

I expected to keep these, since they had ended a jam. But the later fix, in which an old writer breaks a young read's hold, turned out to do the work alone.

| After one node pauses for 3 s | With rounds | Without |
|---|---|---|
| Simulator, 400 calls a second, 16 seeds: the latest slow call | 3.5 s | 5.9 s |
| Simulator, 500 a second: seeds still slow after 10 s | 6 of 16 | 4 of 16 |
| Simulator, 625 and 800 a second | Jammed | Jammed |
| Processes, 600 and 1,200 a second on 36 keys: the median a minute later | 1 ms | 1 ms |
| The same at 2,000 and 3,000 | 249 and 360 ms | 345 and 347 ms |

No call failed in any of these. The worst seed at 400 is worse without rounds, and the median seed is better. The three tests of hot reads are unchanged, and pass under 16 seeds of 16.

## Kept

Only the first was measured again. The other figures are from the entries that introduced them.

| Mechanism | Lines | Why it stays |
|---|---|---|
| A read off the loop sees its stripe's uncommitted batch (`unseen.go`) | 111 | "replica: a read off the loop first commits its stripe's batch" deleted it. Billing took 1.03 (1.00–1.08), and the p99 of puts was 1% to 41% worse, in all six runs. Reverted. |
| [The clearing queue](clearing.md) | 200 | The p99 of transfers among busy keys was 201 ms with it, and 512 before. |
| [The wide search](pacing-wide-rewinds.md) for leaders | 130 | A wide rewind with a dead node committed in 24 s. Without it, it was still arming after 35. |
| [Guessing](scan-speed.md) where a range's pages begin | 125 | In large ranges, scans read 3.1 to 4.4 million rows a second, against under 1 million. |
| [Rereads](bugs/dropped-answers-were-read-again.md) | 115 | 1,119 calls served against 884. I had thought that credits made them needless, but credits count writes, not answers. |
| A scan's head | 110 | It is documented behaviour. |
| Chasers, beside the backlog | 80 | One could serve for both. Not built, as a mistake would show only when a node catches up under load. |
| [Precedence](leaders-at-rest.md) in elections | 75 | Without it, 1,200 to 1,400 handovers followed a start of 3,000 ranges. |
| [Fetching whole holes](warming-clients.md) of the directory | 45 | 142 look-ups against 1,738. |
| A range's two forms of prepare and commit | | I had hoped to translate one into the other at the edge. The lone form takes spans and large values, which the other cannot, and release 0.5.0 sends it. |
| The gaps of the index of changes | | Crashes and old data make them. |
| Carrying locks in the applied record | | Estimated at up to 2% of billing's CPU, and by now it is short. |

### What the redesigns were to replace

Four mechanisms were meant to go with their successors. I looked for who still reaches each, expecting that only old data or the rolling upgrade would. Today's build reaches all four, so none was deleted.

| Mechanism | Does 0.5.0 need it? | What else does | It could go if |
|---|---|---|---|
| The gap in the index of changes, and its rebuild | Yes: its folders can have one. | A crash, which loses the tail. A split, a rewind, a fix, a purge, a transaction with over 4 MiB of keys, and a lock that stays. A copy now brings its index, but only up to its oldest lock or marker. | Never: a rewind lists no keys when it commits, which is what makes it quick. |
| `rewind/reversal.go` and `reversed_adds.go`, 375 lines | No: it has no fixes. | A revert takes an add back by adding its opposite. Without the guard, [a rewind takes it back again](bugs/redone-repair-takes-an-add-back-twice.md). | A fix switched adds off with a marker. That changes the format, and [was not built](drafts.md). |
| The searches for lowered numbers, in `cluster/lowered` | Yes: its lists to leave are not declarations. | `--leave`, and any incident before the counters are declared. [Deletions that keep their number](declared-counters.md#one-rule-for-deletions) cover only declared ones. | Every left number had to be declared, which would refuse outboxes. |
| The lone form of prepare and commit | Yes: its nodes send it, and its logs have it. | `txn/in_place.go`, for spans, claims and large values. A rewind's fence is such a prepare too. | A group could carry those. Translating at the edge would add code. |

A search for repeated text found only lists of imports. What was written twice was the same idea in different words.
