# A node that compacted slowly stopped its ranges

**Found by** [the hard case](../the-hard-case.md#the-fifth-run) on 54 servers, once its bulk writes again had only a minute's patience. Release 0.6.0 has the same rule.

**How it showed.** One server was slower than the rest, though its host withheld little. While everything was overwritten, two of its ranges refused a write for over a minute, and the drill gave up. Each had two sound replicas.
That node had 24 or more sublevels in 104 of the last 190 samples. Forty of the others never did.

**Cause.** Every leader refuses writes for the sake of a swamped node, unless that node is slow. A slow one stands aside instead. But slowness was judged only by syncs, the network and withheld CPU, and this node's had become ordinary.
So it took 24 leaderships back, its compactions fell from 80 MB a second to about 35, and whoever wrote first took the little room that they made.

**Fix.** Being swamped is a fifth measure of slowness. Six seconds of ten make a node slow, and so do three of ten for longer. It then leads nothing, and stands aside while it is far behind.
A second does not count while a neighbour that may lead is overloaded too. Otherwise one load on one range could send all three of its nodes aside.

**What failed first.** I meant to count the time at the lower pressure at which a majority refuses. All the replicas of a flooded range rest there, so all would have been slow.
The first build let the verdict lapse after ten seconds: a node that stands aside hears no neighbour, and so seemed well. The test on real processes showed that. The run on 54 servers was of that first build.

**Cost.** In a cluster of three, such a node now falls behind, and the other two keep its log on their disks. Before, all three went at its speed. Two neighbours that become this slow together still hold up their ranges.

**Tests.** `TestANodeThatAloneHoldsUpWritesIsSlow` and the four beside it. On real processes, `TestANodeThatCompactsSlowlyStopsHoldingUpWrites`, with `-tags long`, fails without the fix with the drill's own error.
