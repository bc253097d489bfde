# Stripes: one turn on many cores

This was written afterwards, from the code and its commits. The figures of the trials below were not kept.

**Problem.** A node stopped scaling at two or three cores, since [its one loop](one-loop.md) did 30 to 50% of the work. On release 0.3.0, one node served 101,000 billing requests a second on two cores and 114,000 on six. Invoices went from 16,000 to 19,000.

| Option | Outcome |
|---|---|
| Several processes on a machine | Possible before. Each has its own log, syncs, heartbeats and clients' connections. |
| Several loops, each with its own turns | Not built. Echoes, closed times and acknowledgements all rest on one order of a node's turns. |
| Cached gets on the thread that read them | On release 0.3.0 a trial gave six cores 1.46 times as much, and did nothing for transactions. It was tried again beside stripes in `9187a01b`, without the checks that would make it safe, and removed. |
| **One turn, whose middle runs side by side** | Chosen, in `cba3ac62` and `62f1ef44`. |

Replicas are dealt into stripes by their ranges' ids. The clock and heartbeats come before the stripes, and the log's seal and the packets after them, so no rule of the protocol changed.
The turn's own thread starts on the stripes at once, and others join only if the work is worth waking them. A lightly loaded node therefore still runs on one thread.

The price is that a turn lasts as long as its busiest stripe. So the slowest start first (`418fde8a`), each sends its own answers while they are in its core's cache (`388bfdef`), and their batches enter the engine side by side (`7e54bb3c`).
A read that missed the cache used to have the whole batch inserted first, and now does so only if the batch has its keys (`3f5cd838`).

The simulator runs the stripes one after another, in a random order, and stops if one touches another's replica. That cannot show a data race, so a test also runs them on threads under the race detector while ranges split.

[The manual](../docs/performance.md#the-request-path) has what a node of eight cores now serves.
