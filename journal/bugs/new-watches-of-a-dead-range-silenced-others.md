# New watches of a range that was down silenced a node's other watchers

**Found by** an independent test of the clients.

**How it showed.** Someone opened a watch each second on a range that was down. A watcher of a sound range had not heard of a put after 30 s. No event was lost.

**Cause.** A watcher from now went straight into the shared feed. So each poll had a newcomer of that range, waited 2 s, and was given up.

**Fix.** A new watcher of a range that was last found silent starts among the stalled, as one from the past already did.

**Cost.** If that range has recovered, or only has a locked key, the watcher's first events can be a few seconds late. The first watcher of a range that is down still costs the others one poll.

**Test.** `TestNewWatcherOfARangeThatIsDownStaysOutOfTheSharedFeed`.
