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

## The faults and the checks, at `8fa4fda2`

| Of | In both | Only in the simulator | Only in the black-box test |
|---|---|---|---|
| Processes | Crashes of one, some or all; pauses; clean restarts and kills, also beside a dead node; absences that outlast the log; a stop of all, after which some return | Faults timed to a step of a protocol; a pause with frozen clocks; a revert with memory; a run record left behind; a meta leader that hangs | Rolling restarts; kills during a start or a stop; throttling; a second process on a folder |
| The network | Partitions, both ways or one; one cut link; a wrong MTU; slow links; requests repeated, or minutes late | Loss and reordering | Flapping; stalled and reset connections |
| Disks | Power loss, also behind a disk that pauses; full, hung and failing disks; an old or empty disk; a boot without the volume | Writes torn in one place or in several; unsynced folders | A copy that runs beside its original |
| Addresses | Swapped and reused | | |
| Clocks | | Rates up to 4.8% apart; steps of a minority or all | |
| Operators | Drains, decommissions and joins; concurrent changes to users and pins; `nodes trust`, only when it is true | Concurrent changes to settings; `clock step` | `init` run again |

A write of unknown outcome is settled from the Raft entries on the simulated network or, in the black-box test, from a receipt key or pinned history.
Each checker's own tests spoil a right record in every way below, and want it noticed.

| Promise | Check |
|---|---|
| P1: an acknowledged write survives | It is in every later answer, on every replica. |
| P2: strict serializability | Some order of the transactions, rewinds and current reads respects real time. The black-box test asks Porcupine for it. Conditions held at the commit. |
| P3: reads as of T are exact and whole | Every get, scan, count, history, diff and chart equals the model at its timestamp, on any replica. |
| P4: the window | Nothing is refused inside it or under a pin, and an expired time is refused. |
| P5: a rewind is atomic | It is one commit in the model, or none if it was cancelled or refused. |
| P6: faults cost only time | All of the above hold under every fault. No node exits unasked, and no error is of an undocumented kind. |
| P7: transactions stay whole | Values, previews and accounts equal the model's, through stacked rewinds, undos, span deletes and batches. Each refusal had a reason during its call. The data as a preview would leave it equals the model's. The simulator also compares what changed sides, and the doubtful transactions. |
| A declared counter only rises | Numbers are drawn under faults, beside resets and rewinds, and none comes twice. |
| Adds | Each sum and numeric condition equals the model's. |
| P8: timestamps follow real time | Each write and rewind is stamped above all that were acknowledged before it began, whatever the faults. The simulator also checks that of freezes and of `ebb now`. |
| P9: the change feed | Consumers follow feeds under every fault, whole and in partitions, and keep stopping and resuming. Their events equal the model's commits, and a scan with the events applied equals a later scan. Named feeds run only in the simulator, where one must never lose its history or a saved cursor. |
| P10: backups | One seed in 16 takes backups through its storm, to a store that fails and stalls, and restores them under faults. The new cluster's reads, repairs, undos and resent writes are judged against the old one's commits. The black-box test backs up every second, and repeats its recorded scans in a restored cluster. `cmd/ebb` damages each file in turn, and `test/backup` repairs and audits a ledger after destroying its cluster. |
| P11: erasure | One seed in 32 erases tenants under faults, splits and rewinds. No later call is given their keys or lacks them in silence, the rest of each transaction stays whole, and every file is searched once they are purged. Scenarios add an old disk, a backlog and a store that fails and stalls. `cmd/ebb` searches real nodes' files, as does the black-box test, which erases through every fault. |
| P12: recovery | `TestLossOfMajorities` destroys two or more nodes under transactions, splits, rewinds and backups, and kills others during the recovery. Each missing write, cut transaction and missed rewind must have been reported, and earlier scans must repeat or be refused for a gap. `cmd/ebb` recovers real processes. The black-box test has no recovery. |
| P13: the audit log | `TestAuditLogInAStorm` compares the log with what callers were told, and with the cluster's users, pins and rewinds, after storms of every fault. Other scenarios cover retries, a restore and a recovery. `internal/serve/server` checks the user and address through each protocol. After each round, the black-box test compares the log with the rewinds' records, with pins that it added, and with the round before. |
| P14: a restore into a running cluster | `TestLiveRestoresInAStorm` restores moments that clients once scanned, amid faults, writes, splits, rewinds, erasures and a failing store. Half of them keep later writes. For every restore that the cluster lists, the keys, the counts and the listing must follow from that scan and the keys' history. Other scenarios cover writers that never pause, and deletions that only the backups remember. `cmd/ebb` and `test/backup` run it on real processes, and from S3. The black-box test restores 30 keys again and again through every fault, beside a writer. |
| P15: fixes | `TestFixesInStorms` runs reverts, computed fields and drafts beside writes, reads, a feed, backups, cancellations, splits, rewinds, undos and an erasure, through every fault. Each transaction adds a bit of its own to some amounts, so the data shows which are in effect. After every commit, the data must be what those meant. Each fix must have one timestamp, and the reads, the feed and a restored cluster must agree with that history. Other scenarios write a key just before a fix's fence. |
| P16: checks | `TestChecksInStorms` and the black-box test run a check of rows and one of sums beside good and bad deploys, through every fault. An oracle works out the breaks from a plain change feed, and the counts, listings and freezes must match. The simulator adds rewinds, undos, splits and an erasure. |
| Freezes | No chosen write commits once a freeze has returned, and no other is refused. |
| At most once | No write is applied twice, or after an error other than "outcome unknown". |
| Requests expire | No write is stamped over 10 s after its call ended, and a rewind that a listing lacks never runs. |
| Administrators' changes | None is lost, or reversed by an older one. |
| Timestamps | `Now` covers every acknowledged write. A commit's timestamp is within 100 ms of its call, plus what simulated drift and pauses explain. |
| Rights | With `--secure`, no allowed call is denied, and no forbidden one is answered or leaves a trace. |
| A majority is enough | Every range serves beside a cut link, a wrong MTU, a bad disk, or a clean restart next to a dead node. |
