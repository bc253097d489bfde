# Placement: one cost, and a soft limit on neighbours

**Problem.** Replicas and leaders should be within 15% of even by count, bytes and load, in distinct zones, with about 16
neighbours a node, for up to 1,000 nodes and 80,000 ranges. Separate rules for each would undo one another's moves.

**Decision.** Each node has a convex cost of its distance from its fair share, which is zero within a few percent.
Balancing makes only moves that lower the sum, so with steady inputs it ends. Past 10% a count outweighs everything else.
Load is averaged over 30 s, and a gain in bytes or load is discounted by a fifth as noise.

Fixed cells of about 17 nodes would bound neighbours by construction. They were considered and not built: the cells would
have to be stored, and dividing one moves much of its data. Instead a move prefers nodes that are neighbours already, may
stretch a node to 20 for a large imbalance, and a node above 16 then empties its thinnest link.

## What the model cluster showed

| First version | Symptom | Change |
|---|---|---|
| Tally every range in each plan | 63 ms a plan when calm and 118 ms with a zone lost, mostly in following pointers and in map lookups | Keep the tallies, and redo only ranges whose state is a new object: 10-12 ms and 27-39 ms |
| Single handovers | Leaders stuck 19% from even at ten a node: each neighbour differed by only one | Search for a chain of handovers: 9% |
| Single moves | A hot node shed down to its lowest count and stuck there, with 186% more than its share of load | Exchange a heavy range for a light one: 33% |
| Exchange with the best partner | That partner had nothing to give back | Let chance weigh in, along with the next row's cap: 8% |
| A range counts for its full load | With one range at about a third of all load and noisy reports, 5 to 56 moves a minute went on | Cap it. A whole node's share left a long tail (22 moves in the seventh minute); half a share gives 0 to 6 after five minutes |
| Add and remove in one order | A voter that fell silent during the copy left two live ones | Order the removal only after the copy. That has since given way to a [swap](moving-a-voter.md), which can again leave two, as many as there were without the move |

**The last few neighbours took five tries**, at full size. Sampling a node's ranges seldom hit a link of one range (most
neighbours: 18). Looking at those ranges on purpose made it worse (20): the link could not be closed, as every other node
involved was at the limit. Letting a crowded node pass a link to a less crowded one fixed 300 nodes but not 1,000 (19).
Visiting crowded nodes in every plan gave 18, and so did moving on to the next link after failures. Only then were the
stuck nodes printed. They had failed on their easy links early on and never went back. Going round the links for a few
laps gave 16. Printing them first would have been quicker.

## Results

80,000 ranges of 1 MiB in three zones, two plans a second, model time:
`go test ./internal/cluster/placement -run - -bench Upheaval -benchtime 1x -v`.

| Nodes | Change | Time | Copies (the least possible) | Worst replicas, leaders | Most neighbours |
|---|---|---|---|---|---|
| 300 | none | 0 | 0 | 0%, 0% | 10 |
| 300 | 3 die | 60 s | 4,182 (2,400 lost) | 4%, 4% | 16 |
| 300 | 60 join | 167 s | 51,705 (40,300) | 4%, 4% | 16 |
| 1,000 | 10 die | 90 s | 3,830 (2,400 lost) | 4%, 5% | 16 |
| 1,000 | 200 join | 365 s | 52,027 (40,300) | 4%, 3% | 16 |

So the limit on neighbours, with repair putting speed before evenness, costs 30% to 75% more copies than the least possible.

On real processes, once, with 130 ranges and the billing mix at 500 operations a second: going from 3 nodes to 12 was
within 10% of even after 8 s (32-36 replicas, 10-11 leaders). Decommissioning to 5 had finished 8 s later, with 79 replicas
and 26-27 leaders each. None of 20,090 requests failed, and no answer was wrong.

## Known limits

- Zones come before evenness. With five nodes in three zones, the one that is alone holds every range.
- Nodes are taken to be alike. A full node gets nothing new, but is not emptied for being full.
- Load is one figure for a range, so a follower is charged for its leader's reads.
