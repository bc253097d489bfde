# Splitting the store and the replica

**Problem.** A node stops scaling at two or three cores, because one loop runs all its replicas. Nothing in the code said which state was the loop's
and which the node's, so a second loop could not be begun. Merging ranges was as hard to begin: one switch loaded six kinds of record, and three functions split them.

**Aim.** Divide both packages by job, with no change of behaviour, disk or wire, and no new allocation for a request.

| Without tests | Before (`f48bcfa3`) | After (`0e9ce9cd`) |
|---|---|---|
| `Store`: methods; fields | 221; 47 | 102; 21 |
| `loop`: methods; fields | | 63; 24 |
| Methods of `snapshotSender`, `snapshotReceiver`, `resources`, `absences`, `mender`, `linkWatch`, `diskSpace` | | 15, 14, 11, 10, 9, 8, 4 |
| `replica.Env`: fields | 37 | 16, and 19 in `Shared` |
| `replica.Host`: methods | 16 | 11, and 5 in `Registry` |
| `Replica`: methods | 248 | 237 |
| `state`, which it embeds: methods | 20 | 7 |
| Lines of `store`; of `replica` | 5,841; 7,221 | about 6,100; 7,500 |

`Replica` hardly shrank. Its locks, holds, queue and records are now types with their own state. But most of its methods serve one kind of request each,
and need the clock, the lease and the pipeline together. Moving those behind a pointer to the replica would have changed only the count.

## Choices

- **A turn stays one function.** The order of its steps is what makes reads and acknowledgements safe, so it should be read in one place. The node's steps are
  eight methods of `nodeWork`. One call at each end of the turn would not do, since pings and sealing the log come between the node's steps.
- **Types, not packages.** The lock table and the queue read a dozen private fields of `Request`. Packages would have had to export them all.
- **One generic interface for records.** `split` takes the other half's set, of the same type. A merge adds one method to `recordSet`, and no kind compiles until it has it.
  The descriptor, the applied state, the index of changes and the records of span deletes are outside it, and a merge must handle each of those itself.
- **Floors, not yet reservations.** The thresholds of free space are one table by class, asked through `room.allows(class, bytes)`. A `Reserve` that counts
  what it has granted would change when work stops. So snapshots, settling and deletions still each count their own bytes under way, and the five modes of `Settling` remain.

## Checks

**Traces.** Each step ran the same simulator seeds before and after, 48 for the first two steps and 96 for the other four, and compared the hash of all events and messages.
Five steps gave the same hashes. The records' step changed three of 48, which I had not expected. In the full logs of those seeds, only the `disk_bytes` that nodes report had changed,
by one byte where I looked. A split now writes the same records in another order, so I take it that their sequence numbers compress differently.

**Allocations,** in a store with one replica in virtual time, the driver's included. Each is the mean of 5,000, and a second run agreed within 0.01.

| | Before | After (`a1f5589a`) |
|---|---|---|
| A put | 91.86 | 91.86 |
| A get | 10.00 | 10.00 |
| A prepare, a put and a get that wait for it, and its resolve | 308.69 | 308.70 |

Time was not measured. The queue now calls its replica through an interface, once or twice for each waiter in a retry.

## What still stands in the way of several loops

1. **The lease table is also the turn's clock and number.** Every replica reads it without a lock, and an echo confirms a read by the number of a turn.
   Each loop needs its own view of the leases, and turn numbers that still order its requests before the packets that confirm them.
2. **A neighbour has one packet and one closed set.** `send` fills the packet directly. A heartbeat closes time only once every replica has noticed the last change
   of leases and has published its news. It will need the lowest such time of all loops.
3. **Packets arrive in the loop's inbox,** and `unheard` and `intake` give them out. They must be sorted by loop first.
4. **The log takes appends from one task.** Shortening it needs every loop's batch committed and every replica's applied index, and an ingestion must pause every loop's commits.
5. **The loop is the lock of the node's state.** Other parts reach into `loop.replicas` 42 times and `loop.env` 15 times, and call `loop.onLoop` 23 times.
   They need an index from range to loop. A new life must stop all loops at once, or one could vote in the old life.
6. **`replica.Shared` has no lock.** Its fields are grouped by who writes them. `deleter` and `deletedIn` point at replicas, and must become counts.
7. **A range cannot yet change loops.** Both halves of a split share one batch and one division, so the right half must start on its parent's loop.
   The list of recent rewinds is the loop's too, so a leader that moved without it would accept a write sent before a rewind.
8. **There is one `sched.Loop`,** which the transport gives to the store, and one `Order`, which each turn flushes.
