# Clusters under the race detector failed on crowded cores

**Found by** CI, on a slow host.

**How it showed.** `TestHungTablesAreNoWorseThanADeadNode` found its node still slow 30 s after the fault: "its disk takes 284ms to sync, against 2.3ms on its neighbours". It passed on a quiet machine.

**Cause.** The node was right. The test's disk was Pebble's in memory, which under the race detector inverts each written byte in an instrumented loop, and copies a file of up to 32 MiB as it grows. A trace on a busy machine shows syncs of 100 to 1,300 ms on all three nodes whenever they write. After the fault only one node writes, for the 18 s in which it catches up. So it stands out, is called slow, and needs 13 s more to prove itself.

CI added to that. It ran every cluster under the detector beside three lanes that fill the cores, and the plain ones beside the simulator, though its own comment says that clusters cannot run there.

**Fix.** The test's limits, load and faults are as they were. Its disk now copies each byte once, into pages. CI first compiles, and runs the packages that only compute. Packages with clusters in real time come after those, with and without the detector. The drill and the black-box test offer their load at a fixed rate, and come last, alone: beside the other clusters, at a load average of over 100, `TestDiscardedVersionsThatAreOnlyCounted` [still fell behind](dropped-answers-were-read-again.md) for good. Four drills under the detector timed out beside the other packages too, and passed in 31 s alone, three at a time. That a drill stays behind for so long on crowded cores is not fixed. No test is left out.

**What it gave.** At a load average of about 100 on 32 cores, the old disk failed two runs of two. With the new one the syncs took a quarter as long, and the same run passed in 50 s. Four copies that were confined to three of those crowded cores still failed twice: a cluster needs some CPU to catch up in 30 s, which is why CI changed too.

**A wrong guess.** We thought that an idle node syncs too seldom to replace its old figures, and had it repeat the last. The test failed again, and the trace shows a sync in every second. That change is undone.

**Cost.** None in the product.
