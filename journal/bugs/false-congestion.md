# A client took other delays for congestion

[The window](../congestion.md) is imposed when more nodes say late that they do not lead than answer promptly, and it shrinks while answers stay late.
"Late" was measured against one bound for all nodes, of at most 200 ms, and from before the client's own queues. So any lasting delay, and three leaders that moved, could hold a client to four calls at a time for a minute.

Each case was found by reading, and then shown in virtual time on six nodes. In the first four, 600 callers run for 6 s and every leader moves halfway through.

| Case | Before | Fix |
|---|---|---|
| A client 300 ms away | 4,253 gets, where the distance allows 12,000 | An answer within 100 ms of its own node's quickest is prompt. |
| Two zones of three 120 ms away | 23,148, of 45,000 | The same. |
| Nodes that say that they are busy, and take 200 ms, as for a user at its rate | The window was imposed. | Such an answer is no evidence. |
| Calls that wait in the client's throttle for a node | The window was imposed. | The time runs from the end of that wait. |
| Writes that wait at a lock until they are cancelled | They counted as silence, and a get of a free key then failed. | A cancelled try is no evidence. |
| An update's commit, in a small window | It waited behind the claims that waited for it. | The first try of an update's later steps bypasses the window. |

A lost zone, a paused client, hot keys and ranges that stay down did no harm. A write that runs out of time in the window is refused as overloaded, and is never sent.

**The cost.** A client that first hears a node amid congestion takes up to 400 ms from it as prompt, until it has heard better. In the simulator the recovery takes 43 s, against 42. It has not been tried on real machines.

**What is left.** A client that is over 400 ms from its nodes finds every answer late until [5 s of steady answers](../quiet-clients-and-elections.md#a-long-path-is-not-a-queue) have shown the distance (`TestMovedLeadersImposeNoWindowOnAVeryDistantClient`). And while the window is in force, one node in nine that is always slow, and does not say that it is busy, keeps it small for up to a minute.
