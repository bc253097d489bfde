# Sending a node only what it missed

**Problem.** All of a node's ranges share one log of 128 to 256 MiB, which billing traffic fills in three to six minutes. A node that was away for longer got a snapshot of every range.
With 450 GB on each node, that is most of an hour for each reboot, and over a week to patch 300. The target was at most twice what the node missed, for an absence of an hour, within a share of the disk.

## Options

Only the last was built. The figures for the others are arithmetic, for an hour of 3 GB and nine million entries on a node with 800 replicas.

| Option | Verdict |
|---|---|
| Keep a longer log | A restart reads all of it, at 0.35 s for 256 MiB, and the index takes 24 bytes an entry: 216 MB. |
| Set segments aside, [as for a snapshot's receiver](bugs/writes-outrun-a-snapshot.md) | It needs the same memory, and a restart loses it. Worse, Raft reads entries on the store's loop, one call each. From a cold disk one message of 3,000 entries would take about 0.3 s, and each range may have eight in flight. |
| The same, with the index on disk | It saves only the memory. |
| Send the versions written since a timestamp | It would be smaller for hot keys. But locks, markers, receipts and collection would each need a rule for what has changed, where replaying the log needs none. |
| A log for each range | It gives up [one sync for all ranges](raft-log.md). |
| **Copy what a voter lacks into files sorted by range, and send it in a snapshot's place** | Chosen. |

## The design

A task copies the entries just before the log drops them, so a short restart usually copies nothing. Each shortening makes one file, with one run for each range. An hour is then about 20,000 runs, or 2 MB of memory, and a restart reads only their indexes.

Raft is not told of the backlog. It asks for a snapshot as before, and pauses that follower. The transfer first asks the follower how far it has applied, and sends ordinary appends from there. That brings three things for nothing:

- The disk is read off the loop.
- The queue and the rate of snapshots apply. Each piece is also answered only once it is applied, so ten senders cannot flood one receiver and have their appends dropped and sent again.
- A lost or damaged file costs only a snapshot, where damage to the log ends the node.

Followers keep a backlog too, since the leader may change during an hour. They do not know what others have acknowledged, so they go by silence, and keep on for ten minutes after it ends.

A missed split needed care. The new half's leader keeps offering it, and would have sent all of it the moment that the receiver had applied the split. The question is refused for as long as an offer would be, and after that the half exists and needs only entries.

## A wrong guess

I first had followers wait for a lease's length of silence, 600 ms. The simulator's tiny log turned over sooner, in three seeds of six. It is now two missed heartbeats. A real log would have to take 500 MB a second to outrun that.

## Measured

`TestCatchingUpOnSmallWrites`: three nodes, 300 ranges and 900 MB, and one node misses 1.5 million puts of 300 bytes, about 475 MB with their keys. One of the others restarts before it returns. The builds took turns, twice each, on a machine with a load of 25 to 55.

| | Before | With a backlog |
|---|---|---|
| Sent to the node | 1,483 and 1,494 MB | 551 and 565 MB |
| Healthy after | 16.1 and 15.7 s | 3.5 and 3.7 s |
| Its CPU | 18 and 19 s | 10 and 12 s |
| A survivor's CPU during the absence | 90 and 82 s | 83 and 91 s |
| Its peak memory | 1,628 MiB | 1,634 MiB |
| Its time to open its folder | 0.43 and 0.29 s | 0.40 and 0.52 s |

With values of 100 KB, a node that missed 300 MB of 1.4 GB was sent 301 MB. No absence of a real hour was run, and the backlog was in the page cache.

## What is left

- After `--repair-after`, a cluster with spare nodes rebuilds the replicas elsewhere, and the node is later filled again. [Maintenance](maintenance.md) holds that off.
- A file is freed only when no range needs it, so one small range can keep several. The share of the disk still bounds them.
- A leader that joined its range during the absence has no backlog, and sends a snapshot though another voter has one.
- The last 128 to 256 MiB still go through Raft's own reads.

## The finer rules, at `8fa4fda2`

A range gets a snapshot instead if that is smaller, if a file of the backlog is damaged, or if its entries were dropped at one of these limits:

| Limit | What is dropped |
|---|---|
| The voter has been silent for two hours. | Its ranges' entries |
| The backlog takes a tenth of the disk, or more than is left free. Or its index, of about 100 bytes for each range and 128 MiB of log, takes 1/32 of `--memory`. | The ranges with the oldest entries |
| Less than two reserves are free. | Everything |

A leader deletes its part as the voter catches up, and a follower ten minutes after the voter has returned, or after five seconds at most if an erasure waits for that. While it waits, no new silence starts those five seconds again.
