# A node found itself slow against neighbours that had measured nothing

**Found by** counting messages as six nodes [recovered on a full network](../quiet-clients-and-elections.md#four-more-loops). One gave up its leaderships amid thousands of elections, since its round trips took "120ms, against 300µs" for the others. All had the same queue.

**Cause.** An outage makes a node forget its links' figures, and it then tells its neighbours 0 until it has new ones. That counted as a quick link. This is from reading: the run's heartbeats were not kept.

**Fix.** Such a neighbour has no say on the network's measures. A slow node may be found a second or two later after an outage.

**Test.** `TestNeighboursThatHaveMeasuredNothingAreNoStandard`.
