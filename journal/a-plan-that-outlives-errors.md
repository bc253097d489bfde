# A plan that outlives errors, and staging by node

This is part 3 of [rounds that converge](rounds-that-converge.md), built more simply than that design has it.

## The problem

Any error in a reading or a solving [cost the whole plan](bugs/a-failed-reading-costs-the-plan.md). And staging sent one request to each range, which was a third of a repair's requests on 300 nodes.

## Keeping the plan

| Option | Verdict |
|---|---|
| Hold a stretch's pages until all have come, keep a round open for its failed stretches, and give each range its own time in the fence | The design's. The waiting pages need memory, and seven places need a state for "partly done": the census, the slices, the look-ups, the folded adds, the span deletes, the left keys and the growing outward. Not built. |
| Wait longer for each request | Tried before. It moved the limit, and the job could not say what it waited for. |
| **Never stop a step, and let only its caller stop waiting** | Chosen. The step's own stack is the record of what remains. |

Every request of a plan is as of a fixed timestamp, so a repeated one has the same answer. A step repeats a request until it is answered. Its caller gets an error when its own time is up or a range has been silent for 20 s. It then lifts its fences, records the setback and arms again, and waits for the step before it uses the plan.

**The protocol is unchanged, and so is the model.** To the model a failed reading is now only a late one, which it already has as a reading that outlives its fence. Its first two rules hold without more. Nothing counts as read until the step has ended, and a fence follows only a round that has ended whole, so one `Since` is still right for every range.

Two kinds of work do not repeat their requests: reading the other jobs' records, and asking what they have switched. Both can be done again from the start, and the next time may need other ranges, as when a rival has been cancelled. Their errors leave the plan whole.

A plan is still dropped if it is stale, if its history has gone, if it must give way for memory, or after ten minutes of one range's silence.

## Staging by node

The router could already ask each node once, but only the same thing of all its ranges. A `Stage` may now carry one piece for each range, and the node hands each its own. What a range logs is unchanged. A range with several pieces, or with one of over 8 KiB, is still told by itself, and so are the shares of a list of transactions.

These are from `BenchmarkFleetRepair` with 300 nodes on sound hosts, and one build with and without the change. Each is one trial.

| | By range | By node |
|---|---|---|
| The job's node works in no time: its requests | 9,459 | 6,341 |
| The rewind; the stall, in simulated ms | 342; 176 | 322; 156 |
| It is charged its CPU time: its requests | 9,809 | 5,394 |
| Its CPU, ms | 1,353 | 1,015 |
| The rewind; the stall | 1,205; 302 | 774; 372 |

The requests are counts. The charged times were taken on a very crowded machine, and trials vary by a fifth anyway, so they show only that the gain lies in the job's node's work and not in round trips.

## Staging again after a failed attempt: not built

The design has pieces belong to the plan, so that a new attempt need not send them again. That changes what a fence and a marker store, when pieces expire, and how a reverted coordinator is noticed.

In `BenchmarkUndoReading`, staging every exception of the first round takes the planner 60 to 95 ms, against 1,400 to 1,550 ms for reading and solving: about a twentieth. That leaves out the ranges' logging.
On three real nodes, the undo of 3 million rows beside 30,000 puts a second staged beside its reading, and waited for that for 7 ms of its 3.4 s, inside the fence. So it was left.

The case against is [the third run of the hard case](the-hard-case.md#the-third-run), where staging took ten seconds of 150. The reading is now several times quicker, so that share will have grown. If a run of that size fails an attempt and then spends long staging, build it.
