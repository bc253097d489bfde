# Leaders that start even, and then stay

**Problem.** On 312 nodes with no fault there were 50 to 110 elections a second, and each node led 21 to 550 ranges after `ebb init`. Every move of a leader costs each client that knew it a redirect.
The two turned out to have different causes.

## The start

`Initial` lays leaders out evenly, and each range's first member stood first, by 50 ms. But a node may not stand until 0.88 s after its own start, and nodes start seconds apart. So the first of a range's nodes to start won it.
With starts spread over 1.5 to 2 s, 30 simulated nodes of 100 ranges each led 0 to 161. The planner then made 1,200 to 1,400 handovers for 3,000 ranges.

| Option | Verdict |
|---|---|
| Leave it to the planner | It took only 3 s in the simulator. But it moves two fifths of the leaders just as the clients learn their routes. |
| The last leader stands first, by its vote on disk | Not built. It would keep the clients' routes and the balance of load. But nodes that stop one after another hand everything to the last, and that is how an upgrade stops them. |
| Record a preferred leader in the descriptor | Not built. Every handover would be a change of members. |
| **A favourite that follows from the descriptor** | Built. On 60 simulated nodes each leads 50 or 51 after `init`, a power cut, a kill of every process or a clean stop, with no handover. |

The price is up to 1.6 s more for a range whose favourite stays down after a full restart. The meta range never waits then. A range that has split or moved takes its favourite by its id, which is even only to about 15%, and the planner does the rest.

Two mistakes showed at once. At `init`, a favourite that was elected before the nodes knew the time could hold no lease and stood down, and its followers took that as their turn: 84 to 116 leaders a node.
And the meta range had no favourite, so a small cluster had a node with one leader too many, and a handover three seconds later.

`ebb split` of one range into 3,000 still leaves the planner to move nearly all of them. That took 36 s and 11,000 handovers on 30 simulated nodes before this work, and was not taken up: `init --splits-from` needs no move.

## The moves that never ended

We first suspected slow nodes that give up their leaders. But the planner's model alone showed it, once it was given 267 ranges a node, Zipfian keys and Poisson noise in the reports. Its old test had 50 ranges a node, and allowed six moves a minute.
A node with a hot range is over its share for good. Any move that lowered its cost was made, however little, so it traded its idlest ranges for still idler ones as their figures wavered.

`go test ./internal/cluster/placement -run - -bench Rest -benchtime 1x -v` has 300 nodes and 1.25 million requests a second. Each row adds to the one before, except where it says otherwise.

| Rule | Moves in minutes 1, 2, 3, 4 | In minutes 5 to 8 | The busiest node over the mean | Mean neighbours |
|---|---|---|---|---|
| As it was | 21,667, 4,993, 2,692, 1,251 | 2,014 | 1.46 | 15.3 |
| Episodes that begin at 15%, and no move for less than half an average range's load | 11,832, 1,455, 780, 386 | 667 | 1.14 | 14.1 |
| Only too much load begins one, at 20% for leaders and 30% for replicas, and it is given up after 10 s without a move | 3,456, 517, 239, 34 | 58 | 1.24 | 10.0 |
| Back to 15% either way; load that has stayed for two minutes is accepted; a copy must shift three ranges' load | 9,012, 1,272, 529, 95 | 5 | 1.52 | 14.8 |
| **Only too much, at 15%, and the heaviest ranges are looked at first** | 3,292, 493, 374, 12 | 1 | 1.16 | 10.0 |

At the 160 requests a second a node of the run on 312, minutes 5 to 8 had 2,322 moves, and now have 0 to 2. So a settled cluster of 300 moves about one leader in several minutes, and not strictly none. With 30 nodes there are none.

- **One threshold is not enough, and nor are two.** Among 300 nodes some are always within the noise of any trigger. That is why load which has stayed is accepted, and must then grow by a tenth.
- **Too little load is no longer mended.** It harms nobody, and filling such nodes made most of the moves and nearly all the new neighbours. The tests now hold load to 15% over the mean, where they held it to 15% either way.
- **A node with two hot ranges was left at 1.5.** We took that for a local optimum. In fact a visit sampled 48 of 800 replicas and seldom saw either, so the node shed light ranges until its count stopped it.
- **Replicas' counts have no second threshold.** With one, parting from a neighbour pushed a node to its limit, filling it opened the link again, and that went on for ever.

The planner also used to hand leaders to nodes that had just died, since those pass for live ones with too few for three seconds. It now leaves the nodes of a range alone for that long after an election that it did not order.
