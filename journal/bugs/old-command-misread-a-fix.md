# The command of 0.5.0 misread a fix, and then undid it

**Found by** an independent test of upgrades.

**How it showed.** Against newer nodes, `ebb undo` of 0.5.0 said of a fix that there was nothing to change. It then committed, and the damage was back in every fixed key. `ebb rewinds ID --changes` listed nothing. All exited with 0.

**Cause.** A fix's record is a rewind's with one more field, which that client ignores. It builds its questions from the record, so it asked what undoing a rewind with that timestamp would do. The nodes answered that truly, but an undo goes by the whole record.

**Fix.** A client states its cluster versions when it connects. If they end below the one that brought fixes, nodes and gateways refuse it a fix's record, and say to upgrade (`server/old_clients.go`). Every question about a job begins by asking for its record.

**Not chosen.** Refusing the previews that treat a fix's commit as a rewind's. The listings of changes and conflicts are plain pages, which would each have needed a search of the records.

**What it costs.** Nothing for newer clients. The old command's list of all jobs still shows a fix among the rewinds, since leaving it out would hide a change.

**Test.** `TestClientWithoutFixesIsNotGivenOnesRecord`.

**What the first fix missed.** An independent test gave that command a fix's saved preview, and `get --after-rewind` answered as if it were a rewind's. Such a preview is now refused too. `TestClientWithoutFixesIsNotGivenOnesPreview` shows it.
