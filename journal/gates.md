# Arming in the log, and fencing in memory (designed and modelled, not built)

## The problem

A rewind stops its spans while every range that it changes logs two entries, a fence and then the outcome. For a repair of a few hundred ranges
that is two writes among six serial steps ([serial rounds](serial-rounds.md)). For a plain rewind of 80,000 written ranges it is 480,000 entries to apply, and the stall is seconds.
On nodes that are short of CPU no deadline is long enough for that, and [the rewind never commits](bugs/wide-rewind-overwhelms-the-nodes.md).
The work cannot go away, since each range must one day log its marker. It can only leave the stall.

## Options

| Option | Why not |
|---|---|
| Longer deadlines | Tried. They move the edge from 14,000 ranges on one core to about 30,000, and the stall grows with them. |
| One entry in place of fence and outcome, with readers asking for the outcome | It halves the entries, and leaves the stall linear in the ranges. |
| One fence logged for each node | A new leader, a snapshot and a recall would each have to carry it outside Raft. |
| **Log first, blocking nobody, and stop traffic in memory** | The design below. |

## The design

1. **Arm.** Each concerned range logs that it is armed, at any pace. That blocks nobody, so it needs no deadline. When all have, the job's record moves to *gating*.
2. **Gate.** Each node closes one gate, which requests to armed ranges check. Once every loop and reader has seen it, the node drains the ranges that have writes in flight, confirms its
   leaderships by an echo, and answers with its clock. An idle range is not looked at. The coordinator needs an answer for every key.
3. **Decide.** After a round with the timekeepers, the coordinator commits the record at a timestamp above all the answers. That write is conditional, as it is today.
4. **Open.** Each node is told the outcome. A range logs it ahead of its next request, or else in the background.

The stall is then one request to each node, the commit, and one more request, however many ranges there are.

What must hold, and what goes wrong otherwise:

| Rule | Without it |
|---|---|
| A new leader of an armed range reads the record before it serves. If that is arming, it may serve. If it is gating, it waits for the outcome or aborts the attempt. | The old leader's node has answered for the range, the new one's gate is still open, and a write lands between the plan and the marker. |
| That reading belongs to one leadership. A node must not remember it for its other ranges, tempting as that is after a failover of thousands. | The same. Only a reading *after* the election shows that no earlier leader can have answered. One reading may serve all the ranges that were elected before it was sent. |
| Both halves of a split are armed, and the new half is a new leadership. | The half serves throughout. |
| A node answers only after an echo, only for a range with nothing in flight, and only once all its loops have seen the gate. | A write is stamped after the answer. |
| An armed range's closed timestamp stands still from the gate until its outcome is logged. It must therefore leave its node's set of idle ranges, or the set must wait. | A follower serves a read above the rewind without it. |
| No gate opens by a timer. An overdue one aborts the record, and opens on what that says. | The coordinator commits after the node has let writes in. |
| Any node can abort. | A dead coordinator, or one that has lost the timekeepers, stops the spans for ever. |
| The outcome is logged before any other request. | A read above the rewind misses it. |

## The model

The model was removed, since the design is not built. Commit `8a50ef5f` has it in `test/models/gates`. It has two nodes, two ranges, a split, failovers with a deposed leader, restarts, a coordinator that may die and timekeepers that may be lost. It checks in every state
that no range has the wrong outcome, that none was read at or above the rewind without it, that no write came between the plan and the marker, that the rewind is above an earlier acknowledged write,
and that the ranges could all serve again with no coordinator and no timekeepers. The design holds in all 578,730 states of one call and one fault. Each of twelve mistakes, which are the rules above, breaks it.

It leaves out Raft, second attempts, ranges that become concerned after arming, prepared transactions, and machines that are reverted. The last two need thought. A drain must wait for locks, and the
transaction that holds one may need a range that is already gated, so transactions that hold locks must pass the gate until their range has answered, as they pass a fence today. A machine that is reverted
to before its gate is caught by its neighbours when it next needs an echo or a quorum, which is before any answer, but that has been argued and not checked.

## What it would cost

- A failover of an armed range waits for the meta range. Today only a fenced one does, and for a shorter time. Arming 80,000 ranges may take a minute, so that window is no longer small.
- The closed timestamp of idle ranges is one number for each neighbour. Armed ranges need a second set, or every follower read on the node waits until the last marker is logged.
- A range that is not armed, because the plan did not concern it, must still hold its writers for one round. The gate can do that too, which would end the two visits to each spared range.

## Why it is not built

It changes the read path, the closed timestamps and elections, all of which were being rebuilt for several loops at the same time, and a mistake in it half-applies a rewind.
The main job, a repair by tag, fences only its damaged ranges, and its stall was cut in other ways. So the plain rewind of 60,000 ranges on little CPU stays a known issue.

[Later measurements](repair-results.md) gave two more reasons. A repair's stall on twelve nodes is 16 to 39 ms, so the target is met without gates, though not under heavy load or on a slow network.
And 60,000 ranges on one core fail because the nodes lose their leases while they log, or after a kill even before any fence. Arming would log as many entries as fencing does. It could go more slowly, which might be enough, but that was not tried.
