# A snapshot raced with the goroutine that wrote its table

**Found** by the race detector in `TestSlowIngestionLeavesTheLoopFree`. It was in no release, and could only have mispaced a copy.

**Cause.** The receiver told the table's budget that the wait for a piece was no work. It assumed that a table is written by whoever adds its keys, but Pebble's columnar writer has a goroutine of its own.

**Fix.** The receiver sets an atomic flag, and that goroutine acts on it.
