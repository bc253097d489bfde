# A range that was down held up other ranges' watchers

**Found by** an independent test of the clients, in two ways.

**How it showed.** A client began to watch a range that was down, and its other watches fell silent. And when 1,000 watchers of such a range resumed at a node, another client's watch from the past got nothing for a minute.

**Cause.** A new watch asked its own range for the present, which held the client's one stream for 15 s and then ended it. And each resuming watcher took one of four turns for 2 s, to find out alone that its range was down.

**Fix.** A new watch takes the present from the timekeepers, and asks its range only if they do not answer. A node remembers which ranges were silent, and their watchers take no turn until they answer.

I first remembered only the silent keys. My test watched one key 500 times and passed, but the finder's watched 1,000 different ones and still failed.

**Cost.** A new watch makes one round in place of two calls to its ranges. Without a quorum of timekeepers it first waits a second.

**Test.** `TestARangeThatIsDownStopsOnlyItsOwnWatchers`.
