# Replacing a meta leader whose duties stall

**Problem.** The meta range's lease shows only that its leader's store runs. When [a blocked log](bugs/blocked-log-stops-upkeep.md) stopped the leader's own tasks, it stayed leader, and nothing was repaired, joined or collected.
That cause is gone, but a deadlock or a hung call would do the same. Since the same node chooses the timekeepers, it could now stop writes too.

Only the last option was built.

| Option | Verdict |
|---|---|
| The other voters depose a leader whose reports fail | Reports also fail under overload and on one cut link, and a planner that hangs still lets reports through. It would also have to break a lease. |
| Each loop proves its progress at a fixed pace | This was the first draft. The loops rest for different times, one never starts if an earlier line hangs, and the steward of the timekeepers is not among them. |
| Exit the process | It loses every other range's leader, and beside a dead node it can need an operator. |
| **Each step is registered while it runs, and one that overstays has the range handed over** | Chosen. A handover is what a clean stop does, so no answer depends on it. |

The watchdog belongs to the node and not to one term. So a node whose old task still hangs gives the range away again within half a second of winning it.
It counts its own looks, and not time, so that a paused process does not take the pause for a stall. It has its own lock, because a duty may hang while it holds the leader's.

A step has a timeout of 2 s, and counts as stalled after 8. So does a leader that has not managed to read its records for that long. Choosing timekeepers has 15 s, and two rare duties that take many steps have two minutes.

**Result.** In `TestMetaLeaderWhoseDutiesHangIsReplaced` the leader hangs at its first line, and a node then joins through its successor. No test makes a real process hang, since the one known way is fixed.

**Left open.** A cluster of one has nobody to hand over to. A new leader that fails every first read of its records, without hanging, is not replaced.

## What works while the meta range is down

Reads and writes carry on, even for new clients. The exception is the spans of a rewind that was about to commit.
With logins, a node serves users other than root only while it reaches enough other nodes.

`ebb status`, `ebb ranges` and `ebb nodes trust` still work. So does `ebb nodes lost`, if the meta range lacks only one node.

Rewinds, erasures and changes to pins, settings and users wait, and the audit log cannot be read. No node joins, no replica moves, no history is collected, and after 10 s no freeze expires. Pins keep their history too, but a read under one that is past its listed expiry must wait. Splits stop once a node has used its 16 spare range ids.
