# Failover, and the length of a lease

*The scout is superseded by [failover-floor](failover-floor.md), which also tried shorter promises.*

**Problem.** Writes should resume within a second of a leader's death, at 70% of peak, and a live leader should never be replaced.
After a kill they took 1.3 s, and 2.3 s at worst. We blamed the 800 ms promise, which leaves only 200 ms for everything else.

Unless a table says otherwise, figures are from three nodes of two cores on a crowded machine, with two cores for the generator.

## Where the time went

Nodes and generator logged each step on one clock. In ms from the fault, over three faults of each kind at `9b389fc`:

| Fault | Promises lapse | First follower stands | Every range has taken a write |
|---|---|---|---|
| Kill | 772-796 | 790-806 | 996-1,211 |
| Pause | 722-780 | 741-801 | 856-1,111 |
| Cut off from the other nodes | 712-774 | 720-781 | 1,240-1,340 |
| Cut off from everyone | 722-800 | 733-804 | 1,288-2,330 |

An election, with the new leader's first entry, usually took under 50 ms. The rest of the overrun came after it, from four causes.

| Cause | Change |
|---|---|
| Every call for a leaderless range was refused by both survivors before it parked, and again twice a second. The survivors took more requests than ever. | A call parks without trying if a round has failed in the last 50 ms. If the scout is stuck, that lapses and calls try for themselves. |
| The writes that a paused leader swallowed are retried together, and a retry waited for every write in flight on its key. A hot key took one round of replication for each. | A retry that reads nothing waits only for its own earlier try. |
| A cut-off leader held its clients' requests until 400 ms after its lease ended, and again during each hopeless campaign. | A leader that hears no quorum stands down as its followers' promises end. A candidate that hears none holds nothing. |
| The benchmark sent its first probe only when the killed process had been reaped. On starved cores that took up to 1.3 s. | It no longer waits. Some of the old figure may have been this. |

The first two were found by reading the code. Tests in the simulator show each, but we did not time them apart on real nodes.

## The length of a promise

The billing mix ran for two minutes at 33,000 a second, about its peak there, and then at 70% of that through three kills and three pauses.
The last column is from four runs of the `values` drill with 16 KiB values, whose bulk writes stall the nodes. Each length was a build with `lease.Duration` changed.

| Promise | Kill: median, worst | Pause: median, worst | Elections in the billing mix | Elections in each bulk run |
|---|---|---|---|---|
| 300 ms | 0.35 s, 0.52 s | 0.51 s, 0.54 s | 0 | 17, 15, 10, 9 |
| 400 ms | 0.47 s, 0.48 s | 0.50 s, 0.52 s | 0 | 0, 37, 0, 16 |
| 500 ms | 0.60 s, 0.81 s | 0.58 s, 0.60 s | 0 | 15, 0, 0, 0 |
| **600 ms** | 0.71 s, 0.76 s | 0.69 s, 0.71 s | 0 | 0, 0, 0, 0 |
| 800 ms | 0.92 s, 1.04 s | 0.98 s, 1.12 s | 0 | 0, 0, 0, 0 |

We expected peak load to delay heartbeats. It does not: in those ten minutes none came more than 160 ms after the last. Nor did one with three times the peak offered, or with two
busy loops on each of the nodes' cores. The billing mix alone would have chosen 300 ms. Large values are what delay them: the longest gap in a bulk run
was 370 to 640 ms in 17 runs, and 0.7, 0.9 and 2.0 s in the other three. No length here would have outlasted the last two, and it is luck that they fell on the short ones.

600 ms is the longest that meets the target with room to spare. Below 400 ms a pause gains nothing, since clients take that long to give up on a silent node.
`45e919b` is the last commit with 800 ms. The price is that, by arithmetic, a lease no longer holds over round trips of more than about 400 ms.

## On a quiet machine

With 26 cores for the generator the plain mix peaks far higher, and the backlog with it. This is `4830939` and the same with 800 ms, in turn, by
`go run -C bench . -systems ebb -step 2s -from 90000 kill pause cut`. A cell is the median of each of three runs, then the worst of their nine faults, in seconds.
The load was 57,000 to 139,000 a second, and no request failed.

| Fault | 600 ms | 800 ms |
|---|---|---|
| Kill | 0.77, 0.82, 0.77; 1.42 | 0.93, 1.14, 1.11; 1.35 |
| Pause | 0.63, 0.76, 0.76; 0.84 | 0.91, 1.08, 0.98; 1.33 |
| Cut off from everyone | 0.74, 0.65, 0.71; 0.80 | not run |
| Cut off from the other nodes | 1.14, 0.89, 0.79; **2.33** | not run |

