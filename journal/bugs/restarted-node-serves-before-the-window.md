# A restarted node serves times from before the window (open)

**Found by** an independent check of clients' records against the promises.

**How it shows.** With a retention of 5 s, two nodes of three are killed, and started after 30 s. Reads as of 4 s before the earliest time that `ebb status` gives are then answered, nine of nine. After a prompt restart they are refused. No value was wrong.
It needs no outage. Five nodes were starved of CPU for a minute, and one restarted: 1,798 reads were served up to 17 s outside a window of 8 s. That is very likely why earlier runs on starved nodes read past the window.

**Cause.** The window has two edges. The cluster's horizon loses the time of every tick that fails, and of every change of the meta range's leader, and regains only a second each second.
A running node keeps its own edge on time, but does not save it. After a restart it begins at the lagging horizon, while status shows the highest edge of any node.
A node that stayed up may not refuse above the horizon. It waits, so the client moves on to the restarted one.

**What was tried.** Nothing yet.

**Test.** `TestNodeServesTimesBeforeTheWindowAfterAnOutage` is expected to fail.
