# A client kept sending its changes to a node that was cut off

**Found by** simulator seeds 53010842 with `-nodes 7` and 53014490 with `-nodes 3`, which both choose six nodes and add a seventh.

**How it showed.** For a minute, every try at a decommission went to one node that clients could reach and other nodes could not. Each had a second, which that node spent waiting for the meta range.

**Cause.** The client dropped that node as its favourite each time. But a change begins with a lookup, and in a large cluster a lookup goes to a node that is connected already. The node answered it from memory, and so was the favourite again.

**Fix.** A favourite that could not reach a range regains its place only by answering something other than a lookup. Lookups still dial no new node.

**Test.** `TestLookupDoesNotBringBackAFavouriteThatIsCutOff`.
