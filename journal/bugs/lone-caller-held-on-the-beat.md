# A lone caller was sometimes held until the beat

**Found by** `TestLoneCallerIsNeverHeld`, which failed once in a full run under the race detector.

**How it showed.** A caller that waited for each answer was taken for several, so the node read its clients only on the beat for the length of a sample. That costs a few milliseconds, and no answer is wrong.

**Cause.** The node cleared its note of an unanswered request only after a worker had finished a whole batch from the queue of clients' writes. An answer that left by another way never cleared it.
Nor did one whose worker lost its processor after the write, until the caller had sent two more requests.

**Fix.** The note is set before a request is served, and cleared before an answer is given to the kernel, in the connection itself. A lone caller's next request follows both, on any schedule.

**Test.** `TestLoneCallerIsNotHeldWhenItsAnswersPassTheQueue` fails at once without the fix. The older test is unchanged.
