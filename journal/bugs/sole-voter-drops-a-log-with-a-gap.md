# A cluster of one served from a copy whose log did not follow on from its data

**Found by** an independent model's test of the operator's tools, as a suspected loss, and then shown on real processes.

**How it showed.** A node's folder was copied file by file under writes: `store/data` first, and `store/raft` 340 MB of writes later. Started from that copy and trusted, the node passed its check, and lacked a write that had been acknowledged before the copy began.

**Cause.** The write was only in the log when the data was copied, and only in the data when the log was. `Log.Group` empties a log that does not hold the applied entry. That is right after a snapshot, and harmless where peers have the entries. A sole voter has none.

**Fix.** A replica whose state names no other voter does not start if its log begins after that state, or contradicts it from a later term. It looks before it claims the log, so each start refuses alike. No crash leaves such files, since entries go only after a flush.
A log from before the data still opens: the data then has all that the log had. Replicas with other voters are rebuilt as before.

**Not done.** Serving the state before the gap. Ranges that were idle would be newer than the rest, so transactions could be in force by halves.

**Tests.** `TestSoleVoterRefusesDataFromBeforeItsLog` fails without the fix. `TestSoleVoterServesDataFromAfterItsLog` and `TestReplicaWithDataFromBeforeItsLogIsRebuilt` hold the other two cases.

**Cost.** No command opens such a copy. If its data is from before the cluster grew, it is refused too, and must be emptied to be rebuilt.
