# A client did not ask its only relay

**Found by** seed 74300166 with `-nodes 7`, at 20d9ae1f, in the last check.

**How it showed.** A client could reach one node of seven. Its writes went through that node, but a scan of a range with no replica there failed for as long as the links were cut.

**Cause.** A search for a relay asks the node that last answered, the range's replicas and one fixed endpoint. The node that last answered had done so through the relay, so none of those could be reached.

**Fix.** The search also asks the relay through which that node answers. Asking every node would be surer, but each node's death would then make every client connect to all the others.

**Test.** `TestTheFavouritesRelayIsAskedAboutOtherNodes`.
