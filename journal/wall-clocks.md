# Cluster time that a few wall clocks cannot move

This replaces the steering in [cluster time](cluster-time.md).

**Problem.** Each node stepped forward to what most of its neighbours' wall clocks said, and every node rises to its fastest neighbour. So one
neighbourhood decided for all. The simulator now checks each write's timestamp against the true time of its call. On the old rules it gave:

| Event | Error |
|---|---|
| Three clocks of twelve, or three of five, a day ahead for some seconds | A day, for 20 days |
| Seven nodes stop for 40 s, and the three of one range return | 37 s early, since none heard most of its neighbours |
| One node with a fast wall clock restarts, and thinks that its ceiling has passed | 2.1 s late |
| A read 200 ms in the future | 200 ms late on that node, which put two clients' writes in reverse |

**Options.**

| Option | Verdict |
|---|---|
| Keep the neighbourhoods, and slew instead of stepping | A wrong one drags everyone at 5% for as long as it is wrong. |
| Each node samples others at random | Some sample is always unlucky, and the fastest wins. |
| The meta leader reads every wall clock every 3 s, and all slew | Built. While it is down, time runs on the monotonic clocks. |

A majority that is over 5 s away is not followed while any clock still agrees with cluster time. Following three wrong clocks of five for ten minutes would
mislabel history by 30 s, with nothing to show for it afterwards. If none agrees, as after a pause of every machine, time slews, and an operator may step it.

**Starting.** A node holds no lease until it knows the time. It takes it from any node that does. Otherwise it needs a majority of the clocks to within 100 ms.
Once a range has elected it and no further clock has answered for 3 s, it makes do with the earliest of two or more [that agree](bugs/one-slow-clock-sets-the-time.md), because time that is behind can be stepped and time
that is ahead cannot. Waiting for ever would assume nothing, but three nodes of seven could then not serve the range that they hold. Its ceiling is passed by cluster time, or by waiting 2.3 s.

A review broke the first form of this in four ways, each now a scenario.

| First form | What happened | Now |
|---|---|---|
| Any two nodes made do after 3 s | Machines boot further apart than that. Two wrong clocks of five came up first, and put time a day ahead. | Only a node that has been elected makes do. After a full stop that takes every replica of a range, or an operator's trust. |
| A sample of 31 stood for a large cluster | With 22 wrong clocks of 45, some node's sample was mostly wrong, and the fastest wins. | A sample only finds a node that knows. The meta range's members, and nodes that make do, ask all. |
| One clock was never enough | A cluster of one took in a node that died before it had a vote. After a restart it never served again. | One is enough for the meta range's only voter. |
| A reading's age was the difference between the two nodes' times | Two operators stepped a day at once. One node was stepped while its readings were on their way, and stepped a second day. | The age is at most the time that the answer took. |

A step also counts from the time with which the clocks were compared. Adding it to a fresh reading would have doubled it if the clock was lifted in between, which only real threads can do.

**Two things that the check found,** neither of which I had foreseen.

- On meeting a neighbour's new life, a node moved its clock to the bound that it had promised the old one, up to 600 ms ahead. That failed one seed in ten.
  It now lets the promise run out. So does a node that begins a new life itself.
- I first let any heartbeat set a starting clock. One that was late across a full stop set the whole cluster 1.2 s back. Only an answer to the node's own question counts now.

**The window's edge** allowed for the age of a policy with 2 s of slack, at double speed. After a step it therefore jumped 4 s at once, and refused a time 1.9 s old
with 6 s of retention. A node now remembers where its edge was. Pins and rewinds are admitted by the horizon, which never jumps.

**Dates.** A date means cluster time only while the two agree. The command asks every node each time, which works without the meta range, and
refuses while most clocks disagree. It cannot know of a disagreement that has since ended: what was written before a step keeps its early timestamps. [Doubts](bugs/cluster-time-stays-wrong.md) have since closed that.

## What 85,000 more seeds found

**A step that a crash forgot.** An operator stepped time by a day, every node lost power 40 ms later, and the wall clocks went back. The cluster restarted at
the old time, and a client that had seen the new one could not write again: its requests were dated a day ahead. Letting a client lower its clock would have broken the order of its
own writes beside a node that had merely missed the step. Instead the stepping node syncs a ceiling above the new time before anyone can see it.

**Starts over a slow network.** A starting node took an answer's time as it was, so it began behind by the answer's delay, and two nodes that restarted from each
other added their delays: writes were stamped 112 and 319 ms before they were sent. Adding half the round trip would guess, and a guess that is ahead drags the whole cluster with it. The
node now reads its own wall clock if that falls between the answer's time and the round trip after it, which is where the truth must lie.
That rule had a cliff, which one seed in 70,000 found: a clock only 25 ms ahead fell outside, none of a 200 ms delay was counted, and the only node that knew better then died. Up to 250 ms ahead, the whole wait now counts.
