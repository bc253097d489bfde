# Three nodes of five started by the one clock that had stood still

**Found by** an independent model's test of the core's fixes.

**How it showed.** After an outage of 40 s, cluster time was behind by all of it. A read as of a date within the outage then returned a later write.

**Cause.** Nodes that could not wait for a majority that agrees took the earliest clock, even against two that agreed.

**Fix.** They go on only if their clocks are within 5 s of each other, and otherwise wait for more nodes or a mended clock, and say so.
The median would cure this run and break its mirror, two wrong clocks of five that are ahead. The three readings are the same in both, so any choice is a guess.

**Tests.** `TestClockThatStoodStillDoesNotSetTheTime`. Five rows of `TestTimeAfterAFullStop` demanded a guess, and now demand a wait.

**Cost.** After a full stop, a wrong clock beside nodes that stay off keeps the rest from serving until it is mended.
