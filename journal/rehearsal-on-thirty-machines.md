# Rehearsing the large run on thirty machines

## The questions

One machine cannot answer these, since its packets are nearly free, all its processes share one disk, and it has too few cores to offer the load.

1. With TLS, 1,000 clients and the goal's load and ranges for each node, what fails first where a packet is dear? How far is Ebb from a bare replicated server on the same machines?
2. Can several load machines stage the ledger's incident under that load, and where does the repair's time go when a round trip takes milliseconds?
3. How long do the loss of a machine, the loss of a zone and a restart of every client disturb the others?

Twenty-one servers are the fewest with which a node has as many neighbours as in a large cluster, and two nodes share each machine as they will there. Nine load machines keep the generator from being the limit.

## The first rehearsal, at `ff06e432`

Machines of eight cores, a round trip of 2 ms or more. 42 nodes held 11,209 ranges and 14 million keys, and nine load machines offered 175,000 operations a second from 1,008 clients, through `scripts/fleet`. Each figure is one run. No answer was wrong.

| | p50; p99 of a read, ms | A put's p50 | A transfer's p50 |
|---|---|---|---|
| The bare server, seen from the five sound load machines | 14; 62 to 64 | 12 | 24 |
| Ebb, in its quiet seconds | 11; 63 to 100 (all kinds) | 25 | 39 |

**The machines were the first limit.** The host withheld half the CPU of one server and of two load machines. Through the worst load machine even the bare server had a p99 of 2.4 s.
I first took the seconds-long p99 for Ebb's, because the report merged all workers. The generator's own lateness gave it away, and the report now has each worker's figures.

**New clients were the second.** 112 of them used 6.4 cores for 6 to 8 s, on 42 handshakes and 11,000 routes each. Restarting all 1,008 failed 104,000 calls, while the servers were 45% idle.
A starved load machine never recovered: it took its own lateness for the nodes' silence, hung up in mid-handshake, and dialled again.

| Also seen | |
|---|---|
| A node's CPU | 0.8 of a core, 28% of it in system calls; 4,500 packets to other nodes and 660 syncs a second |
| Leaders on a node after `init` | 26 to 483, and then 40 elections a second with no fault |
| One machine killed, at 100,000 a second | p99 of 280 and 520 ms for two seconds; no failed call |
| A zone killed, likewise | p99 of 733 ms for one second; no failed call |
| A million bad transactions in 540 ranges, under the full load | staged in 33 s; freeze 0.40 s, activity 0.19, preview 1.55, rewind 0.77, undo 1.72; longest stall 379 ms; the books balanced |
| Two million invoices as they were | summed in 0.44 s, and read by one client in 2.3 s |

With a read at 11 ms and a write at 25, the rewind's time is its rounds in series, not its work.

## The second rehearsal, at `357e5d69`

The same shape on fresh machines, after the first changes to clients, leaders, the log and the planner. No call failed in any run, and no answer was wrong.

I meant to find starved machines beforehand, by the CPU that the host withholds while all cores spin. That showed 0 to 4% everywhere, and under real traffic the same machines lost 10 to 50%, in turns of some seconds.
So what is withheld is probably the time to wake a sleeping core, and replacing machines will not help. Only the bare server on the same machines says what they allow.

| At 175,000 a second | First | Second | The bare server, on the second's machines |
|---|---|---|---|
| A get's p50; p99, ms | 11; 1,376 | 15; 72 | 18; 94 |
| A put's | 25; 1,384 | 38; 122 | 14; 74 |
| A transfer's | 39; 1,376 | 59; 182 | 33; 120 |
| All 1,008 clients restart | 104,000 calls failed | p99 of 0.5 to 1.1 s for three seconds | |
| Leaders on a node after `init` | 26 to 483 | 266 or 267 | |
| Elections in the first 75 s of load | 2,866 | 605 | |

In one of three runs the first eight seconds of new clients still had a p99 of up to 3.9 s. The ledger's nine processes were starting beside them.

| Fault, under that load | Each second's p99, where it was about 100 ms |
|---|---|
| A machine with two nodes is killed | 485 ms for one second. As its nodes returned, one load machine fell behind by itself, for six seconds. |
| Two timekeepers are killed | 461 ms for one second |
| A zone is paused | 791 and 811 ms |

**A put now waits mostly for the timekeepers.** It spent 36 ms in its node, of which replication took 11, where a get spent 6.6.

**The preview had not gained.** Three million bad transactions in 544 ranges were staged in 54 s. The freeze took 0.47 s, activity 0.51, the preview 3.5, the rewind 0.92 and the undo 4.0, with stalls of 0.4 to 0.7 s.
The other keys' p99 was 100 to 150 ms meanwhile, against about 100. Six million invoices were summed in 2.1 s, and read by one client in 5.4 s.
