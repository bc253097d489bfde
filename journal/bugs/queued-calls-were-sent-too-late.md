# In a long overload, a distant client's calls were all sent too late

**Found by** a trace of an overloaded drill, in which calls waited 14 s in the client and then got no answer.

**Cause.** A client's queue for a busy node is served oldest first, so in a long overload its head is always about to time out. A call was still sent if it had 150 ms left. Where an answer takes longer than that, the node worked for callers that had gone.

**Fix.** The queue keeps a running mean of how long its tries take. A call needs twice that to be sent, but never more than a quarter of its timeout.
In a simulation with round trips of about 350 ms, twice a node's peak was offered. 130 calls succeeded in 5 s before, and 2,290 now.

**What is left.** That node had time for 5,000. And if the overload begins before the client's limit has ever fallen, that client never catches up: the limit falls only once in a round trip, and not at all once tries time out. That simulated node also serves expired requests, so this has not been shown for a real one.

**Cost.** One reading of the clock for a call that has queued. Near its deadline, such a call gives way to younger ones sooner.

**Test.** `TestALongOverloadIsServedWhenAnswersAreSlow`.
