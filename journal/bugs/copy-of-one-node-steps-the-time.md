# One wrong wall clock, on a copy from a cluster of one, stepped the running cluster's time

**Found by** an independent model's test of the core's fixes.

**How it showed.** The copy was started on a machine that was an hour ahead, with the others in `--join` and up. Both jumped an hour, for good.

**Cause.** By its old registry the node was a majority of the clocks, and it set its time at once. Its replicas waited to hear of others, and its clock did not.

**Fix.** A node that takes itself for the whole cluster goes by no wall clock until a range has elected it, which is after that wait.

**Test.** `TestWrongClockOfACopyFromOneNodeDoesNotMoveTime`.
