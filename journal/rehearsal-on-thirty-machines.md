# Rehearsing the large run on thirty machines

## The questions

One machine cannot answer these, since its packets are nearly free, all its processes share one disk, and it has too few cores to offer the load.

1. With TLS, 1,000 clients and the goal's load and ranges for each node, what fails first where a packet is dear? How far is Ebb from a bare replicated server on the same machines?
2. Can several load machines stage the ledger's incident under that load, and where does the repair's time go when a round trip takes milliseconds?
3. How long do the loss of a machine, the loss of a zone and a restart of every client disturb the others?

Twenty-one servers are the fewest with which a node has as many neighbours as in a large cluster, and two nodes share each machine as they will there. Nine load machines keep the generator from being the limit.
