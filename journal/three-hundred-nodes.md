# The run on 300 nodes

## The questions

[Forty-two nodes](rehearsal-on-thirty-machines.md) carried their share of the goal's load. What grows with the cluster did not show there, and one machine cannot offer this load.

1. Do 300 nodes carry 1.25 million operations a second from 1,000 clients, at the cost an operation that 42 had? Six timekeepers and one meta leader now serve seven times as many, and each client has 300 nodes to dial.
2. Does the repair of three million transactions get quicker with seven times the nodes, or does the slowest of 300 set the time of every round?
3. How long do a dead machine, two dead timekeepers, a zone cut off and a restart of every client disturb the rest, and do the promises hold meanwhile?
4. Do 1,000 nodes form a cluster and pass the drill?

A node needs four of these machines' cores, so there are 150 servers of eight. The rehearsal needed a load machine for every 20,000 operations a second, which makes 64.
