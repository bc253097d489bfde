# A rewind of long keys passed a node's memory

**Found by** an independent test of history.

**How it showed.** A rewind by tag of 100,000 keys of 2 KB took nodes of 256 MiB to between 360 and 770, once as it was planned and again as it settled.

**Cause.** A walk that follows the index of changes first copies the chunks that it needs. The bound on those counted changes, of which it allowed two million, and took each for about 20 bytes. A heap profile had 200 MB in that one copy.

**Fix.** A chunk's changes are weighed by the length of its keys, less the prefix that they share. Its summary has its first and last keys, so nothing more is stored. A walk whose chunks weigh too much reads the versions, which needs no memory.

**What was not done.** The weight is an estimate from two keys, so a chunk of long keys between two short ones counts for too little. Storing each chunk's size would be exact, but only for new chunks.

**Cost.** Such a repair reads the versions, and so costs what its spans hold and not what was damaged. Keys of up to 64 bytes beyond their shared prefix weigh what they did. The nodes now peak at 207 MiB, which the import had reached.

**Test.** `TestRewindOfLongKeysKeepsToTheMemory` has the tag `long`.
