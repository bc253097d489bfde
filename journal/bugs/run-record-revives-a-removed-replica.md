# A run record revived a replica that had moved away

**Found by** reading which checks stand between older engine files and a token, and then in the simulator.

**How it showed.** A current read missed an acknowledged write.

1. A range is on A, B and C, and C is cut off.
2. The range moves off B and C, and takes a write. B deletes its log of the range.
3. B's process is killed, and `store/data` alone is restored from before the move. The machine stays up.
4. B finds the latest log beside its run record, and the old replica in its engine. C vouches for it, and the two elect a leader of their own.

**Cause.** The record proves only that the log is the latest. An older engine was caught when a replica's log no longer reached back to it, but a removed replica has no log.
The record kept such a replica until the list next changed for another reason. Even then, a range that was not listed could pass for the new half of one that was.

**Fix.** A removal replaces the replica's entry at once with one that has no member. Also, only the first replica of a range to start in a life may have its token.
Otherwise an old engine's member could wipe the log of a later member, which would then arrive by snapshot and be vouched for. That case was reasoned, and not seen.

**Considered.** Recording how new the engine is would refuse every older one. Pebble's sequence number does not show that, since its manifest counts writes that were never flushed. A counter in the engine would, but adds a key to every flush.

**Tests.** `TestRunRecordDoesNotReviveARemovedReplica` and `TestNoTokenForAReplicaWhoseLogIsGone`.
