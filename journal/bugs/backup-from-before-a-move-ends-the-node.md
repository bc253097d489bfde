# A backup from before a move ended the running node

**Found by** an independent model's test of the operator's tools, on real processes.

**How it showed.** A node was backed up, and then restarted at a new address. The backup was started at a third, to try it. The backup stayed up, and the
running node exited, saying that its own folder was a copy and should be emptied. No write was lost.

**Cause.** `claimAddress` greeted only the address in the folder, where nothing ran any more. It then claimed the node under a revision from the wall clock, which beat the real one.
The same followed from any greeting that failed: over a cut link, or because the copy was being stopped, in which case it saved the claim for its next start.

**Fix.** A node at another address than its folder's claims nothing until a peer has told it where it is registered. Only the meta range's sole voter has nobody to ask.
It greets that address directly and through the meta range's members, and a greeting that its own stop cut short counts for nothing. The message no longer advises emptying a folder.

**A hole in that fix.** An independent model's test of it gave a cut-off copy a `--join` that named the copy itself, by host name. The copy took its own answer for a peer's, claimed the node, and ended the real one when the link healed.
A node that has moved now greets whoever answered, and counts only another process (`TestCopyTakesNoAnswerOfItsOwnForAPeers`).

**A second hole.** An independent model's test of the operator's tools took the backup while the cluster had one node, and gave it a `--join` that named the running one. A sole voter asked nobody, so it claimed the node, and the real one exited.
It now asks once like any other, and goes on alone only if none answers (`TestBackupOfASoleNodeFromBeforeAMoveLeavesItRunning`). That can add 2 s to the move of a cluster of one.

**Tests.** `TestBackupFromBeforeAMoveLeavesTheNodeRunning`, `TestCopyThatCannotReachTheNodeLeavesItRunning` and `TestCopyThatIsStoppedAtOnceClaimsNothing` fail without it.
`TestBackupFromBeforeAMoveIsRestored`, `TestSmallClustersChangeEveryAddress` and `TestEveryAddressChanges` show what must still start.

**Limit.** A node that answers on no path for 2 s looks dead, and a copy then takes its place, as a restored backup must.

**Cost.** A change of address or zone takes up to 4 s longer while another node is silent.
A node that has moved and reaches no other keeps its old address in its own status.
