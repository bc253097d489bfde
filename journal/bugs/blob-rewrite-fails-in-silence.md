# A blob file's rewrite failed in silence for ever, and leaked at each try

**Found by** an independent model's audit of what Ebb assumes of its libraries.

**How it showed.** With I/O errors on a blob file, a node made 17,000 files and descriptors in 35 s, logged nothing and passed `status --check`. On a full disk it left 37 files a second.

**Cause.** Pebble reports a failed rewrite only to `BlobFileRewriteEnd`, which Ebb did not listen to. It neither closes nor deletes the output, and begins again at once.

**Fix.** That error is treated as any other of a compaction, so an I/O error ends the node with the file's name. After any other, the engine closes and deletes the output, and forbids rewrites for five seconds through the policy's ratio.

A rewrite that fails on a read also keeps a reference in Pebble's cache of files, and closing the database then panics. The node has exited by then, but the first test did close it.

**Tests.** `TestUnreadableBlobFileStopsItsRewriteAndTheEngine` and `TestRewriteWithoutRoomLeavesNoFileAndIsTriedAgain`.
