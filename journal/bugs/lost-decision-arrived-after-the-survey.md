# A rewind was in the data, and on record as cancelled

**Found by** reasoning, and then shown in the simulator.

**How it showed.** The meta range lost a rewind's decision. Its outcome reached a range just after the recovery had asked that range, so the recovery cancelled a rewind that had taken effect.

**Cause.** The recovery waited for transactions under way before it ended the gaps, but rebuilt the meta range at once.

**Fix.** If the meta range is dead and any fence stands, it waits those 10 s before its second survey. A coordinator that fails to deliver an outcome tries again only after it has read its job, which it cannot meanwhile.
A transaction's decision needs nothing new, since whoever has it gives up within 5 s.

**Cost.** The meta range returns 10 s later in that case. The recovery as a whole takes no longer if it rebuilds other ranges too.

**Test.** `TestRecoveryWaitsForADecisionThatIsOnItsWay`.
