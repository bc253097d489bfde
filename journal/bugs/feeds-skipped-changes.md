# A feed's place could pass changes that nobody had taken

**Found by** a review of the promises, and an independent test of feeds.

## A cursor with other spans

**How it showed.** A consumer added a prefix or changed its partitions, and resumed from its cursor. The new keys' earlier changes were skipped with no error. Saving one feed's cursor to another did the same.

**Cause.** A cursor held only a position.

**Fix.** It also holds a digest of its spans and partition, which is checked when it is resumed or saved. The spans themselves would make every event's cursor up to megabytes long.
A digest cannot show that one set of keys lies within another. So narrowing is allowed only from all keys, or from all partitions.

**Cost.** Cursors have a new format, 11 characters longer, which programs of 0.4.0 cannot read. Nodes give it to HTTP callers only from cluster version 5. Older cursors are still accepted for any keys.

**Test.** `TestCursorIsRefusedForKeysThatItDidNotCover`.

## A named feed into a pipe

**How it showed.** `ebb feed --name mail | reader` saved the cursor of lines that lay in the pipe. If the reader ended, they were lost.

**The first fix** (`8a50ef5f`) waited until the kernel said that the pipe was empty, and still had a reader 200 ms later. It [was replaced](named-feed-took-delivered-for-handled.md).

## A rewind's last part

**How it showed.** A feed was resumed after a part with `"more":true`, once the rewind's other keys had been erased. No last part came, so a consumer that gathers parts never applied the ones that it held.

**Cause.** The reader sent no event if it had found no writes.

**Fix.** It sends an empty last part.

**Test.** `TestRewindInAFeedEndsAfterItsLastKeysAreErased`.

## What cannot be fixed

**A cursor of 0.4.0** is the same bytes whichever keys it came from, and the cluster kept no record of it. So any rule that refuses it for other keys refuses it for its own too.
Every consumer would then stop at the upgrade, and start again from the cursor's time, with the same unchecked keys. The first event after such a cursor has one that is checked.
`TestCursorOfAnEarlierReleaseIsTakenForOtherKeys` is expected to fail.
