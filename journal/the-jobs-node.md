# Which node plans a repair

**Problem.** [On 300 nodes](where-the-time-goes.md) the job's node had 14% and 2% of its cores idle, while the median one had a quarter or more. The job went to whichever node the client favoured, and after a takeover to the meta leader, for which every node waits.
In [the simulator](simulated-repair.md) a third of a core in place of a whole one makes the repair take 6.4 s against 4.0. Only the node that made a preview has its plan, so a rewind from another process usually made it again.

## Who chooses

| Option | Why not, or why |
|---|---|
| The operator drains a node and names it | Not built. A default must be right, and the client leaves its endpoint for other nodes anyway. |
| The client reads the status and picks | Not built. That needs the right to see the status, and two processes would pick differently. |
| Reports spread one choice for the whole cluster | Not built. It costs no round trip. But a long preview makes its own node busy, so the choice would move before the rewind came. |
| A node that lacks the plan passes the request on | Not built. Every node would report its plans, and rights would be checked in two places. |
| **The meta leader chooses for each repair, and remembers it for as long as a plan is kept** | Chosen. It already has every node's report. |

A repair is known by its time to go back to, its fix's snapshot, or the job that it undoes. Two that agree in that by chance only share a node. All of it is a hint: without an answer in 250 ms the client goes to any node, as before.
The HTTP API, the console and gateways use the Go client, so they choose alike. A Go client of 0.6.0 does not ask.

A node reports the idle time of the cores on which it may run, up to what `GOMAXPROCS` leaves it, over about three seconds. The idlest node is often the wrong one, so these are passed over:

- A slow node, which leads nothing.
- A node in a distant zone, since every round would cross the distance.
- A node with less than three quarters of the most memory, in which a plan might not fit.
- The meta leader, unless no other will do.

The last choice is kept while it has half as much to offer as the best. So a freeze warms the connections and routes that the preview then uses. Each repair that a node has been given counts against it, or a burst of them would all follow one report.

## When the work moves

| Option | Why not, or why |
|---|---|
| When the node has no idle core | Not built. The job does that to any node, so it would go round in circles. |
| When the node steps back as slow | Not built. That takes 20 s, is blind to other programs on the machine, and would throw an hour's plan away as readily as a second's. |
| **When others have had over half of its cores for half of the repair's time, and at least 3 s** | Chosen. |

What the node uses itself counts as its own, so a job cannot starve it. A move loses no more than twice the spell that caused it, and the repair's time goes on counting. If each node starves as soon as it has the job, there are 11 moves in an hour.
The new node must have more idle than the old one has in all, which keeps a job from moving among nodes that share a machine. A job that has begun to fence stays.

A takeover goes to a node that has reported in the last 1.3 s, so not to one that failed together with the coordinator. If that does not take it within a second, the meta leader does.

## Gain and cost

With one node in ten having a whole core and the rest a third, the simulated repair took **4.2 s (3.1–4.9) against 6.0 (4.5–8.3)**, in six and seven trials. That shows that the idle node is found. How much idler it is on real machines remains to be measured.

A freeze, a preview and a start each cost two more round trips, unless the same client has asked within 3 s.

It does not see a container that is throttled below its `GOMAXPROCS`. A backup's takeover still goes to the meta leader, since the nodes do a backup's work.
