# With a tag of the user's own, an import's rewind took later writes too

**Found by** an independent model's test of the clients.

**How it showed.** With `EBB_TAG` set, the rewind that an import printed also deleted a second import's keys and a later put.

**Cause.** It ended at the import's last write only for a pipe's default tag. A tag that the user gave is the one most likely to be used again.

**Fix.** It has `--until` for every tag but a whole file's checksum. The rewind that a failed import prints must also cover a second try, which nothing tells from
the tag's other writes. It now says what it takes.

**A wrong turn.** The test first picked up the command from the note that is printed when the import starts, and failed with the fix in place.

**Test.** `TestImportsRewindSparesItsTagsLaterWrites`.
