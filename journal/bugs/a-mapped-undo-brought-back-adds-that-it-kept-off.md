# A mapped undo brought back adds that it said it kept off

**Found by** a reader of [the undo's maps](../the-large-undo.md#the-look-up), who compared mapped plans with fresh ones on random histories. A seed of the simulator met it too. No release has it.

**How it showed.** A balance of 5 had 512 adds of 1, each a transaction by itself, and a rewind took them back. While a slow undo of that rewind was being planned, someone put 1000 there.
The undo counted all the adds as kept off. But after one more put, a rewind of both puts left 517.

**Cause.** A map has no transaction of one write, since its own chain shows where it is. But a long chain of adds comes folded, and when a later put had it read again, the fingerprints were thrown away.
Before the maps, a look-up found them. So the range was told the key's value, but not that those adds were exceptions. Reads that went by the value were right, and a replay of the chain switched the adds on.

**A wrong guess.** At first only a list was seen to lack writes, and I took the values to be safe because nothing in such a key switches. The simulator's seed showed a version that the undo should not have made.

**Fix.** A mapped plan keeps the fingerprints of what it unfolds.

**Test.** `TestAMappedUndoFindsTheLoneAddsBeneathALatePut`.
