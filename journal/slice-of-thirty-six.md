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

## The first try was void

The bare server ran first, for 20 s at 150,000 a second, and the machines could not carry it. They were given back after three minutes, and Ebb never ran.

| The bare server | p50; p99 on the median load machine | Load machines that lost a connection | Packets a second at a server | CPU withheld from the median server; the worst |
|---|---|---|---|---|
| Sending at once | 12; 1,230 ms | 5 of 14 | 53,000 to 89,000 | 25%; 80% |
| Gathering for 2 ms | 16; 974 ms | 3 of 14 | 57,000 to 81,000 | 28%; 69% |

Each load machine moved about 98,000 packets a second, and several tunnels there were full. So load machines of four cores are too few at 14, whatever the hosts do.
