# What got in the way of scale

I went from 100 processes on one machine to 10, 27, 81, 93 and 180 machines. Past 30, a quarter to a third of the machines that I asked for did not
start, and the request that would have made 300 was refused, so 300 were never run. The figures are in [the runs on many machines](runs-on-many-machines.md).

**Idle wake-ups.** With ten neighbours an idle node used 4.0% of a core, nearly all of it waking for each heartbeat in turn. Cluster
time agrees to within a network delay, so heartbeats now go at the same moments of it and a node wakes once: 2.3%.

**Wake-ups under load.** Three nodes used about four of their six cores at any rate from 25,000 to 146,000 a second, since each
packet and fsync costs far more than what it carries. A node that is short of CPU now proposes on a beat of 1 to 4 ms, aligned the
same way. On a noisy machine, one run each, that gave 12,700 operations a CPU-second against 9,900 at 40,000 a second, and 26,800
against 24,000 at 100,000. I had expected more. Reads, which have no beat, cause most of the wake-ups.

**The network was the first surprise.** I planned for CPU, having counted messages. CPU was fine: 0.65 of a core a node. But a round
trip on these machines is 3 to 12 ms, a nearly idle cluster has a p99 of 19 ms, and anything serial suffers. Hot accounts did
(`hot-keys.md`); after the change described there, a later run on a cluster still rebalancing failed 1,040 transfers a second against
830 at first, so I cannot claim that it helped on these machines.

**A scan took 20 s, and I fixed the wrong thing.** An ordered scan read 16 ranges at once, and over 4,500 small ones took 20.6 s. I made the
width follow the page size, reran on a fresh cluster, got 0.83 s, and believed it. But the slow run had followed 3,980 splits that the
client had not heard of. Repeating that took 13.6 s with the wider scan. The router looked up each split range separately and in series.
Lookups that follow each other now reach further each time, and the same run takes 0.84 s. What the width alone gains I have not measured.

**A restarted node stalled its neighbours.** Leaders refuse writes while a follower says that its compactions are behind. When a killed
node came back, requests took up to 2.3 s, longer than when it died. I guessed that replaying its log made it say so, and silenced it for
its first 15 s. The next run's longest request at the restart was 0.5 s. I did not confirm the cause any other way. A [general rule](failover.md#who-waits-for-a-slow-follower) has since replaced the 15 s.

**Founding.** A thousand empty nodes, each asking three seeds twice a second, kept the seeds at 160% CPU. They now back off to 4 s. That
was not enough at 37 processes to a two-core machine, with or without seeds, and I cannot say whether the machines or Ebb gave out.
At 270 nodes the founder opened 128 TLS connections at once and missed its caller's pings, so `ebb init` reported an unknown outcome for a
cluster that had formed. It now opens 16.

**A rewind took 24 s, once.** It was in the same run as the slow scan: 7,000 ranges, a node dead, 2,680 splits during it and 3,980 just
before. Traffic never stalled for more than 2.2 s. I blamed the same lookups, but repeating the run gave 2.1 s before that fix and 2.2 s after.
Jobs now keep the reasons for their failed attempts. The next entry may be the same fault; I cannot show that it is.

**Moving small ranges stopped the writes.** On 30 machines a rewind with splits and a dead node took 13 s, and for 80 s afterwards
requests failed: 162,000 in all, with reads quick and writes at a median of 2.4 s for a time. The nodes had installed 50 to 575 snapshots each,
some after an outage and the rest, I believe, as the planner evened out the splits. A snapshot ends with a flush, and each flush adds a sublevel to Pebble's level 0,
however little it holds. At 20 sublevels a node refuses writes. The planner's pace counts copies and bytes, and tiny ranges cost it neither.
A flush that is asked for now waits, for up to 4 s, while there are 8 sublevels. Snapshots that arrive meanwhile share it.

| One shorter run each | Snapshots a node | Most sublevels | Requests refused |
|---|---|---|---|
| Without the wait | up to 67 | 20 | 4,900 |
| With it | up to 81 | 7 | 0 |

The shorter run without the wait did not collapse, so this shows the mechanism and not the whole failure. That did not come back on 93 or 180 machines.

**A thousand handshakes at once.** With 1,008 nodes `ebb init` lost its answer, and the meta range had six leaders in ten seconds. A node
spends about 3 s of a shared machine on connecting to all the others. Each new leader did so 256 at a time while the rest connected to it, and by all signs missed its
heartbeats and was replaced by one that began again. The drill's first scan, as of now, failed in the same way: its coordinator called its peers
dead because its own handshakes were slow, the client gave up on it after 3 s, and the next coordinator was as cold.

| Change | Result |
|---|---|
| First connections go 24 at a time, and waiting for a turn is not silence. Nodes retry a report less often in a large cluster. | `ebb init` succeeded twice in 12 s. The scan failed once and passed once, in about 8 of its 10 s. |
| A try at "now" gets 8 ms more for each node, and its probes start grouped by leader. | The scan passed, in about 5 s. |

I changed several things in each step, and do not know the share of each. They are not enough: the last try, at 13 processes to a machine, lost the
founder's answer again and left the cluster half founded. `ebb init` now [asks the same node again](membership.md); I have not repeated that run. "Now" still asks every node, and a scan as of now every range in
it. Warm, the first takes 0.3 s at 1,008 nodes. A tree of relays would remove the connections; I did not build one.

**The meta range's voters were neighbours.** They were the first five nodes of the ring, so any three failures that stopped the meta range
stopped users' ranges too. I noticed while planning to kill three. In zones of more than 15 they now stand far apart. Applied to small clusters
as well, this failed two tests of 9 and 12 nodes, and could not separate them anyway. Later repairs do not keep them apart.

**What grows is packets.** One load machine sends each of 10 nodes 4,200 requests a second, and they share packets. Eighteen send each of 180 nodes
230 a second, and nearly each has its own. On these machines a packet goes through a tunnel in user space, on the node's own two cores. Ebb's CPU for an
operation was the same at 180 nodes as at 10, yet a read's median went from 4 ms to 25 ms and the peak a node fell to about a quarter. I infer the cause
from those figures, and did not trace a request. Holding requests at the client cannot help: 2 ms gathers 0.5 of a request for each node.
Gateways would restore the batches at the price of a hop. I did not build them.

**Two things that did not help.** A node judges that it is short of CPU by its own use, which leaves out the tunnel, so I forced the beat. At 0, 2, 4
and 6 ms, on 10 machines, p99 was 32, 26, 27 to 37 and 27 ms, and the machines were as busy as before. And the planner chases the
growing history of hot keys with hundreds of tiny moves. Ignoring differences under 200 MiB cut snapshots from 1,006 to 409 on 30 machines, but raised
handovers from 1,768 to 3,127 and left p99 at 42 ms against 41. I kept neither.

**Hot accounts are still the limit of the billing mix.** With the shorter turn, failures on about 30 machines fell from 0.9% to 0.4%. A turn is still a
read's round trip and a prepare, and the hottest accounts are offered about 130 a second. The drill is kind here: each load machine has its own hottest
account, where one distribution over 1.25 million operations a second would offer a single account nearly 3,000. No scheme with a round trip for each
transfer can carry that. The client would have to combine its queued transfers, or the server do the arithmetic.
