# A rebuilt meta range dropped a pin that a running node knew

**Found by** reading the recovery beside the features that it meets.

**How it showed.** Node 1 was away while a pin and a user were added. It came back after the meta range was lost. The recovery kept the user and dropped the pin, though node 6 had both. Settings took the same path.

**Cause.** Without the meta range a node gets later users from its peers, and with them the date of their reading. Node 1 so passed for the best informed about everything.

**Fix.** A node remembers when the rest was read, and the recovery chooses a node for each of the two parts.

**Test.** `TestRecoveredMetaRangeTakesPinsFromTheNodeThatHasThem`.
