# A pinned preview could not be read beside unpinned keys

**Found by** the tests of saved previews, which had it as a known issue.

**How it showed.** A preview went back past the window under a pin. `scan --all --after-rewind` was refused as too old if one range had both its keys and others.

**Cause.** The replica and the query required all of a page's keys to be readable at the rewind's time.

**Fix.** They require that only of the previewed keys. The others need the read's own time, and a diff's start.

**Cost.** None.

**Test.** `TestPinnedPreviewIsReadBesideUnpinnedKeys`.
