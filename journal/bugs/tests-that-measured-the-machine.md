# Tests measured the machine

**Found by** CI, on a busy machine, and then by a search for others.

**How it showed.** A test that had passed many times would fail once, when its process was slow or stalled.

**The search.** We read the tests under `internal/` that use the real clock. Their binaries then ran several at a time on two crowded cores, with and without the race detector.
Every few seconds, each was stopped by `SIGSTOP` for up to 2 s.

**Cause and fix.** No limit, size or rate has changed.

| Test | Cause | Fix | It still fails if |
|---|---|---|---|
| `TestShortMessagesPassLongOnes` | A stall counted as a short call's wait. It failed in 16 runs of 16. | It runs in `synctest`'s time, over a `cable` that joins the two real ends without sockets. | chunks need no credit |
| `TestAnswersThatKeepArrivingDoNotTimeOut` | Nothing arrives in a stall, so a read rightly timed out, in 2 runs of 16. | The same | a read is charged while answers arrive |
| `TestAnyAnswerThatHasBegunMayFinish` | Its answer had 2 s to begin. | The same | a begun answer gets no more time |
| `TestALongWriteIsTimedAndDatedFromItsEnd` | Its last chunk had 1.5 s to cross. | The same | the write keeps its date |
| `TestCallsThatTimeOutAreNotCarriedOn` | It [had failed before](transport-tests-race-their-link.md), when its node passed for dead. | The same | the client does not decline, or answers or requests do not expire |
| `TestLargeRequestsTakeTurnsAndLeaveRoomForSmallOnes` | A refusal had 1.25 s to arrive. | The same | a request waits at the gate past its timeout |
| `TestHistoryExpiresUnderShortLivedMetaLeaders` | Each leader had to tick within a sleep of 300 ms. | It runs in `synctest`'s time. | the first tick comes after a second |

Where no runs are counted, the cause is from reading.
