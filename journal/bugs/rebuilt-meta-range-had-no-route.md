# After a crash, a rebuilt meta range had no route

**Found by** the simulator, in one of 360 seeds of `TestLossOfMajorities`.

**How it showed.** The only node left rebuilt the meta range from nothing, and lost power 30 ms later. Every later recovery said that the meta range "must serve first".

**Cause.** The replica was on the disk, but the saved route still named only the lost nodes.

**Fix.** A node that is surveyed learns the route from its own replica. That costs nothing.

**Test.** Only that seed, which was 34. No test aims at that moment.
