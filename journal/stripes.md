# Using every core of a node within one turn

**Problem.** A node [had one loop](one-loop.md), which did 30 to 50% of its work. Given eight cores, release 0.3.0 used 3.4 of them under the billing mix and 2.3 under the ledger's invoices.
A large machine had to run several nodes, each with its own log, syncs and neighbours.

## Options

| Option | Outcome |
|---|---|
| Several loops, each with its own ranges and its own turns | Not built. A read rests on the number of the turn in which it arrived, and an acknowledgement on the seal that ends a turn. Each loop would need its own echoes and packets, or else locks around the leases. |
| Serve cached gets on the workers that read them | Built as an upper bound, without its safety checks, in `9187a01b`. See below. |
| **Keep one turn, and run its middle on all cores** | Chosen, in `cba3ac62` and `62f1ef44`. |

Nearly all of a turn is the work of single replicas, and no two depend on each other. So the replicas are dealt into stripes by their ids. The clock and the leases stand still while stripes run, which is why they need no locks,
and a turn still ends with one write to the log and one packet to each neighbour. The turn's own thread starts on the stripes at once and others join only if they are awake or worth waking, so a small turn stays on one core.

The simulator gives each life of a node one to four stripes, runs them in a random order, and stops a node in which one stripe touches another's replica. It cannot see a data race, so a test of the store runs real threads under the race detector while ranges split.

Three things had to follow before it scaled, and none was timed alone. Each stripe commits its own batch to the engine (`7e54bb3c`). It sends its own answers while they are in its core's cache, unless the turn is waiting for it (`388bfdef`). And the slowest stripe starts first (`418fde8a`).
A read that missed the cache used to have the whole batch inserted first, and now does so only if the batch has its keys (`3f5cd838`).

## What it gains alone

This is one node of eight cores on an idle machine, under the billing mix from 4,096 callers on 256 clients. One build ran with each setting in turn, three times.

| | Thousands a second | CPU, µs an operation |
|---|---|---|
| One stripe | 138 (134–176) | 25.5 (20.9–26.7) |
| Sixteen stripes | 389 (352–402) | 18.9 (18.5–20.7) |
| Sixteen, and gets off the loop with no checks | 362 (362–458) | 19.6 (16.3–20.1) |

Gets off the loop had gained 1.46 times beside one loop. Beside stripes even the unsafe version is within the noise, so it was removed, and there is still one way to serve a read.

## What limits it

With 1,024 callers the same node served 212,000 a second on 5.4 cores. I took that for a limit of the design, and it was the closed loop's: a write takes several turns and a sync, so few callers cannot keep eight cores busy. With 4,096 it uses 7.4.

Invoices use under six cores, whether 1,024 or 2,000 are in flight. I suspected the stripe of the busiest tenant's counter. Timing each of twelve stripes by its thread's CPU showed the busiest at 1.3 times the mean, and the longest stripe of a turn at a seventh of their sum.
So no key is the limit. An invoice costs about 135 µs on eight cores, which is no less than it cost on one loop, although it allocates a third as much. Its prepares, commit and resolves each run on another core, and the profile is flat, with its time on first touches of memory.
Even with all eight cores busy that would be about 3.2 times the old rate, against a target of 4. Going further needs [fewer steps](cheaper-transactions.md#what-is-left), and not more cores.
