# A node that stalled every few seconds put a purge off for ever

**Found by** running the tests of purges while a script stopped all their processes for 1.3 s about every 3 s. Two of five timed out. [An earlier search](process-tests-that-raced-the-clock.md) had seen that, and had not found the cause.

**How it showed.** `ebb erasures` said for as long as the stalls went on that a node "keeps old entries for a node that has been away". The keys stayed hidden, and no answer was wrong.

**Cause.** The fault was the product's. A purge waits for the backlog's files to go. A follower kept its backlog until no voter had been silent for five seconds, and each stall started those again. One node that stalls or restarts is enough.

**Fix.** While a purge waits, no silence starts them again. The backlog still stays while a voter is silent, and a leader's stays until the voter has caught up.

**Test.** `TestErasureIsPurgedThoughANodeKeepsStalling` failed in six seeds of six, after three simulated minutes, and now passes 30. The five tests of processes are unchanged, and passed ten runs of ten under the same stalls.

**The first fix was half of one.** It excused only silences of up to five seconds. A second reader stalled a node for 7 s in every 9, as a crash loop would, and the purge again waited for three simulated minutes, in two seeds of two. `TestErasureIsHiddenAndPurgedUnderStallsOfAnyLength` has that rhythm and two others. It reads throughout, and searches every disk when the purge is declared and again after the node has caught up. No seed served an erased key or was purged early: the scrub lists the backlog's folder itself, so this rule decides only when files go. With that step of the scrub taken out, the test fails.

**Wrong guesses.** That the meta range's leader lost its count of time at each stall, and that a snapshot of the meta range kept voiding the scrub. Printing what the erasure waited for settled it in a minute.

**Cost.** During a purge, a voter that returns needs a snapshot if its leader changes before it has caught up.
