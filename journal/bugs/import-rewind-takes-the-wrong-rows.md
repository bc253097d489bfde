# An import's rewind took back too little, or another import too

**Found by** an independent model's test of the clients.

**How it showed.** The rewind printed by a failed pipe covered only the keys seen so far, so it took back half of the second try. Two files that agreed in their first 32 MiB shared a tag.

**Cause.** The span came from the rows tried, and the tag from the first wave alone.

**Fix.** A failed pipe's rewind covers all keys. A file's tag ends with a checksum of all its rows. The rewind for a failed try chooses by the prefix that all tries share, and that for a finished pipe ends at its last commit.

**Test.** `TestPipeThatFailsAfterSomeRowsAdmitsThem`, `TestFilesThatDifferLateGetDifferentTags`.

**What failed.** I first tagged a file with its whole checksum alone. `TestInterruptedImportCanBeTakenBack` then failed: a pipe and a file of the same rows got different tags, so the second try held the first in place.

**Left.** Two pipes that agree in their first 32 MiB still share a tag, since nothing tells them from two tries of one import. The rewinds that they print are bounded by time.
