# A repair's round trips in series

## The problem

On [42 real nodes](rehearsal-on-thirty-machines.md) a preview of 3 million bad transactions took 3.5 s while cores were idle. A round trip there took 12 ms, and 70 at p99.
On one machine it takes 0.1 ms, so nothing that we had measured could show steps that wait for each other.

## How it was reproduced

The kernel here cannot delay its loopback, and the simulator has tiny limits, so it would have counted the wrong rounds. `test/wide` therefore puts a proxy before each node:

    go test ./test/wide -run - -bench Ledger -benchtime 1x -nodes 72 -zones 3 -memory 1GiB -damaged 720000 -ledger-splits 5 -rate 2000 -staged DIR -round-trip 20ms

That has the goal's damage and damaged ranges for each node. A temporary line in the router listed every request with its times. The coordinator now logs its steps for good, as `steps_ms`.

## What was in series

There were two kinds. Some waits grew with the cluster, since each fan-out had a fixed width that had been chosen on five nodes. The last column is computed, not measured.

| Wait | Change | Measured on 72 nodes | On 300 nodes and 4,000 ranges |
|---|---|---|---|
| The summary's correction asked 48 ranges at once | 16 for each node, within the memory for plans | 408 to 419 ms; then 80 to 103 | 48 waves; then 2 |
| A pass asked 64 nodes at once | Likewise | Too few nodes to show | 5 waves in each of five passes; then 1 |
| A node made 24 connections at once, each for three round trips | A place is kept for 10 to 40 ms | Not measured alone | 13 waves, for the coordinator and again for each helper |
| Slices were sized to save processor time | They are sized to [end soonest](slices-of-time.md) | About 6 slices; then 20 | 6; then 42 |
| A helper looked up every route by itself, and its old ones were refused | The routes come with the slice | One request in twelve had met a moved range | 4 or 5 lookups |

The others were a constant of about 85 round trips, from the activity to the end of the rewind.

| Wait | Change | Alone, at 20 ms |
|---|---|---|
| Recording a job read four records one by one. So did a pin. | One read | 191 to 198 ms; then 111 to 157 |
| A round of reading counted as quick only under 150 ms, which an empty one exceeded | It is compared with arming | One round of about 170 ms less, in two runs of three |
| The round with the timekeepers followed the check of priorities | They go together | 39 to 49 ms |
| An undo listed the jobs until a page was empty, and gave other ranges 50 ms | A short page ends it, and the patience follows its own ranges | 176 to 196 ms; then 123 to 155 |

## The first attempt made it worse

With wider passes and more slices, counting went from 0.6–1.0 s to 0.4–2.6, and in one repair 3.1. Two causes were read from the code and fixed together, so we do not know their shares:

- Twenty slices, with two sources of eight pages each, overfilled a node's queue of 256 pages. It now takes 1,024, and a request narrows to one page as it fills.
- Whatever a node had refused was asked range by range, **one at a time**, because the width had been divided among the nodes. It is now at least 16.

Counting then took 277, 381 and 408 ms, and the trace showed no refusal for overload.

## Result

Three runs each, on an idle machine of 32 cores. The second column was taken some minutes later, and before slices carried their routes.

| Seconds | Before | After |
|---|---|---|
| Activity, from a new client | 0.37, 0.50, 0.66 | 0.52, 0.52, 0.75 |
| Preview | 1.69, 1.93, 1.98 | 0.95, 0.99, 1.06 |
| Rewind | 1.53, 1.58, 1.62 | 1.31, 1.38, 1.44 |
| Undo | 2.00, 2.02, 3.19 | 1.70, 1.83, 2.02 |

## On 300 real nodes

[That run](three-hundred-nodes.md) had all of the above. The coordinator made the preview in 2.10 s, and the client returned after 4.89.

**The client had been chasing the window's edge.** To warn of chosen writes before the rewind's time, it searches from the earliest moment that can be read. That moment had left the window when the search arrived. A range then waits for word of new pins,
for up to a second, before it refuses. The client tried again with a margin that doubled from 1 ms. Every benchmark had missed it, since their clusters were younger than their retention. It may be most of the 3.5 s on 42 nodes too, for which we had blamed only the widths.

With `-older 35s -round-trip 40ms` on twelve nodes, a preview took 10.2 s, in eight tries. The search now has the ranges answer unless they have collected that history, and the preview took 1.3 s. Those are single runs.
A margin that follows the time of the last try would have shortened it too, but the same code finds where the damage began, and must not skip any.

Counting took 1,590 ms the first time and 570 later. The first had those searches beside it, and 42 helpers each made 300 TLS connections. We do not know their shares.
A round with exceptions took 4.8 sweeps of arming there, so the rewind made a second one, of 200 ms. The limit is now six. None of this has been run on 300 nodes again.

## What is left

A rewind is still about fifteen steps, and one that asks every node waits for the slowest of them, which is four or five mean round trips. Six of the steps are writes to the meta range: the ticket, the record, the count of a round, the
attempt, the commit and the end. Each guards against a fault, and none could simply go. Arming could overlap the first reading, and the caller could be answered at the commit. Together they would save about 0.25 s here. Neither was tried.

## Overlapping the sweeps

The log of the 300 nodes showed that the list above aimed at the wrong steps. A write to the meta range took 7 ms there, and a sweep of all nodes 50 to 220. So three sweeps now run beside others.
The middle column is the benchmark above with 24 nodes, 240,000 transactions and `-round-trip 80ms`, three runs of each build in turn. The last is one run on 300 real nodes, with all the changes, on hosts that withheld more CPU than before.

| Change | Alone, ms | On 300 nodes, ms |
|---|---|---|
| The plan catches up while the ranges are armed. It waits only for one read of the meta range. | 374, 313, 372; then 144, 153, 235 | 101; then 20 |
| The preview's exceptions are staged meanwhile. Those found since go with the commit if they are few. | 563, 519, 535; then 52, 0, 0 | 217; then 2 |
| A few exceptions' adds are asked of every range with balances, beside their look-up | That benchmark fetches none | Before the fence 138, then 92. Inside it 76, then 80. |

With the [checksum](counting-by-checksum.md), freezing, finding, previewing and rewinding took 0.47, 0.16, 0.83 and 0.83 s on the 300 nodes. That is 2.3 s, from 7.0, and the target is 2.
The fence did not gain: it lasted 420 ms, against 370. In the same run a repair with no preview took 8.5 s. Its arming failed once, and then its reading and its look-up each waited over 2 s, apparently for one slow node. No request of a plan is hedged.

**What it costs.** Where the network is quick, the overlap gains nothing, since the steps share the cores. On twelve local nodes the rewind went from 111–133 ms to 155–168, its stall from 20–23 ms to 31–46, and the longest request elsewhere from 6–10 ms to 8–20.
The fence's own steps are no longer, so we put that down to staging beside reading, but did not measure it alone. A range that is down for over a second as a rewind starts now costs it the preview's plan.

**Not built.** Answering the caller at the commit would take 90 ms off the figure, but the keys serve no sooner. The fence's second sweep could run beside the last reading, for about 50 ms.

**A rewind did not always get its preview's plan.** In three of the twelve runs above, another node coordinated it and made the plan again. A new client leaves its seed at its first lookups, and a preview makes those as it runs.
The client now keeps to the node that answered its preview. Eight runs of eight on nine nodes then reused the plan. Of four on 24 nodes, one had the steps of a new plan, and we did not keep which node made it.

At 80 ms a round trip, four of the twelve runs also lost an attempt because fencing took over its second. None of those four was of the oldest build, though one had only the checksum. We did not find the cause.
