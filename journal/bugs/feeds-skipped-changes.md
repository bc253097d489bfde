# A feed's place could pass changes that nobody had taken

**Found by** a review of the promises, and an independent test of feeds.

## A cursor with other spans

**How it showed.** A consumer added a prefix or changed its partitions, and resumed from its cursor. The new keys' earlier changes were skipped with no error. Saving one feed's cursor to another did the same.

**Cause.** A cursor held only a position.

**Fix.** It also holds a digest of its spans and partition, which is checked when it is resumed or saved. The spans themselves would make every event's cursor up to megabytes long.
A digest cannot show that one set of keys lies within another. So narrowing is allowed only from all keys, or from all partitions.

**Cost.** Cursors have a new format, 11 characters longer, which programs of 0.4.0 cannot read. Nodes give it to HTTP callers only from cluster version 5.

**Test.** `TestCursorIsRefusedForKeysThatItDidNotCover`.

## A named feed into a pipe

**How it showed.** `ebb feed --name mail | reader` saved the cursor of lines that lay in the pipe. If the reader ended, they were lost.

**The first fix** (`8a50ef5f`) waited until the kernel said that the pipe was empty, and still had a reader 200 ms later. It [was replaced](named-feed-took-delivered-for-handled.md).

## A rewind's last part

**How it showed.** A feed was resumed after a part with `"more":true`, once the rewind's other keys had been erased. No last part came, so a consumer that gathers parts never applied the ones that it held.

**Cause.** The reader sent no event if it had found no writes.

**Fix.** It sends an empty last part.

**Test.** `TestRewindInAFeedEndsAfterItsLastKeysAreErased`.

## A cursor of 0.4.0

**How it showed.** It was accepted for any keys, so the earlier changes of added keys were skipped.

**Cause.** It is the same bytes whichever keys it came from, and the cluster kept no record of it. So any rule that refuses it for other keys refuses it for its own too. 0.5.0 took that for a reason to accept it, lest every consumer stop at the upgrade.

**Fix.** It is refused, for resuming and for saving, and the error gives the time to start from. A consumer that has had one event from 0.5.0 holds a checked cursor, so few stop.
A named feed's stored cursors have the same form. They are never refused, since the client gives them the scope of the feed's own spans as it reads them. `ForAnyKeys` used to make that form too, and now gives the scope of all keys, which 0.5.0 also accepts.

**Test.** `TestCursorOfAnEarlierReleaseIsRefusedWithTheTimeToStartFrom`.
