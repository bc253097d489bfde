# A planted fault in syncing no longer lost a write

**Found by** running `go run ./test/planted -power-loss` after the log had gained its mark.

**How it showed.** Without the log's sync the black-box test failed, but with a node that refused its log, and not with the lost write that shows that the checker can see one.

**Cause.** The mark was still synced, so the node knew that its log was short. That is the mark's job.

**Fix.** The fault leaves out both syncs. It then lost a write in the fourth run, and the other fault did in its second.

**Again, with one sync.** Once the mark had moved into the segment, the fault went uncaught in eight runs. In four more, a node refused its log at one of the first cuts: "a frame that had been synced fails its checksum".
The fault leaves the log's other syncs in place, such as those of large frames, so the log has holes and the node notices. That now counts as catching this fault. Acknowledging before the sync must still show as a lost write, which is what tests the checker.
