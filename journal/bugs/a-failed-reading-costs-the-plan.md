# A failed or late reading cost a rewind its whole plan

**Found by** [the hard case on 54 servers](../the-hard-case.md#why-the-undo-failed), where two of an undo's six attempts ended so. The first had read for 190 s.

**How it showed.** One range did not answer inside the fence, and the next attempt began to read everything again. So did any job whose arming missed a range three times, and any whose page was refused once.

**Cause.** A plan takes each page into its graph and its census as that comes. After an error it had some pages and lacked others, and could not say which, so the coordinator dropped it. Longer timeouts had only made that rarer.

**Fix.** A reading or a solving no longer stops halfway. It runs on a task of its own and repeats each failed request, and only the coordinator's wait ends. [A plan that outlives errors](../a-plan-that-outlives-errors.md) has the options.

**A failed attempt.** The first version reported "some ranges have not answered" in every reading of over 20 s, which ended the attempt. The watch on a question to whole nodes went on while the ranges were asked one by one, and nothing fed it. That had been harmless while it only cancelled a context that nobody used. A profile of a large undo showed it, and no test had.

**Cost.** A job that waits for a dead range keeps its plan's memory for up to ten minutes. A takeover still begins a new plan.

**Tests.** `TestAPlanOutlivesTheFailureOfAnyPage`, `TestNoSetbackCostsThePlan`, `TestALongReadingIsNoSetback` and `TestAJobWhosePlanWaitsSaysSoAndCanBeCancelled`.
