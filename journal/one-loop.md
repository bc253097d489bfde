# One loop for a node, and blocking code that a seed can replay

The loop no longer has a goroutine of its own, and its ceiling has been measured: see [serving on the thread that read](serving-thread.md).

Transactions no longer read on the loop, as the last paragraph says they do: see [who may keep whom waiting](waiting.md).

**Problem.** The protocol has to run unchanged under a seeded simulator, and a node has two cores, on which a goroutine
wake-up costs about as much as serving a cached read.

**Options.** None of the rivals was built; they were argued away.

| Option | For | Against |
|---|---|---|
| A goroutine for each range | Simple | 3,000 replicas a node, no natural batch, no replay |
| A few worker loops, ranges hashed over them | Uses more cores | The closed set, promises, splits and the shared log all cross workers and need locks |
| One loop, with all that blocks sent elsewhere | No locks; one log write, packet and batch a turn | A ceiling of one core for the protocol |

I chose one loop. The target machine has two cores, and the second is taken by gRPC, fsync, cache misses and compaction.
A large machine can run several nodes.

**The part I would repeat.** State machines suit a replica, but a coordinator, a router or a rewind job written as
callbacks is unreadable. So those are plain blocking functions over `sched.Runtime`: goroutines in a node, coroutines
in the simulator. The whole node runs under a seed, Pebble and the control plane included, and three of the first four
bugs that the simulator found were in the wiring between the state machines, which a simulator of the state machines alone
would not have run.

**Reads leave the loop with their iterator.** Markers, the threshold and the data must agree. Rather than check them
again after reading, the loop opens the Pebble iterator itself and hands it to a worker. That removes the whole family of
races between a reader and collection, a split or a snapshot, for about a microsecond a miss.

**The clock is read once a turn**, after the inbox is taken. A lease that holds at that moment held after every request
in the turn was sent, so a pause in mid-turn cannot produce a stale read.

**What stays on the loop and can hurt.** Conditions that miss the cache, conditions on spans and deletions of spans read
Pebble on the loop. The last two are capped at 100,000 keys a range for that reason.
