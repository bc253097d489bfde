# Many transfers through one account

The client's choice of anchor, and the figures for two hot accounts, are superseded by [groups](groups.md).

**Problem.** With [adds](adds.md) a transfer is one request, but it still waited for the one before it to replicate. The
aim was 3,000 a second through one account, across ranges, with none overdrawn and none refused that had the money.

**Escrow was rejected before it was built.** It lets several transactions hold a key at once, each reserving an amount. In a model with Ebb's timestamps, two anchors
stamped one key alike, 97% of results disagreed with timestamp order, and 11% of transfers were refused although they had the money. So locks stay exclusive.
Grouping transfers that need the same other key served 10,000 a second in that model with two hot accounts. It is not built yet, and is what the last two columns below need.

## What was built, and what each part gives

`BenchmarkTransfersByAdd` in `internal/harness/sim` has 64 clients, on five nodes with a millisecond for each hop and each sync, in virtual time.
A transfer then takes 19 ms, so about 3,450 a second means that nobody waits. Each cell is transfers a second, the median of three seeds.

| | One hot account | Two | Two, 5% between them | Two, all between them | Eight, all between them |
|---|---|---|---|---|---|
| **Everything** | **3,451** | **3,418** | **1,230** | **75** | **226** |
| Anchored at the first write, not by heat | 77 | 151 | 142 | 51 | 178 |
| Waiting for writes in flight | 205 | 402 | 321 | 74 | 97 |
| Writers wait until a resolve has applied | 3,013 | 3,036 | 1,144 | 74 | 259 |
| Anchored at the very hottest | 3,386 | 3,349 | 864 | 48 | 181 |
| Commits wait their turn behind older prepares | 3,423 | 3,418 | 1,168 | 75 | 97 |
| Neither heat nor noticing mutual waits | | | | 27 | 152 |

**Evaluate against the writes in flight.** Within a term, commands apply in order or not at all, so each may rely on those before it. The leader searches them
from the newest, which finds a hot key at once. An index of the keys in flight would tax every put for this.

A refusal logs nothing, yet may rest on a withdrawal that is then lost. It could wait for that write and be judged again, but on a hot key there is always
another. It could ride on that write's commit, but that commit may have been gathered before the request arrived, and would not show that the leader still leads.
So the refusal goes through the log as a command with only a stamp. That gives it a timestamp, an order and a proof of leadership, for about 12 bytes.

**Anchor at the hot key,** which then takes no lock. A node scores keys as requests arrive, in a table of 4,096 slots, and answers name those that are warm. A client
remembers them until an answer says otherwise. I wanted a prepare to send a new client to the hot key at once. But a retry finds its first try at the anchor, so a delayed copy
with the old anchor could apply as well. The anchor is therefore chosen once for each call. The price is the start: 256 new clients take their first turns one by one, and the last waits about a second.

**Let writers past a lock once its resolve is in the log.** The outcome is decided, and they apply after it. Only the first resolve counts: a second
would look like a newer write than those between them.

## Two hot accounts

I expected transfers between two hot accounts to run at the rate of a lock, 75 a second. They ran at 17. Two transactions that each lock the other's anchor wait
for each other until the younger gives way, after 50 ms, and choosing by heat made that the rule, since the hotter of two equal keys keeps changing. Three changes brought it to the lock's rate.

- Of keys within a factor of four of the hottest, every client takes the lowest.
- A commit that finds a lock whose anchor it has locked itself gives way at once, if it is the younger. A read across ranges and a commit do the same.
- A commit takes no lock, so it delays nobody by going first, and it has locks elsewhere that others want. It now passes the prepares that wait.

## A stall every half second

Reads of the hot account sometimes took 200 ms in the simulator. I blamed the mutual wait above, fixed that, and the stalls stayed. They came exactly 500 ms apart: one entry dropped all
the decisions that had expired since the last, 34 KB of ids, and a simulated follower takes in only 8 KiB at a time. A real one has room, but applied thousands of deletions in one turn.
A range with many decisions now drops the oldest at every tick.

## On real processes

`BenchmarkHotAccount` in `test/limits` has three nodes with `GOMAXPROCS=2` and 256 callers for 20 s. The hot account is kept nearly empty, so some transfers
are rightly refused, and these are not counted. Every sum, refusal and read is replayed in timestamp order afterwards. The machine was shared, so the figures are rough.

| The callers share | Also reading two accounts at once | Transfers a second | Their p99 | Gets of the hot account, p99 | Reads of two, p99 |
|---|---|---|---|---|---|
| 8 clients | | 13,482 | 62 ms | 27 ms | |
| 256 clients | | 10,739 | 57 ms | 33 ms | |
| 8 clients | 8 callers | 11,767 | 64 ms | 23 ms | 88 ms |
| 256 clients | 8 callers | 10,249 | 64 ms | 25 ms | 100 ms |

Eight more callers get the hot account without a pause in every row. Each row is one run, at a load average of 14 on 32 cores, before the changes for two hot accounts.
The nodes used about four of their six cores. With all the changes, at a load average of about 180 that left the nodes 1.2 to 1.6 cores, the rows gave 5,630, 3,172, 3,643 and 3,696.
There the start, in which each new client takes the lock once, cost the slowest transfers 4 to 9 s, and a read of two accounts waited behind them.

Inserting into Pebble's memtable took 19% of the nodes' CPU, since the records of locks and decisions had random ids. With ids in order of time it takes 13%.
