# A node added to a large cluster never filled

**Found by** an independent model, which ran the planner with ranges of real size.

**How it showed.** Among 300 nodes with ranges of 500 MB, a new node stuck at about 35 replicas while copies went on without pause. With the tests' ranges of 1 MiB it filled in two minutes.

**Cause.** Balancing gives a node one large range at a time. Once the new node had over 16 neighbours, that one turn always went to parting from one of them, which undid the move before.

**Fix.** Nobody parts from a neighbour while some node is over a tenth short of its share. Balancing still opens no link beyond 20 neighbours, and parting resumes afterwards.

**Result**, in the planner's model, with 800 replicas a node and 3.9 s to copy a range:

| Nodes added | 85% full after | Copies by then | At rest after | Most neighbours at rest |
|---|---|---|---|---|
| 1 | 52 minutes, or 4.6 s a replica | 1,163 | 73 minutes | 16 |
| 3 | 52 minutes | 2,606 | 73 minutes | 16 |

One new node needed only 680 of those copies. The rest are moves among the other nodes, whose cause was not traced.

**Tests.** `TestAddedNodesFillAtTheirPace`, and `TestAddedNodesFillAmongFullDisks` with `-tags long`.
