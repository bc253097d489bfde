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

## The second try, at `b0a0fc8a`

A quarter of an hour later, with 24 load machines, the bare server lost nothing. Its p50 and p99 were 11 and 133 ms. The machines were held for 14 minutes.
The hosts withheld 7% of the median server's CPU, but over a tenth on 8 to 13 servers in every run, and up to 57%. In three of the four runs that were watched, 3 to 5 tunnels were busy for five seconds.
**So by the rule above these runs are void too, as absolute figures.** They still compare the two builds, which ran on the same machines within ten minutes. Each cell is one run.

| | 0.5.0 | `b0a0fc8a` | The same, through 24 gateways |
|---|---|---|---|
| 20 s of calm from the clients that had loaded: p50; p99 | 16; 147 ms | 18; 105 ms | |
| A zone is cut off for 20 s: failed calls | 6,471 | 0 | 0 |
| Its p99 is over 500 ms for | 19 s, which ended 3 s after the healing | 2 s | 1 s |
| Its slowest call | 10 s, the timeout | 1.7 s | 1.5 s |
| Every client restarts: failed calls; the slowest | 0; 6.1 s | 0; 6.0 s | 0; 0.7 s |
| Its p99 is over 500 ms for | 3 s, and the run's last 2 s | 4 s | Never |
| 1,000 new clients begin at the full rate: failed calls; the slowest | 0; 1.8 s | **33; 10 s.** In a second run 0; 2.7 s | 0; 0.7 s |
| Nodes' CPU for a call, in the calm | 273 µs | 272 µs | 259 µs, with the faults |
| Replication packets for a call, in the calm | 1.23 | 0.77 | 0.78, with the faults |
| TCP segments a second, in and out: the median server; the busiest | 93,000; 134,000 | 83,000; 114,000 | 74,000; 102,000 |

![0.5.0: a zone is cut off from 44 to 64 s, and every client restarts at 95 s.](slice-of-thirty-six-release.svg)
![The same at b0a0fc8a.](slice-of-thirty-six.svg)

Three minutes at the full rate, from direct clients, failed no call, with a p99 of 119 ms. That is 0.9 times the bare server's, but its p50 was 18 ms against 11.
The ledger's incident ran within those minutes. Freezing, finding, previewing and repairing 364,000 bad transactions in 457 ranges took 0.43, 0.09, 0.40 and 0.67 s, which is 1.6 s. The slowest call there took 403 ms, and the books balanced. No run gave a wrong answer.

## What it says

- **The jam after a zone's loss is gone here.** 0.5.0 came through the elections, and jammed ten seconds later. The new build did not.
- **A storm of new clients is what is left, and it is probably worse than in 0.5.0.** The failed calls were waiting for dials. A thousand clients make 36,000 TLS handshakes, and a first call now waits for its own,
  where 0.5.0 passed it on through a node that the client knew. On 300 nodes there would be 300,000. Gateways remove the storm, so the large run should use them first, and direct clients second.
- **A third fewer packets saved no CPU.** I had expected the tenth that reads by round gain on twelve nodes. No profile was taken, so why is not known. The rounds go through relays from 33 nodes up, which also adds 2 ms to a get's p50.
- **The count of segments cannot be held against 22,000 and 45,000.** The bare server shows 80,000 too, which is far more than it sends, so the count probably includes the tunnel's own. Next time count on the virtual interface.
- **Leaders still do not rest.** The three minutes had 1,600 handovers, and 950 of them fell in the ledger's 41 s.

Not run: the black-box test beside the load, dead timekeepers, and overlapping faults, which is what jammed the second run on 300.
