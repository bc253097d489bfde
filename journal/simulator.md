# The simulator

**Problem.** The rules that make Ebb safe matter only in rare interleavings, and a failure on real processes cannot be
replayed. We wanted whole nodes, Pebble included, under faults, repeatably, at about 150 ms of CPU a run.

## Coroutines under the real code

The code from `node` down blocks like any Go, but only through `sched.Runtime`. In the simulator a task is a pooled
`iter.Pull` coroutine, and every wake-up is late by a random 1 to 30 µs (in some seeds, now and then, by up to 50 ms).
That lateness is the whole scheduler. `testing/synctest` was not tried: it fakes time, but a seed cannot choose the order of its goroutines.

The first 200 seeds took 166 ms of CPU each, for 14 simulated seconds and 43,000 events. The profile was flat
(allocation 25%, the store's turn 27%, the event queue under 3%), so nothing was tuned. Seeds run in worker
processes of one thread each, so that a panic in one of Pebble's goroutines costs one seed.

Two things in Pebble needed care.

- `CrashClone` can keep a random part of the unsynced data, but draws it in the order of a map. The simulator takes
  the synced data from it, and tears the Raft log's tail itself. The engine has no log of its own, so nothing else can be torn.
- Pebble's goroutines end only at `Close`. So a crashed process is cut off from the network, left with a disk that nobody
  will read again, and told to close. That also tests closing at every awkward moment.

## Settling unknown outcomes

The model needs the timestamp of every commit, also of those whose client was told "outcome unknown".

| Option | Why not |
|---|---|
| Read each key's history at the end | Retention is 1 to 3 s, so it is gone. |
| Pin history until it has been audited | Collection would never overtake anything, and that is what we want to test. |
| Search over the possibilities | A write that nobody saw still changes what a rewind does, so the search is over timestamps too. |
| **Listen to the Raft entries on the network** | Chosen. |

The first three were ruled out on paper. The chosen one reads the store's own messages, but need not be trusted: either
outcome is allowed, and the one chosen must then explain every answer. A wrong hint can raise a false alarm, and
cannot hide a wrong answer. In the first 200 seeds 973 outcomes were unknown, and 237 of them had committed.

With every version's timestamp known, strict serializability needs no search either. It is a cycle check over real time
and the read and write dependencies. Comparing timestamps with real time would be wrong: two ranges stamp from two clocks.

## What the simulator got wrong

- **Slow disks did nothing** for the first 3,000 seeds, because I had the wrong path for the Raft log. Nothing
  failed; I saw the true path in a log line. A run now fails if it sees no sync.
- **Calls that touched counted as concurrent.** Time stands still between one call's return and the next one's start,
  and the checker wanted "strictly before". Three planted faults survived 100 seeds of scenarios written for them. The
  record's times are now never equal.
- **Clocks agreed too well.** Every message carries a timestamp, so a read across ranges with no locks at all passed 600
  random seeds (with the flaw above still in the checker). `skew_test.go` drags one leader's clock ahead and keeps the news from another range's majority.
- **Work took no time**, which hid a wrong answer during a snapshot's install. See [bugs found by reading](bugs-found-by-review.md).

Five checks were wrong, rather than the store, and were replaced.

| It demanded | Why that was wrong | It now |
|---|---|---|
| That a wiped node can be declared lost | It may have been decommissioned first. | Accepts "removed". |
| An empty collection backlog | After every clock jumps a day, the horizon moves for a day. | Demands it in runs without such a jump. |
| A risen threshold in the list of ranges | That list was a cache. | Asks the nodes what they have collected. |
| A leader in whichever node's list of ranges | A node that is cut off rightly knows none. | Asks each node in turn. |
| That a wiped node rejoins | Its `--join` named only itself and removed nodes. | Starts new nodes with every address. |

I also dropped a rule before it ever ran: "refuse any read that is older than the window by a second". A node that has not
heard from the meta range cannot know that no pin holds it. Refusal is demanded at the end of each run, on every replica.

## What planted faults taught

Of the first 39, 34 were caught. Three of the misses led to the skewed clocks and the flaw in the checker above. A duplicate
prepare needed a scenario of its own. The fifth, renewing a promise without an echo, is harmless alone: a leader that hears
nothing stands down, and its pre-vote frees its followers. The planted fault now removes both guards.

Some first catches were hollow. One fault made the store spin, and another only made a node stop with an error.
They were rewritten until a promise broke. Forgetting promises in a restart was withdrawn: it only ever stalled the run. With
three replicas a restarted one must hear from the leader anyway, which ends the promise on both sides.

## What it cannot see

Tasks switch only where they wait, so data races are left to the race detector. Computing takes no time. There are 16
keys, values under 1 KiB (but for one of 300 KiB behind a change of members) and at most seven nodes, so no limit on size or load is reached, and ranges never split by load.
The transport, TLS and the etcd protocol are outside it.
