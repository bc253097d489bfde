# Keeping heartbeats on time when every replica has work

## The problem

A node's leases all rest on its heartbeats, and those pass only between turns of its loop. A turn did all the work that it found. Some events give every replica work: a start,
a promise that lapses, a rewind of every range. With 12,000 replicas on a fifth of a core, a turn then took over a second. So the promises lapsed, which gave every replica more work.
The groups' timers added to it: each repeated its messages, or gave up its candidacy or its term, while the answers were still in a queue.

## The design

- **Rations**, now called time slices. Each part of a turn that goes from replica to replica stops after a time, and goes on in the next turn: hearing messages, noticing changed promises, ticking, advancing, and reports.
  A packet's heartbeat is taken at once. To the protocol the rest is only a slow network. The meta range goes first.
- **Lag.** A node measures how long work waits in those queues, and its heartbeats say so. A group's timers wait for a round trip through a quorum's queues as well, so nothing is repeated while it is on its way.
- **Numbered changes.** A changed promise used to be told to every replica at once, which alone could outlast the next promise. Leases now follow from two counters. The closed timestamp waits until every replica has noticed.
- **A queue that costs nothing.** A replica that waits for its turn to stand is not ticked and sends nothing. A leader that stands down joins the queue.

A node that lags far more than its neighbours [gives up its leases](bugs/lag-slowed-failover.md).

## What each step gained

Five nodes found 20,001 ranges on one core of a machine with a load of 65 to 120. Each row is one run, and adds to those above it.

| Step | Leaders after about 35 s | Turns over 150 ms |
|---|---|---|
| Before | None, after 70,000 elections | Most; the mean was 1.4 s |
| Rations for messages, ticks and advancing; lag; the sleeping queue | 7,900 and 9,300, in two runs | 473 in 43 s |
| Rations for reports; a changed promise wakes only those that it concerns | 11,200 | 443 in 46 s |
| Rations of 4 ms while lagging; the meta range first; surveys rest | 13,700 | 321 in 70 s |
| Numbered changes | 18,400, and all in a second run. Then a founding took two minutes. | 192 in 70 s |
| While lagging, the parts take turns at one ration | All, after 32 s | 23 in 82 s |
| At least 256 steps for each part, not 32 | All, after 28 s | 33 in 46 s |

The fifth row's turns were long although each ration was short. On a shared core Go's scheduler and the kernel's each take whole slices, so a ration of 4 ms often lasted 50, five times a turn.

The last row is for small nodes. With 32 steps, a node of 20 replicas that was kept from its cores began to lag, took the short rations, and so did still less.
The black-box test missed its limits for progress in three runs of three on the crowded machine, and passed the next. The build without rations was slow there too, so that is not proof.

## Options not taken

| Option | Why not |
|---|---|
| Longer leases under load | Promises may never exceed 800 ms, for the sake of earlier lives and releases. |
| Heartbeats on a thread of their own | A node whose loop hangs would keep its leases. A promise must also be ordered with the votes that it forbids. |
| Backing each timer off by itself | It slows ordinary recovery, and still wastes the first tries. |
| Spacing ticks and narrowing the queue | [Tried before.](bugs/elections-never-end-on-little-cpu.md) It only moves the edge. |

## What it costs, and what is left

A node that lags by 2 s starts and repeats its elections 4 s later or more. Under 25 ms of lag nothing changes. Throughput was not measured. A neighbour of the second release tells no lag, and has no rations.

Requests, the news of the closed set and a new life are still done in one turn. A node that gets less CPU than its heartbeats need holds no lease, as before.

**During an upgrade.** Below version 3 a node [neither tells its lag nor compares it](bugs/lag-told-during-an-upgrade.md).

## The finer rules, at `8fa4fda2`

When a promise lapses the followers call an election, and a leader that has heard from no quorum for as long steps down. A follower
that was itself stalled first gives the leader 300 ms to speak. Leases need round trips of under about 400 ms.

Heartbeats never wait behind the work of thousands of replicas. A node's loop works in turns. Each kind of work gets a limited time in a turn, and what is left waits for the next.
A heartbeat says how long that wait is, and the election timers allow for it. So a node that is short of CPU is slow, and keeps its leases, unless most of its neighbours are far quicker.
