# Rounds that converge

This is the design as it stood before any of it was built, so "today" below means release 0.6.0. Its model is in `test/models/rounds`. The states and ticks are the model's, and measure nothing of the product. Much of it was then built otherwise.

| Part of [the design](#the-design) | Built | Not built |
|---|---|---|
| 1. The ranges | [The limit on writers, and their count](slowing-writers.md), by a probe beside the rounds. Staging with one request for each node. | Pieces that belong to the plan: a new attempt stages again. A range that refuses a fence whose rest is too large. |
| 2. When to fence | One loop for rewinds and fixes, which fences when the rest fits. | A limit from the start: a job's first round has none. A `Since` for each range, which proved needless. |
| 3. A plan that outlives errors | [Steps that repeat their requests](a-plan-that-outlives-errors.md). | Stretches that are taken in one by one, and rounds that stay open. |
| 4. Each range decides its own | None of it. [A large plan goes to disk](plans-on-disk.md) instead. | Local transactions, and a graph that is divided among the nodes. |
| 5. Fixes | [Digests of long keys, and following that survives erasures](following-a-fix.md). | A result that is kept with each staged version. Following on each range's leader. |

The design took the reading's speed as given. [Making it faster](an-undo-reads-the-index.md) did more for a large undo than the limit did.

## The problem

A repair reads what has been written, stages its exceptions, and repeats until it fences. Nothing makes those rounds shrink. Tests at the limits of 0.6.0 showed four results.

| Case | Result | Cause |
|---|---|---|
| An undo of 3 million rows beside 11,000 to 30,000 puts a second | No commit in 150 s, against 8 s when idle | Reading a write costs about as much as making it. The fence follows a round that did *not* shrink, and then has 1 to 4 s. |
| A fix of 16 keys of 300,000 versions, beside ten saves a second | No commit in 180 s | A changed key is planned again from its whole history, inside every fence. |
| A fix beside [steady erasures](bugs/steady-erasures-starve-a-fix.md) | No commit | Each costs the whole plan. So does a failed reading, in a rewind. |
| An undo of 2 million rows written twice, on nodes of 256 MiB | Refused | Every transaction that stays is in one node's graph. |

[More time](the-large-undo.md#keeping-the-plan) and [more caches](the-undos-caches.md) each moved a limit and left it there. And the last round, which reads beside the confirming sweep, had no model.

## The options

| Option | Verdict |
|---|---|
| Give the fence more time | That is today. It commits until writers are as fast as the reading, with a stall that grows. |
| Freeze the writers for the whole job | It converges, but it is an outage as long as the job. |
| Commit first, and work out the exceptions when keys are read | A read would need other ranges, and a refusal would come after the commit. Not modelled. |
| Slow the writers once a round fails to halve | It converges, but two rounds have grown by then. |
| The same, and let them go when a round shrinks | It can swing for ever. |
| **Limit the writers to a share of the reading's speed, from the start** | Chosen. It does nothing to a writer below that share. |
| Spill the coordinator's graph to disk | One node still does all the work. Not modelled. |
| **Each range decides the transactions that wrote only in it** | Chosen. Those that cross ranges still have to meet. |

## What the model showed

### What commits

`Model` has three keys in two ranges, the job's record, and a coordinator that goes on after its successor has taken over. It has staging beside reading, spared ranges, both sweeps, the early reading, and a reading that outlives its fence.
A fault is a failed reading, a piece that is lost or unanswered, a lost hold, an overdue fence, a timeout or a takeover. An event is a good or bad transaction, or an erasure.
In every state after the commit, each range must take back just what a fresh plan would as of the commit's timestamp.

| Damage | Events | Faults | States, today | States, proposed |
|---|---|---|---|---|
| In one range, so that the other may be spared | 2 | 1 | 2,796,750 | 2,733,747 |
| One transaction on top of another that crosses | 2 | 1 | 1,499,057 | 1,396,662 |
| In one range (`-tags long`) | 1 | 3 | 1,879,055 | 4,966,624 |
| In one range (long) | 2 | 2 | 28,041,997 | 40,992,972 |
| Crossing (long) | 2 | 2 | 8,327,584 | 15,890,814 |
| Crossing (long) | 3 | 1 | 38,396,661 | 36,111,050 |

Each search ended, and **none found a flaw in today's protocol** or in the proposed one. Ten planted mistakes in today's are all caught. The overlap is safe because the last sweep's ranges are read too, if the early reading lacked them.
Without that, a spared range loses its hold, takes a bad put and a good one on top, logs a fence, and then takes back the bad put.

Eight mistakes in the proposed rules are caught too. Each is a rule for whoever builds them.

| Rule | Without it |
|---|---|
| A range counts as read only when all its pages are in | A failed reading hides its writes for good. |
| The fence asks each range about writes since *its own* reading | A range whose reading failed is spared with its damage. Today's one `Since` is right only because any failure drops the plan. |
| An unanswered piece is sent again before any other | It was logged after all, and nothing withdraws it when an erasure takes its reason. |
| An erasure withdraws the exceptions that rested on it, in every range | A transaction stays that a fresh plan takes back. |
| An abort leaves the plan's pieces | The next attempt commits without them. |
| Pieces are named by the plan, and not by the job | A successor inherits exceptions that it never withdraws. |
| A range reports the holds that pass through its own transactions | A crossing transaction is kept in one range and taken back in the other. |
| A written range stages its own exceptions, even with no news from others | A late put's transaction loses what it built on. |

### Whether it commits

`Pace` counts ticks. The first reading takes 64, a round has 2 of overhead, and a fence is given 6. An idle repair takes 70. "Never" is no commit in 3,200.

| The writer's speed ÷ the reading's | Today | Slowed to a half once a round fails to halve | Limited to a half from the start |
|---|---|---|---|
| 0.25 | 99 | 96 | 96 |
| 0.5 | 143 | 147 | 147 |
| 0.75 | 268 | 218 | 147 |
| 1 | 1,236 | 297 | 147 |
| 1.5 | Never | 501 | 147 |
| 3 | Never | 1,505 | 147 |
| Any up to 3, chosen for each round, with long chains and a setback every 32 ticks | Never | 2,421 (289,981 states) | **199** (1,306 states) |

Today long chains alone, or steady setbacks alone, keep a repair from committing beside a writer of an eighth. The proposed rules never commit either if chains are read whole, if writers are not slowed, or if a setback costs the plan.

With a share s, the job takes about its idle time ÷ (1 − s), and the rounds shrink towards overhead ÷ (1 − s). That must fit in the stall. So a share of three quarters never fences here, and a quarter commits in 96 ticks.
**The cost** is that a writer of the repair's keys gets at most half the reading's speed, for about twice the idle time. One that is three times as fast as the reading keeps a sixth of its rate.

### Wrong guesses

- I began with the rule of a machine's live migration, which slows the writers only when rounds fail to shrink. It takes up to ten times as long, and so slows them for longer too.
- I expected that letting the writers go would always swing. With writers up to 1.5 times the reading's speed it still committed, in 770 ticks against 769. It took a writer of three times to show it.
- I took "fence only when the rest fits" for a rule that convergence needs. With the limit in force from the start it is not. It bounds the stall, and matters where writers got past the limit: going by the last round's time then overruns, and going by the ranges' count does not.
- I modelled an erasure as costing any plan. That is true only of a fix. A purge waits for running rewinds, so their plans never lose a write.

### What it leaves out

It has puts only, so no adds, span deletes, undos that cut, or other rewinds. Clocks are perfect, transactions are atomic, and ranges neither split nor lose their data. No machine is reverted, and a piece arrives before the next or never.
It checks the exceptions, and not the account or a fix's values. A range's report is worked out afresh, and not page by page. `Pace` takes the reading's speed as known and steady, and leaves out the patience that a long plan adds to a fence.
**Add splits to the model before part 4 is built,** since a split makes a range's own transaction a crossing one.

## The design

Five parts share no file. Paths are under `internal/`, but for `api/`. Part 1 lands the messages and one gate first, and the others then need only those. Until the gate opens, a job runs as it does today.

**1. The ranges: limit, count and keep.**

| File | Change |
|---|---|
| `api/*.proto`, `base/pb/gates.go` | A page's request carries a rate with an expiry, and its answer counts the writes that are still unread. `Stage`, `Fence` and `Marker` name a plan, as a fix's do. A `Stage` can hold the pieces of all a node's ranges. Parts 4 and 5 get their queries. |
| `kv/replica/slowing.go` (new), `kv/store/admission.go` | Writes to the job's keys wait for that rate, before they hold any lock. It is in memory and lapses, so a dead coordinator slows nobody. Admission now lets a write go after a short wait, which would leak. This wait must last until the write's deadline. |
| `kv/replica/writers.go`, `fence.go` | Count the writes since a timestamp. Refuse a fence whose rest is over the bound that came with it. |
| `kv/replica/rewind.go`, `storage/mvcc/replay.go`, `listed.go`, `change_index_rewinds.go` | Pieces belong to the plan, and go when it expires or the job ends. A marker reads its plan's. |

**2. The coordinator: when to fence.** All are in `cluster/rewind`.

| File | Change |
|---|---|
| `pacing.go` (new) | Measure the reading's speed, and divide half of it among the ranges by their counts. Halve the share if the rounds level off above the stall. If overhead alone is over the stall, lengthen the stall. |
| `planning.go` | One loop: run a round, and fence if the rest fits. Delete `untilQuick`, `mostTimes`, and the restart in `beginStaging`. Drop a plan only if it is stale. |
| `fence.go` | Give each range its own `Since`. |
| `last_round.go`, `rounds.go`, `coordinator.go` | A late or failed reading costs only the attempt. Delete `overruns` and `worthShare`. Count the rounds by plan, as a fix does. |
| `fix_job.go`, `jobs.go` | A fix uses the same loop. A takeover begins a new plan, on the least busy node. |

**3. A plan that outlives errors.** All are in `cluster/repair`.

| File | Change |
|---|---|
| `pass.go`, `read.go` | Take in a stretch of keys only when all its pages have come. Bound a stretch, so that waiting pages fit in memory. |
| `plan.go` | `Advance` and `Finish` move `read` afterwards, for each stretch. Export it for the fence. |
| `round.go`, `census.go`, `slices.go`, `folded.go` | A round stays open until its failed stretches are read, so it is still counted at one timestamp. Set `noted` and `fetchedAdds` only after an answer. |
| `stage.go` | Keep each piece until it is acknowledged. Send one request to each node. Delete `Restart`. |

**4. Each range decides its own.** This part was not built: [the plan goes to disk instead](plans-on-disk.md).

| File | Change |
|---|---|
| `storage/query/local.go` (new), `chains.go`, `storage/chain/rule.go` | A transaction is local if the range has all its writes. Report only the crossing ones, and which holds which, also through local ones. |
| `kv/replica/exceptions.go` (new) | Given the crossing exceptions and a timestamp, the leader works out its local ones and logs them as ordinary pieces. So a marker needs no new rule. After a split the halves are planned again. |
| `cluster/repair/graph.go`, `solve.go`, `memory.go` | The graph has only crossing transactions. Add up the ranges' accounts. |
| `cluster/repair/listing.go`, `describe.go` | Ask the ranges for their local transactions. |

This does not bound the memory if most transactions cross ranges, as those of two scattered keys do. Their graph must then be divided by transaction among the nodes, which pass on the newly kept ones until none is left.
That is the same fixed point as the model's, but its messages and their loss are not modelled.

**5. Fixes.**

| File | Change |
|---|---|
| `storage/query/fix_revert.go`, `fix_set.go` | Go on from a key's result as of the last round, through the new versions only. Read it whole only if a rewind has switched it. |
| `cluster/fix/work.go`, `stager.go` | Keep that result and the key's share of the counts with its staged version, so that no second reading corrects them. |
| `cluster/fix/staging.go`, `ledger_follow.go` | Follow changes page by page, on the node that leads them. An erasure withdraws the components that it meets, and plans only those again. |

Parts 1, 2 and 5 should end the first two cases, parts 3 and 5 the third, and part 4 the last. The first thing to measure is the share. A half is the model's choice, and it assumes that slowing the writers does not change the reading's speed.
