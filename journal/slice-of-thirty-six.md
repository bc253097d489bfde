# A slice of 36 servers

## The questions

[The run on 300 nodes](three-hundred-nodes.md) jammed after faults, and the cause was found on one machine: a slow network was sent more packets.
Credits on each connection have since replaced the clients' limits, and a gateway shares a host's connections. On one machine those were tested against a cap on packets that we chose ourselves.
Real machines queue packets in their own way, and only they can say whether the cure holds there. A node's cost is flat from 36 nodes up, so 36 is the smallest cluster that stands for 300.

1. With the goal's load, data and ranges for each node, and 1,000 clients, does any call fail in the calm? How does the p99 compare with the bare server's, and with release 0.5.0's on the same machines?
2. When a zone is cut off, and when every client restarts, does any call fail, and is latency normal within 3 s?
3. How many packets do the median and the busiest node move? A run on 300 is worth its cost only if those are near 22,000 and 45,000 a second.
4. Does a gateway on each load machine help or hurt?

There are 36 servers and 14 load machines, of four cores each, and 150,000 operations a second.
A run is void if a machine's tunnel takes over 60% of a core for five seconds, or its host withholds over a tenth of the CPU.
