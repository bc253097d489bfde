# A restarted node served times from before the window

**Found by** an independent check of clients' records against the promises.

**How it showed.** With a retention of 5 s, two nodes of three were killed, and started after 30 s. Reads as of 4 s before the earliest time that `ebb status` gave were then answered, nine of nine. No value was wrong.
It needed no outage. Five nodes were starved of CPU for a minute, and one restarted: 1,798 reads were served up to 17 s outside a window of 8 s.

**Cause.** The window had two edges. The cluster's horizon loses the time of every tick that fails, and regains only a second each second.
A running node kept its own edge on time, but did not save it. After a restart it began at the lagging horizon, while status showed the highest edge of any node.

**Fix.** A node no longer keeps an edge. Its window begins a retention ago, or 4 s above the horizon of its last policy if that is earlier, which is the rule that status and pins already had. While a policy is overdue, that limit moves on at the horizon's top speed.
So after an outage every node serves the longer window that the manual describes, and status says so. Reads in that extra time used to wait at the nodes that had stayed up.

| Option | Verdict |
|---|---|
| Save the edge, or start it a retention ago | A restart beside a step of the clocks would make all history unreadable, and so would a weekend's stop. |
| Have status show the lowest edge | It would name times that most nodes do not serve. |

**Cost.** When the clocks step forward, the window's edge moves by up to 4 s at once, and no further.

**Test.** `TestNodesServeTheWindowThatStatusGivesAfterAnOutage`.
