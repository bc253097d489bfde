# The black-box test excused no node's exit

**Found by** a run of CI on a slow host. It is a bug of the test.

**How it showed.** `TestUnderFaults/hang-ups` failed with "node 3 was found running at 127.0.0.9:31967, so the data folder is a copy". The first guess was that the node had found itself under a second address. It had not: the fault "a copy runs beside the original" was on, the copy had taken over, and the original gave way, which that fault allows.

**Cause.** The faults knew a node's exit by the words "node N ended". The message had been reworded for `ebb dev`, to name the address. From then on no exit was excused, on a failing disk either, and the node was not started again. The unit test wrote the old words itself.

**Fix.** `devcluster.Crash` carries the address and the status, and the faults read those. An exit still needs its status and its reason.

**Test.** `TestExitIsLaidToItsNode`, with a real process.

**Cost.** None.
