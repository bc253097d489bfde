# A purge missed the keys that a late snapshot brought

**Found by** reading, and then shown in the simulator.

**How it showed.** A snapshot was taken before its range had deleted the erased keys, and was held up for 8 s. Its receiver had ended its scrub by then. It installed the snapshot, got none of the range's log, and confirmed the purge. The value was in two of its tables. It stayed there after a second snapshot had overtaken the deletion, so nothing would ever have removed it.

**Cause.** Only an applied deletion called for another scrub.

**Fix.** A node looks at each replica that it installs. If that has values of keys that are due to go, in its versions or in a rewind's staged numbers, the node scrubs again. It looks at all its replicas once more before it confirms, in case it crashed in between, and confirms nothing while it installs.

| Option | Verdict |
|---|---|
| Void the scrub at every snapshot | Steady rebalancing would keep a purge from ending. |
| Confirm nothing while any snapshot is arriving | The same, since one round must find every node idle. |
| Look only before confirming | It misses values that a second snapshot has since replaced. |

**What is left.** A snapshot's last piece can be on the wire while every node confirms. Its receiver then has the bytes after the erasure is listed as purged, until the scrub that they now call for has ended. No read gives them.

**Test.** `TestPurgeWaitsForANodeThatASnapshotHasGivenTheKeys`. No test aims at the staged numbers.

**Independent check.** On processes, 200 random values of up to 53 kB were each quoted by a condition, and erased. Two nodes joined and one left during the purge, while writes split the ranges. Once it was listed as purged, no file had any of the values. That was one run, with no control of when the snapshots landed.