That 2.33 s missed the target of 2. On `eee943c`, at about 130,000 a second, the cut from everyone missed its median too: 0.75, 1.18 and 1.45 s.

## The client's backlog

We suspected the benchmark's proxies. But a pause, which has none, was as slow once the load was as high. Both were traced again, mostly on one-core nodes, which leave the generator
five cores and so let it overload them as the larger machine does. Four slow faults, in ms:

| Fault, at ops/s | Promises lapse | First range has a new leader | Client gives up on the old one | Client's first and last probe is written | Cause |
|---|---|---|---|---|---|
| Pause, 116,000 | 557 | 567 | 441 | 859, 1,099 | 1, 2 |
| Pause, 116,000 | 554 | 595 | 917 | 953, 1,101 | 3 |
| Cut from everyone, 94,500, two-core generator | 532 | 544 | 1,372 | 1,781, 2,720 | 3, then 1 |
| The same | 563 | 982 | 453 | 1,344, 1,685 | 4 |

So the election was seldom the trouble. By then 30,000 to 65,000 calls were waiting in the client.

| | Cause | Change |
|---|---|---|
| 1 | Each waiting call tried the survivors for itself. It queued at one's throttle, was refused, and started again at the back of the other's. The scout queued behind them all. | The first call to miss the leader scouts, without queueing, and the rest park. A queue goes by the age of its calls. A waiter whose route has changed is not sent. |
| 2 | All those goroutines stood in line for the throttles' mutexes: 12.8 hours of waiting in five pauses, by the mutex profile, once the first change was in. Our own tracer waited 400 ms for one. | The throttle is atomics, and one task owns its queue. All waiting for mutexes fell to 144 s. |
| 3 | A connection made during one fault is slow to open, which counts as [lag](silent-peers.md). If that node was lost again within 8 s, the verdict took up to 1.4 s. | After 400 ms new reads and writes go elsewhere. Only those in flight wait for the verdict. |
| 4 | The proxies run in the generator's process. When it was starved, heartbeats between the two survivors came up to 560 ms apart. | None; see below. |

Before and after, in turn, on one-core nodes at a fixed 101,500 a second. Each cell is the median and the worst of ten faults, then the slowest request of any kind, in seconds.
The last column wakes a range's parked calls 128 at first and then three for each that ends, to keep the client's run queue short. It gained nothing, and was dropped.

| Fault | Before | After | With paced waking |
|---|---|---|---|
| Kill | 1.03, 1.74; 2.26 | 0.95, 1.15; 1.16 | 0.97, 1.25; 1.37 |
| Cut off from everyone | 1.01, 1.21; 1.79 | 0.88, 1.11; 1.16 | 0.95, 0.99; 1.28 |
| Cut off from the other nodes | 0.89, 1.16; 1.38 | 0.86, 1.20; 1.22 | 0.86, 1.16; 1.25 |

Serving the oldest first favours the benchmark's first probe, which is as old as the fault. That is why the slowest request is beside it: it fell further than the probe did.
In virtual time, 2,000 writers whose leader is down for a second now send 2,080 requests, where they sent 12,061.

`64d0b0b` had tried the first change alone, at a lower load. It cut refusals by a sixth and no time, and was removed. This time too it did little until the mutex had gone.

We also tried the proxies in a process of their own. With five cores for the generator the cut from everyone took 0.83 s against 0.86, over ten faults each, so we left the benchmark alone.
That was the wrong conclusion for higher rates, as the next section shows.

**What is left** on those nodes after an election at about 0.6 s is mostly the survivors' CPU. A new leader's cache of latest values is empty, so in the next 450 ms a third of its time goes to reads from Pebble,
and another 7% to looking for the earlier tries of retried writes. Followers could keep that cache warm, at a cost to every write. The balancer also hands over a few ranges between the survivors meanwhile,
and in several traces one of those was the last to take a write. A write that was already in flight to a node that was lately slow can still wait 2.4 s for the verdict.

## The cuts still miss

On the quiet machine, `d61503e` met both targets for kills and pauses. The cuts ran at 125,000 to 188,000 a second. From everyone they took 0.99, 0.83 and 1.27 s in the median, which meets
the target by a hair and not in every run. One cut from the other nodes took **2.02 s**, against a worst of 2.

So we traced cuts there at a fixed 175,000 a second, three runs each way in turn. There was no ladder, so each run's first cut was its generator's first backlog.

| Proxies | Last new leader is elected, ms | From everyone: first cut of each run, s | The later ones | From the other nodes |
|---|---|---|---|---|
| In the generator's process | 530-670, but 1,071, 1,319 and 2,143 in the first cuts | 2.54, 1.24, 1.43 | 0.68-1.03 | 0.72-1.07 |
| In their own | 550-680, in all 18 | 1.27, 1.33, 1.22 | 0.72-0.97 | 0.75-1.32 |

