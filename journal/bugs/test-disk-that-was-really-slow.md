# A test's healed disk was really slow

**Found by** an independent model's run of `.ci/run` on a fresh clone.

**How it showed.** Under the race detector, `TestHungTablesAreNoWorseThanADeadNode` sometimes failed. 30 s after the disk was well again, status still said
that the node took 126 ms to sync, against 100 µs.

**A wrong guess.** The judge adds a figure only in a second that had a sync, so I thought that an idle node would keep its verdict for ever. But an idle node
logs its clock's ceiling twice a second, so fresh figures never stop.

**Cause.** Logging each sync showed 30 to 440 ms on a disk in memory. Pebble's `MemFS.WriteAt` extends a file by appending one byte at a time, and the detector
instruments each. The node then had 48 MiB to catch up on while its neighbours were idle, was rightly called slow, and had to stay well for 10 s. In five runs of six
that took 18 to 21 s of the 30, and one more relapse would double the 10. The product was right and the test's disk was not.

**Fix.** The test's disk extends a file in one step (`memDisk`). Its limits and its load are as they were. The whole test takes 20 s under the detector, where it took 37 to 43.
