# `--memory` ignored what the machine or container has

**Found by** an independent model's reading of the documents.

**How it showed.** It was not run. A node sizes its caches and its heap by `--memory`, so with the default of 2 GiB a smaller container would have it killed.

**Cause.** Nothing read the limit.

**Fix.** At its start a node takes the least of the machine's memory and the limits of its control groups, of either version, and uses at most seven eighths of that.
It logs a warning, and does not refuse to start, since the shipped unit names 2 GiB. It never goes below 256 MiB, and does not follow a limit that changes.

**Test.** `TestMemoryFitsTheMachineAndTheContainer`, on copies of the kernel's files. No node has been run in a real container.