Every fault that took over 1.2 s had 16,000 to 36,000 goroutines ready to run in the generator at once. No other had over 6,800, but one. That is one process taking on 65,000 waiting calls, and it has two effects.

- **The client is late.** In the first cuts it gave up on the old leader at 470 to 1,070 ms, where 430 is usual, and five of the six had a garbage collection.
- **The proxies are late with it.** In the 2.54 s cut the two survivors did not hear each other for a second, and all 33 ranges had to elect a leader. That is the benchmark's doing, not a node's.

The 2.02 s cut was not traced, and none of its kind was that slow here. Our guess is the second effect. Moving the proxies out would remove it, and left a worst of 1.33 s. The benchmark still has
them inside, since the published figures were measured so. The first effect needs waiting calls that are not goroutines, such as a client with callbacks, or a bound on how many a client takes on.

## Ten minutes at peak

Each split needs one election, so the needless ones are the difference. All of these ran beside other work, with two cores for the generator unless stated, which kept the peak well below a quiet machine's.
A single ladder gave only 66,000, so the scenario now takes the highest of three.

| Commit | Ops/s offered | Data | Load average, of 32 cores | Elections | New ranges | p99 | Failed |
|---|---|---|---|---|---|---|---|
| `04db24c`, traced | 66,000 | in memory | 35-95 | 0 | 0 | 2.4 s | 0 |
| `4ce2b97`, traced, on one-core nodes with five for the generator | 148,000, fixed | in memory | 43-82 | 1 | 1 | 1.5 s | 0 |
| `d61503e` | 110,000 | on disk | 96-196 | 0 | 0 | 4.9 s | **16.9 million** |
| `d61503e` | 60,000 | on disk | 50-138 | 0 | 0 | 0.7 s | 0 |
| `d61503e` | 73,000 | on disk | 64-159 | 0 | 0 | 2.3 s | 0 |

In the second, the longest gap between two heartbeats was 212 ms. The third was an overload: its peak was a lucky step, and the crowded cores then served 82,000 a second. A traced minute at 125,000 failed
in the same way. The generator sat at its limit of calls in flight and the client saw almost no errors, so we take those requests to have been given up unsent.

## A lapse need not cost an election

A leader that is silent for a whole promise cannot be told from a dead one. The other needless elections can be avoided.

- **The follower was the one stalled**, or the whole host was. A node that finds 200 ms between two turns of its loop waits 300 ms more before it stands.
- **The leader's own view lapses first**, by about 130 ms, since a promise comes back only with the next heartbeat. An overdue heartbeat is now answered at once.
- **A lapse ended the term** whenever a follower had acknowledged an uncommitted entry. One bulk run lost 8 terms that way with every promise still given. That rule
  is for [old disks](old-disks.md), whose recall starts 1.76 s after a restart, so it now waits for 1.32 s of silence. In each bulk run above at 600 ms, nodes still saw 6 to 13 promises to them lapse, and no term ended.
- **Handovers were undone**, in three ways. The old leader could stand 10 ms after voting for its heir. The heir gave up when a dead node's silence was noticed, though it had no vote from
  that node. And late news of a commit made it a follower. The test of a paused follower failed in 4 seeds of 200, after 40 had passed, and led to all three.

Two ideas were not built. A refused connection could end the wait after a kill, but it does not prove that the leaseholder has stopped reading. A length that grows after each
near miss would help only where stalls give warning, and 600 ms already meets the target.

## Shortening it safely

Lowering the constant alone would have been wrong. During an upgrade an old leader would rely for 760 ms on a promise that a new follower kept for 600. So the asker names the length,
and one that names none gets 800 ms. A restarted node still waits out 800 ms, since its earlier life may have promised that. The black-box test passed three minutes in which each of 43
starts drew one of the two versions at random.

## Who waits for a slow follower

Leaders refused writes while any voter's compactions were behind, and a restarted node hid its backlog for 15 s to get round that. That did nothing for a node that was behind after
snapshots or a pause, and left a restarted one unprotected. Now a leader refuses only if it has no quorum without the overloaded voters, or if one is at 1.5 times the limit.
We first chose twice the limit. Bulk writes then took a node to within one memtable of the point where Pebble blocks the loop.

We did not stop sending to the slow follower instead: under steady writes it would fall off the end of the log, and a snapshot is more work than the entries were.
No restart in our three-node runs reached the limit at all, so the stall that [first prompted the 15 s](scale.md) is still not reproduced.
