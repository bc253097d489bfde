# A planted fault in syncing no longer lost a write

**Found by** running `go run ./test/planted -power-loss` after the log had gained its mark.

**How it showed.** Without the log's sync the black-box test failed, but with a node that refused its log, and not with the lost write that shows that the checker can see one.

**Cause.** The mark was still synced, so the node knew that its log was short. That is the mark's job.

**Fix.** The fault leaves out both syncs. It then lost a write in the fourth run, and the other fault did in its second.
