# What got in the way of scale

I went from 100 processes on one machine to 5, 10 and 27 machines. Asking for more gave no machines twice, and 27 of 30 the
third time, so 300 were never tried. The figures are in `docs/scale.md`.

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
before. Traffic never stalled for more than 2.2 s. Its coordinator finds ranges with the same lookups, so those are the likely cause, but I
could not show it: repeating the run gave 2.1 s before that fix and 2.2 s after. A job should keep the reasons for its failed attempts.
