# A log that nobody read stopped the cluster's upkeep

**Found by** an independent model, which tried other stores' published faults on Ebb.

**How it showed.** One node's standard error was a full pipe, and that node came to lead the meta range. No node could join, history was not let go, and the node ignored SIGTERM. Reads and writes went on, so it kept the leadership.

**Cause.** The logger wrote in its caller's goroutine, and the meta leader logs a line before it starts its duties.

**Fix.** A node's standard error goes through a queue of 1 MiB. Lines that do not fit are dropped, and a line at the place of the gap counts them. A process that is ending waits a second for the queue.
The second half of the fault, that a leader with stalled duties stayed leader, has [an entry of its own](../stalled-meta-leader.md).

| Option | Why not |
|---|---|
| Make the descriptor non-blocking | The flag is shared with whoever else has the pipe, does nothing for a file on a hung disk, and tears long lines. |
| Wait briefly for each line | The store's loop logs too, and any wait there costs leases. |

**Cost.** A panic or SIGKILL can lose the lines of the last few microseconds. The panic's own text does not go through the queue.

**Tests.** `TestNodeWhoseLogIsNotRead` on real processes, and `TestEveryLineIsWrittenInOrderOrCounted`.
